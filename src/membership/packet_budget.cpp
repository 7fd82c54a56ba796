#include "membership/packet_budget.hpp"

#include <algorithm>

namespace lifeline::detail {
namespace {

// journal/packet-budget.md has the measurements behind the constants.
constexpr int packets_per_round_trip = 4;
/// A node that has been quiet reaches one row of the relay grid without a delay.
constexpr double max_token_count = 32;
/// Up to this length, a round trip without a queue reflects the cost of a packet. The rest is distance.
constexpr Duration max_base_round_trip = std::chrono::milliseconds(4);
constexpr Duration max_interval = std::chrono::milliseconds(10);
constexpr Duration min_increase = std::chrono::microseconds(10);

}  // namespace

// The interval follows the lower quartile of the samples, which the stalls of some peers do not change.
void PacketBudget::add_sample(Duration round_trip, Duration min_round_trip) {
  const Duration target = std::min(
      (round_trip - min_round_trip + std::min(min_round_trip, max_base_round_trip)) / packets_per_round_trip,
      max_interval);
  interval_ = std::clamp(target, interval_ * 3 / 4, (interval_ * 9 / 8) + min_increase);
}

Duration PacketBudget::get_round_trip() const {
  return packets_per_round_trip * interval_;
}

Time PacketBudget::get_next_time() const {
  const double excess_count = std::max(missing_token_count_ + 1 - max_token_count, 0.0);
  return last_packet_time_ + std::chrono::ceil<Duration>(excess_count * interval_);
}

void PacketBudget::count_packet(Time now) {
  const double refill_count =
      interval_ > Duration{} ? to_seconds(now - last_packet_time_) / to_seconds(interval_) : max_token_count;
  missing_token_count_ = std::clamp(missing_token_count_ - refill_count, 0.0, max_token_count - 1) + 1;
  last_packet_time_ = now;
}

}  // namespace lifeline::detail
