#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>

#include "workers/spin_policy.hpp"

namespace lifeline::detail {

/// Delays the splits of a node's bags while they do not repay their cost (journal/chains.md).
///
/// Every split adds one piece of work, and a piece ends when its worker runs out of tasks. If pieces keep
/// ending sooner than a handover takes, the search has no parallelism to offer, and sharing only moves its
/// critical path between workers. The delay is the time lost so far, less the time gained.
///
/// Thread-safe. An update that a race drops costs only time, so every access is relaxed.
class ShareThrottle {
 public:
  using Duration = WorkerClock::duration;

  /// The time that a worker runs after taking or giving a chunk, before it gives another.
  [[nodiscard]] Duration get_delay() const { return delay_.load(std::memory_order_relaxed); }

  /// `duration` is the time since the worker last took or gave a chunk.
  void record_piece(Duration duration, Duration handover_cost) {
    const Duration loss = (min_gain_factor * std::min(handover_cost, max_handover_cost)) - duration;
    set_delay(std::clamp(get_delay() + loss, Duration::zero(), max_delay));
  }

  void reset() { set_delay({}); }

 private:
  static constexpr int min_gain_factor = 2;
  /// A longer handover was a preemption.
  static constexpr Duration max_handover_cost = std::chrono::microseconds(100);
  static constexpr Duration max_delay = std::chrono::milliseconds(20);

  void set_delay(Duration delay) {
    if (delay != get_delay()) {  // Busy workers read it between batches.
      delay_.store(delay, std::memory_order_relaxed);
    }
  }

  std::atomic<Duration> delay_{};
};

}  // namespace lifeline::detail
