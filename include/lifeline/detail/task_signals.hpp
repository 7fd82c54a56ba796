// What a node and its running tasks tell each other (journal/long-tasks.md).
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>

namespace lifeline::detail {

/// The state of a node that long tasks poll. It holds no pointer, so processes can share it. Relaxed accesses
/// suffice, because no field carries other data.
struct TaskSignals {
  using Clock = std::chrono::steady_clock;
  static constexpr Clock::time_point no_deadline = Clock::time_point::max();

  std::atomic<bool> is_halted = false;   ///< The node starts no further task.
  std::atomic<bool> has_demand = false;  ///< A worker or a thief waits, and no chunk is available for it.
  /// That of the current Phase. The result of a task with another one is discarded.
  std::atomic<std::uint64_t> execution_number = 0;
  std::atomic<Clock::time_point> leave_deadline = no_deadline;

  // Of the node's available chunks. These change often, and only a best-first search reads them.
  alignas(64) std::atomic<std::uint64_t> available_size = 0;  ///< Their memory, in bytes.
  std::atomic<std::uint64_t> earliest_priority = UINT64_MAX;
};

/// Keeps a task from splitting without end. One that only spawns itself again feeds no idle worker, and may
/// have to repeat its preparation, so each such split doubles the time until the next request.
class SplitBackoff {
 public:
  using Clock = TaskSignals::Clock;

  /// Requires that there is demand.
  [[gnu::noinline]] bool request_split() {
    has_request_ = has_request_ || delay_ == Clock::duration() || Clock::now() >= request_time_;
    return has_request_;
  }

  /// `entry_count` is the size of the bag after a batch of tasks.
  void end_batch(std::size_t entry_count) {
    if (entry_count != 1) {
      delay_ = {};
    } else if (has_request_) {
      delay_ = std::max(2 * delay_, min_delay);
      request_time_ = Clock::now() + delay_;
    }
    has_request_ = false;
  }

 private:
  static constexpr Clock::duration min_delay = std::chrono::milliseconds(1);

  Clock::duration delay_{};
  Clock::time_point request_time_;
  bool has_request_ = false;  ///< In the current batch.
};

/// What the tasks of one bag share beside their result.
struct TaskControl {
  SplitBackoff split_backoff;
  bool has_finished_round = false;
  void* worker = nullptr;  ///< The running thread's result of `make_worker`.
};

}  // namespace lifeline::detail
