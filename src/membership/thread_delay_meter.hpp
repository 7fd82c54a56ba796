#pragma once

#include "membership/member_context.hpp"

namespace lifeline::detail {

/// Measures the time for which the network thread, busy or stalled, has not looked at its sockets. A round
/// trip includes that delay, but a smaller window would not shorten it (journal/packet-budget.md).
class ThreadDelayMeter {
 public:
  /// Call it in each poll. While `is_needed`, it requests frequent polls, whose lateness is the delay.
  void poll(MemberContext& context, bool is_needed) {
    earlier_delay_ = get_total_delay(context.get_time());
    deadline_ = is_needed ? context.schedule_after(poll_interval) : never;
  }

  /// The lateness of the next poll at `now`.
  [[nodiscard]] Duration get_current_delay(Time now) const {
    return now > deadline_ ? now - deadline_ : Duration{};
  }

  /// The sum of all delays up to `now`.
  [[nodiscard]] Duration get_total_delay(Time now) const { return earlier_delay_ + get_current_delay(now); }

 private:
  static constexpr Duration poll_interval = std::chrono::milliseconds(10);

  Time deadline_ = never;
  Duration earlier_delay_{};
};

}  // namespace lifeline::detail
