#include "membership/recovery_timer.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lifeline::detail {

RecoveryTimer::RecoveryTimer(MemberContext& context, const FailureDetector& detector)
    : context_(context), detector_(detector), last_poll_time_(context.get_time()) {}

void RecoveryTimer::on_view() {
  const View& view = context_.get_view();
  std::erase_if(deadlines_, [&](const auto& entry) {
    return view.is_shard_deleted(entry.first) || !view.get_shard(entry.first).replicas.empty();
  });
  for (const ShardConfig& shard : view.shards) {
    if (shard.replicas.empty() && !shard.is_unloaded) {
      deadlines_.try_emplace(shard.id, context_.get_time() + context_.get_settings().recovery_timeout);
    }
  }
}

/// An evicted replica may have been paused with this node, or may have been waiting for a quorum. It gets a
/// lease to join again.
void RecoveryTimer::poll() {
  const JobSettings& settings = context_.get_settings();
  const Time now = context_.get_time();
  const bool has_stalled = now - std::exchange(last_poll_time_, now) >= settings.get_takeover_timeout();
  if (!deadlines_.empty() && (has_stalled || detector_.has_recent_outage())) {
    for (Time& deadline : std::views::values(deadlines_)) {
      deadline = std::max(deadline, now + std::min(settings.lease, settings.recovery_timeout));
    }
  }
}

std::optional<ShardId> RecoveryTimer::find_lost_shard() {
  for (const auto& [id, deadline] : deadlines_) {
    if (context_.get_view().get_shard(id).evicted_replicas.empty() || context_.is_due(deadline)) {
      return id;
    }
  }
  return std::nullopt;
}

std::map<ShardId, Duration> RecoveryTimer::get_remaining_timeouts() {
  poll();  // A node that resumes handles its messages before its next poll.
  std::map<ShardId, Duration> timeouts;
  for (const auto& [id, deadline] : deadlines_) {
    timeouts.emplace(id, deadline - context_.get_time());
  }
  return timeouts;
}

void RecoveryTimer::set_remaining_timeouts(const std::map<ShardId, Duration>& timeouts) {
  for (auto& [id, deadline] : deadlines_) {
    if (const auto timeout = timeouts.find(id); timeout != timeouts.end()) {
      deadline = context_.get_time() + timeout->second;
    }
  }
}

}  // namespace lifeline::detail
