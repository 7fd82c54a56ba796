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

  std::atomic<bool> is_halted = false;   ///< The node has stopped its workers for a leave or a suspension.
  std::atomic<bool> has_demand = false;  ///< A worker or a thief waits, and no chunk is available for it.
  /// That of the current Phase. The result of a task with another one is discarded.
  std::atomic<std::uint64_t> execution_number = 0;
  std::atomic<Clock::time_point> leave_deadline = no_deadline;
  std::atomic<std::uint64_t> publication_request_count = 0;  ///< One precedes each periodic checkpoint.
  std::atomic<std::uint64_t> restart_count = 0;              ///< It grows before a stop is withdrawn.

  // Of the node's available chunks. These change often, and only a best-first search reads them.
  alignas(64) std::atomic<std::uint64_t> available_size = 0;  ///< Their memory, in bytes.
  std::atomic<std::uint64_t> earliest_priority = UINT64_MAX;

  /// Whether a task that began at `old_restart_count` may have seen `is_halted`. This needs ordered accesses.
  [[nodiscard]] bool has_halted_since(std::uint64_t old_restart_count) const {
    return is_halted || restart_count != old_restart_count;
  }
};

/// Keeps a task from splitting without end. Its parts may have to repeat its preparation.
class SplitPolicy {
 public:
  using Clock = TaskSignals::Clock;

  /// Requires that there is demand. A task that only spawns itself again feeds no idle worker, so each such
  /// split doubles the time until the next request.
  [[gnu::noinline]] bool request_split() {
    has_request_ = has_request_ || delay_ == Clock::duration() || Clock::now() >= request_time_;
    return has_request_;
  }

  /// Whether the task is so old that a checkpoint should get its work. Reads the clock only in the first call
  /// of a batch, and after a change of `publication_request_count`.
  [[nodiscard]] bool has_old_task(std::uint64_t publication_request_count,
                                  Clock::time_point batch_start_time) {
    return publication_request_count != checked_request_count_ &&
           check_task_age(publication_request_count, batch_start_time);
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
    checked_request_count_ = unchecked;
  }

 private:
  static constexpr Clock::duration min_delay = std::chrono::milliseconds(1);
  static constexpr Clock::duration min_split_age = std::chrono::milliseconds(500);
  /// The time until the first call counts as preparation. A task works this many times as long afterwards.
  static constexpr int work_per_preparation = 10;
  static constexpr std::uint64_t unchecked = UINT64_MAX;

  [[gnu::noinline]] bool check_task_age(std::uint64_t request_count, Clock::time_point batch_start_time) {
    const Clock::time_point now = Clock::now();
    if (checked_request_count_ == unchecked) {
      old_age_time_ = now + std::max(min_split_age, work_per_preparation * (now - batch_start_time));
    } else if (now >= old_age_time_) {
      return true;
    }
    checked_request_count_ = request_count;
    return false;
  }

  std::uint64_t checked_request_count_ = unchecked;
  Clock::time_point old_age_time_;
  Clock::duration delay_{};
  Clock::time_point request_time_;
  bool has_request_ = false;  ///< In the current batch.
};

/// What the tasks of one bag share beside their result.
struct TaskControl {
  SplitPolicy split_policy;
  bool has_finished_round = false;
  void* worker = nullptr;  ///< The running thread's result of `make_worker`.
};

}  // namespace lifeline::detail
