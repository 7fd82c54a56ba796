#include "node/share_balancer.hpp"

#include <fmt/format.h>

namespace lifeline::detail {
namespace {

/// A load counts only if it has lasted for this many samples, so a brief stall moves nothing.
constexpr std::size_t sample_count = 3;

constexpr Duration wave_interval = std::chrono::milliseconds(500);

/// A busy member's measurement cannot show that it has become faster. If it has not, the restoration costs
/// two moves of its share.
constexpr Duration reduction_duration = std::chrono::minutes(5);

/// Smaller pools of objects, such as that of a single record, get no waves.
constexpr std::uint64_t min_pool_bytes_per_member = std::uint64_t{64} << 10U;

}  // namespace

void ShareBalancer::on_view(const TreePosition& position) {
  wave_.on_view(position, 0);
  const View& view = context_.get_view();
  std::uint64_t pool_bytes = 0;
  for (const ShardConfig& shard : view.shards) {
    pool_bytes += shard.kind == ShardKind::tasks ? 0 : shard.memory_bytes + shard.request_bytes_per_second;
  }
  // Keys cause traffic between all members at any size, and the view has no rate for their partitions.
  const bool has_keys = std::ranges::count(view.shards, ShardKind::keys, &ShardConfig::kind) > 0;
  has_large_pool_ = view.members.size() >= min_compared_member_count &&
                    (has_keys || pool_bytes >= min_pool_bytes_per_member * view.members.size());
  std::map<NodeId, Time> restoration_times;
  for (const Member& member : view.members) {
    if (member.pool_share < full_pool_share) {
      const auto entry = restoration_times_.find(member.id);
      restoration_times[member.id] =
          entry != restoration_times_.end() ? entry->second : context_.get_time() + reduction_duration;
    }
  }
  restoration_times_ = std::move(restoration_times);
}

void ShareBalancer::add_sample(const SpeedSample& sample) {
  samples_.push_back(sample);
  if (samples_.size() > sample_count) {
    samples_.pop_front();
  }
}

void ShareBalancer::poll() {
  if (has_large_pool_ && coordinator_.is_active() && !wave_.is_running() &&
      context_.is_due(next_wave_time_)) {
    wave_.start_wave({});
  }
  wave_.poll();
}

std::optional<ShareBalancer::Summary> ShareBalancer::summarize_node(const Query& /*query*/) const {
  if (samples_.size() < sample_count) {
    return Summary();
  }
  MemberLoad load{.node = context_.get_self(), .min_utilization = 1};
  for (const SpeedSample& sample : samples_) {
    load.min_utilization = std::min(load.min_utilization, static_cast<float>(sample.utilization));
    load.utilization += static_cast<float>(sample.utilization / sample_count);
    load.bytes_per_second += static_cast<float>(sample.bytes_per_second / sample_count);
  }
  return Summary{load};
}

ShareBalancer::Summary ShareBalancer::combine_summaries(const std::vector<Summary>& summaries) {
  const auto loads = std::views::join(summaries);
  return {loads.begin(), loads.end()};
}

void ShareBalancer::on_wave_complete(const Query& /*query*/, const Summary& loads) {
  next_wave_time_ = context_.schedule_after(wave_interval);
  for (const auto& [node, time] : restoration_times_) {
    if (time <= context_.get_time()) {
      coordinator_.request_pool_share(node, full_pool_share);
    }
  }
  for (const auto& [node, share] : find_reduced_shares(context_.get_view(), loads)) {
    context_.trace_branch("pool_share_reduced");
    context_.get_environment().log_event(
        "share_reduced",
        fmt::format("node {} gets {}/{} of a share", to_number(node), share, full_pool_share));
    coordinator_.request_pool_share(node, share);
  }
}

}  // namespace lifeline::detail
