#include "storage/run_end.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <tuple>

namespace lifeline::detail {
namespace {

constexpr std::size_t max_contact_count = 16;

template <typename Predicate>
std::vector<Address> sample_members(const View& view, std::mt19937_64& random_generator,
                                    const Predicate& is_candidate) {
  std::vector<const Member*> candidates;
  for (const Member& member : view.members) {
    if (is_candidate(member)) {
      candidates.push_back(&member);
    }
  }
  std::ranges::shuffle(candidates, random_generator);
  candidates.resize(std::min(candidates.size(), max_contact_count));
  std::vector<Address> addresses;
  std::ranges::transform(candidates, std::back_inserter(addresses),
                         [](const Member* member) { return member->process.address; });
  return addresses;
}

/// A logged reply follows the job's first snapshot (R202).
bool may_have_answered_client(const View& view) {
  return std::ranges::count(view.shards, ShardKind::objects, &ShardConfig::kind) > 0 &&
         (view.restored_snapshot.id > 0 || view.recovery.saved_snapshot > 0);
}

}  // namespace

RunEnd make_run_end(const View& view) {
  std::string cause(view.outcome.text.get_view());
  if (!view.outcome.may_continue) {
    return {.kind = RunEndKind::suspended, .cause = std::move(cause)};
  }
  return {.kind = view.are_all_leaving() ? RunEndKind::vacated : RunEndKind::restarting,
          .cause = std::move(cause)};
}

bool is_restarting(const View& view) {
  return view.has_ended() && !is_final_state(view.outcome.state) &&
         make_run_end(view).kind == RunEndKind::restarting;
}

NodeId find_private_founder(const View& view) {
  const auto founder = std::ranges::min_element(view.members, {}, [&view](const Member& member) {
    return std::tuple(member.is_leaving, !member.process.has_shared_directory,
                      std::ranges::find(view.voters, member.id) - view.voters.begin());
  });
  const bool is_private =
      founder != view.members.end() && !founder->is_leaving && !founder->process.has_shared_directory;
  return is_private && !may_have_answered_client(view) ? founder->id : NodeId::none;
}

std::vector<Address> sample_contacts(const View& view, std::mt19937_64& random_generator) {
  const bool are_all_leaving = view.are_all_leaving();
  return sample_members(view, random_generator,
                        [&](const Member& member) { return are_all_leaving || !member.is_leaving; });
}

std::vector<Address> sample_successor_contacts(const View& view, std::mt19937_64& random_generator) {
  const NodeId private_founder = find_private_founder(view);
  std::vector<Address> addresses = sample_members(view, random_generator, [&](const Member& member) {
    return member.id == private_founder || (member.process.has_shared_directory && !member.is_leaving);
  });
  std::ranges::copy(sample_contacts(view, random_generator), std::back_inserter(addresses));
  return addresses;
}

}  // namespace lifeline::detail
