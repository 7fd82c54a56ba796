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

}  // namespace

RunEnd make_run_end(const View& view) {
  std::string cause(view.outcome.text.get_view());
  if (!view.outcome.may_continue) {
    return {.kind = RunEndKind::suspended, .cause = std::move(cause)};
  }
  // With a shared directory, the founder of the next run compares the markers with the snapshots.
  if (!view.has_shared_directory() && view.recovery.requested_marker) {
    RunEnd end = make_blocked_run_end("an earlier state");
    end.cause = fmt::format("{}, and {}", cause, end.cause);
    return end;
  }
  return {.kind = view.are_all_leaving() ? RunEndKind::vacated : RunEndKind::restarting,
          .cause = std::move(cause)};
}

bool is_restarting(const View& view) {
  return view.has_ended() && !is_final_state(view.outcome.state) &&
         make_run_end(view).kind == RunEndKind::restarting;
}

RunEnd make_blocked_run_end(std::string_view restart_point) {
  return {.kind = RunEndKind::blocked,
          .cause = fmt::format("a restart from {} could take back values that external clients wrote or read "
                               "while a node with --seed was a member; `lifeline restart` accepts that",
                               restart_point)};
}

RunEnd make_detached_run_end(std::string_view restart_point) {
  RunEnd end = make_blocked_run_end(restart_point);
  end.cause = fmt::format(
      "it may still be running on members that were started with --seed, so give one of them as --seed to "
      "join "
      "it. If none remains, {}",
      end.cause);
  return end;
}

NodeId find_private_founder(const View& view) {
  const auto founder = std::ranges::min_element(view.members, {}, [&view](const Member& member) {
    return std::tuple(member.is_leaving, !member.process.has_shared_directory,
                      std::ranges::find(view.voters, member.id) - view.voters.begin());
  });
  const bool is_private =
      founder != view.members.end() && !founder->is_leaving && !founder->process.has_shared_directory;
  return is_private ? founder->id : NodeId::none;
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
