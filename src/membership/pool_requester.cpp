#include "membership/pool_requester.hpp"

namespace lifeline::detail {
namespace {

/// The nodes of a start have joined once none has for this long, unless over half of a known number are
/// missing.
constexpr Duration join_interval = std::chrono::milliseconds(600);
constexpr Duration max_delay = std::chrono::seconds(5);

/// The voters are odd in number, and five suffice for any placement of racks.
bool has_enough_voters(const View& view) {
  return view.voters.size() >= std::min<std::size_t>(view.members.size() - 1, 5);
}

}  // namespace

void PoolRequester::on_view() {
  if (const NodeId id = context_.get_view().last_node_id; std::exchange(last_node_id_, id) != id) {
    last_join_time_ = context_.get_time();
  }
}

bool PoolRequester::is_request_due() {
  deadline_ = std::min(deadline_, context_.get_time() + max_delay);
  const View& view = context_.get_view();
  const std::uint32_t initial_count = context_.get_settings().initial_node_count;
  const bool have_all_joined = initial_count > 0 && to_number(view.last_node_id) >= initial_count;
  const bool have_most_joined = std::uint64_t{2} * to_number(view.last_node_id) >= initial_count;
  return context_.is_due(deadline_) ||
         (has_enough_voters(view) &&
          (have_all_joined || (have_most_joined && context_.is_due(last_join_time_ + join_interval))));
}

}  // namespace lifeline::detail
