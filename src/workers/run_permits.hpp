#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "membership/work_statistics.hpp"
#include "workers/spin_policy.hpp"

namespace lifeline::detail {

inline std::uint64_t count_nanoseconds(WorkerClock::duration duration) {
  return static_cast<std::uint64_t>(std::max<std::int64_t>(std::chrono::nanoseconds(duration).count(), 0));
}

/// A node has one permit per worker, and a thread needs one to run tasks. A thread that blocks on a shared
/// object releases its permit, and queues for one when the reply has come. This class is the bookkeeping,
/// without threads or a clock. journal/blocked-workers.md has the measurements behind its constants.
class RunPermits {
 public:
  using Duration = WorkerClock::duration;
  using Time = WorkerClock::time_point;

  RunPermits(std::uint32_t permit_count, Time start_time);

  /// For a thread that takes a chunk, and one that becomes idle.
  void acquire_permit() { ++running_count_; }
  void release_permit() { --running_count_; }

  /// Records that a running thread is blocked. It keeps its permit until `min_release_time`, and longer if
  /// tasks are long, because a task that has started cannot move to another node.
  void begin_blocking(std::uint32_t thread_index, Time now, Time min_release_time);
  void release_due_permits(Time now);

  /// Returns the time at which the thread released its permit, in which case it is now queued for one.
  std::optional<Time> end_blocking(std::uint32_t thread_index);

  /// Gives a free permit to the first queued thread, and returns that thread.
  std::optional<std::uint32_t> grant_free_permit();

  /// Lets a queued thread run although no permit is free. That causes a surplus.
  void grant_extra_permit(std::uint32_t thread_index);

  /// A queued thread takes an extra permit if none is granted for this long. The running threads may be
  /// waiting for a lock that its task holds.
  [[nodiscard]] Duration get_grant_timeout() const;
  [[nodiscard]] std::uint64_t get_grant_count() const { return grant_count_; }

  /// A pending job of the pool counts toward the surplus, like a queued thread.
  void set_has_pending_job(bool has_job) { has_pending_job_ = has_job; }

  /// Updates the estimate of a task's duration.
  void record_tasks(const WorkStatistics& statistics);

  /// Attributes the time of the free permits since the last call. Must precede every change of their count.
  /// `idle_account` gets the time of those that no blocked thread has released.
  void account_time(Time now, std::uint64_t WorkStatistics::* idle_account);
  WorkStatistics take_statistics();

  [[nodiscard]] std::uint32_t get_running_count() const { return running_count_; }
  [[nodiscard]] std::uint32_t get_free_count() const {
    return permit_count_ - std::min(permit_count_, running_count_);
  }

  /// Returns how many threads should release their permits after their current tasks.
  [[nodiscard]] std::uint32_t get_surplus_count() const;

  [[nodiscard]] bool has_pending_release() const { return released_count_ < blocked_threads_.size(); }

  /// Returns the time from which the oldest pending wait counts as a stall, or Time::max().
  [[nodiscard]] Time get_stall_time() const;

 private:
  struct BlockedThread {
    std::uint32_t thread_index = 0;
    Time start_time;
    Time release_time;  ///< The planned time while `has_permit`, and then the actual one.
    bool has_permit = true;
  };

  [[nodiscard]] Duration get_task_duration() const;

  std::uint32_t permit_count_;
  std::uint32_t running_count_ = 0;
  std::vector<BlockedThread> blocked_threads_;  ///< The oldest is first.
  std::uint32_t released_count_ = 0;            ///< The blocked threads without a permit.
  std::deque<std::uint32_t> queued_threads_;
  bool has_pending_job_ = false;
  std::uint64_t grant_count_ = 0;

  double recent_task_count_ = 0;
  double recent_busy_ns_ = 0;

  Time accounted_time_;
  WorkStatistics statistics_;
};

}  // namespace lifeline::detail
