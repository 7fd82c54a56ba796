#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

#include "lifeline/detail/program.hpp"
#include "workers/share_throttle.hpp"
#include "workers/spin_policy.hpp"

namespace lifeline::detail {

struct BatchLimits {
  WorkerClock::duration duration;
  /// While there is demand for chunks, the duration grows between these with each split that fails.
  WorkerClock::duration min_poll_interval;
  WorkerClock::duration max_poll_interval;
  /// Bounds the pause in sharing after a costly publication. A process sends all of a large result.
  WorkerClock::duration max_share_interval;
  /// Of the task count, since a few short tasks say little about the next ones.
  std::uint64_t growth_factor;
};

inline constexpr BatchLimits thread_batch_limits{std::chrono::microseconds(200), std::chrono::microseconds(1),
                                                 std::chrono::microseconds(8), std::chrono::milliseconds(1),
                                                 4};
/// Each batch of a worker process costs a round trip (journal/worker-processes.md).
inline constexpr BatchLimits process_batch_limits{std::chrono::milliseconds(4), std::chrono::microseconds(50),
                                                  std::chrono::milliseconds(1),
                                                  std::chrono::milliseconds(250), 32};

/// Decides, from measured durations, how many tasks a worker runs between two looks at the clock and how
/// often it publishes. journal/worker-pool.md has the measurements behind the constants.
class WorkerPacing {
 public:
  using Duration = WorkerClock::duration;
  using Time = WorkerClock::time_point;

  explicit WorkerPacing(const BatchLimits& limits = thread_batch_limits) : limits_(limits) {}

  /// The number of tasks in the next batch. It ends soon after `share_wait`, if there is demand for chunks.
  [[nodiscard]] std::uint64_t get_task_limit(std::optional<Duration> share_wait) const {
    const Duration duration =
        std::clamp(share_wait.value_or(limits_.duration), poll_interval_, limits_.duration);
    const auto task_count = static_cast<std::uint64_t>(static_cast<double>(duration.count()) / task_ns_);
    return std::clamp<std::uint64_t>(task_count, 1, max_task_limit_);
  }

  /// `released_duration` is the part of `duration` in which the thread had no run permit.
  void record_batch(std::uint64_t task_count, Duration duration, Duration released_duration) {
    task_count = std::max<std::uint64_t>(task_count, 1);
    task_ns_ = std::max(static_cast<double>(duration.count()) / static_cast<double>(task_count), 0.1);
    max_task_limit_ = limits_.growth_factor * task_count;
    // Many tasks show a long one among them only by far exceeding the duration of a batch.
    const Duration long_batch_duration = task_count == 1 ? long_task_duration : 25 * limits_.duration;
    if (const Duration run_duration = duration - released_duration; run_duration >= long_batch_duration) {
      isolation_credit_ = std::min(isolation_credit_ + (run_duration / 200), max_isolation_credit);
    }
  }

  /// True if the worker should publish before its next task, and release all other tasks. The time that this
  /// takes is bounded by 0.5% of the time in long tasks, plus an initial credit.
  [[nodiscard]] bool should_isolate() const { return isolation_credit_ > Duration::zero(); }

  /// During a stall, a worker releases the tasks behind its next one, so that it holds few when it blocks.
  /// Each of the `chunk_count` chunks costs a later publication, and these take about 0.5% of the time.
  [[nodiscard]] bool is_stall_release_due(Time now) const { return now >= next_stall_release_time_; }
  void record_stall_release(Time now, std::size_t chunk_count) {
    next_stall_release_time_ = now + (200 * static_cast<Duration::rep>(chunk_count) * typical_cost_);
  }

  [[nodiscard]] bool may_share(Time now) const { return now >= next_share_time_; }

  /// Returns the time from which the worker may split its bag.
  [[nodiscard]] Time get_split_time(const ShareThrottle& throttle) const {
    return std::max(next_share_time_, piece_start_time_ + throttle.get_delay());
  }

  /// A piece of work starts when the worker takes or gives a chunk. See ShareThrottle.
  void begin_piece(Time now) { piece_start_time_ = now; }
  void record_handover(Duration latency) { handover_latency_ = latency; }
  void end_piece(Time now, ShareThrottle& throttle) const {
    throttle.record_piece(now - piece_start_time_, handover_latency_ + typical_cost_);
  }

  /// A request waits only after a large result delta.
  [[nodiscard]] bool is_publication_due(Time now, bool is_requested) const {
    return now >= next_result_time_ && (is_requested || now >= next_publication_time_);
  }

  /// Keeps the encoded deltas of all `worker_count` workers below 50 MB/s, because this node and its backups
  /// must combine them. The workers share one delta for large results, whose fixed part is kept below 10
  /// MB/s. Waiting would not reduce the part that grows with the tasks.
  ///
  /// R108: their merges, of `merge_duration` each, also take at most half of a replica's time.
  void record_result_delta(Time now, const ResultDelta& delta, std::uint32_t worker_count,
                           Duration merge_duration) {
    const Duration size_interval =
        std::chrono::nanoseconds((20 * delta.bytes.size() * worker_count) + (100 * delta.fixed_size));
    const Duration merge_interval = delta.bytes.empty() ? Duration() : 2 * worker_count * merge_duration;
    next_result_time_ = std::max(next_result_time_, now + std::max(size_interval, merge_interval));
  }

  [[nodiscard]] Time get_next_result_time() const { return next_result_time_; }

  /// `large_result_cost` is the further time for passing on a large result. The worker then runs at least as
  /// long before it shares again, also after it has taken a chunk.
  void record_publication(Time now, Duration cost, Duration large_result_cost = {}) {
    cost += large_result_cost;
    large_result_cost_ = std::max(large_result_cost, large_result_cost_ / 2);
    if (should_isolate()) {
      isolation_credit_ -= cost;
    }
    // The lower of two costs ignores a preemption or a wake-up that happened to fall into one publication.
    typical_cost_ = std::min(cost, previous_cost_);
    previous_cost_ = cost;
    next_share_time_ =
        now + std::max(std::min(4 * typical_cost_, limits_.max_share_interval), large_result_cost);
    next_publication_time_ = now + std::max<Duration>(min_publication_interval, 500 * typical_cost_);
    poll_interval_ = limits_.min_poll_interval;
  }

  void begin_phase(Time now) { phase_start_time_ = now; }

  /// Slices grow with the phase, so that a short search stays close to its sequential order, and a long one
  /// spends almost no time on them.
  void begin_slice(Time now) {
    const Duration slice = std::clamp((now - phase_start_time_) / 64, min_slice, max_slice);
    slice_end_time_ = std::max(now + std::max(slice, 200 * typical_cost_), next_result_time_);
    next_share_time_ = std::max(next_share_time_, now + large_result_cost_);
  }

  [[nodiscard]] bool has_slice_ended(Time now) const { return now >= slice_end_time_; }

  void record_failed_split() { poll_interval_ = std::min(2 * poll_interval_, limits_.max_poll_interval); }

  /// How long sharing inside the node may take before an idle worker makes the node ask for remote work.
  [[nodiscard]] Duration get_starvation_timeout() const {
    return std::clamp(Duration(static_cast<Duration::rep>(2 * task_ns_)), min_starvation_timeout,
                      max_starvation_timeout);
  }

 private:
  static constexpr Duration long_task_duration = std::chrono::milliseconds(5);
  static constexpr Duration max_isolation_credit = std::chrono::milliseconds(50);
  static constexpr Duration min_publication_interval = std::chrono::milliseconds(50);
  static constexpr Duration min_slice = std::chrono::milliseconds(2);
  static constexpr Duration max_slice = std::chrono::milliseconds(250);
  static constexpr Duration min_starvation_timeout = std::chrono::microseconds(50);
  static constexpr Duration max_starvation_timeout = std::chrono::milliseconds(1);

  BatchLimits limits_;
  double task_ns_ = 1000;
  std::uint64_t max_task_limit_ = 1;
  Duration poll_interval_ = limits_.min_poll_interval;
  Duration isolation_credit_ = std::chrono::milliseconds(1);
  Duration previous_cost_{};
  Duration typical_cost_{};
  Duration large_result_cost_{};  ///< Decays, since a publication without a task passes no result on.
  Duration handover_latency_{};   ///< From the grant of the last chunk to its first task.
  Time piece_start_time_;
  Time phase_start_time_;
  Time slice_end_time_;
  Time next_share_time_;
  Time next_publication_time_;
  Time next_result_time_;
  Time next_stall_release_time_;
};

}  // namespace lifeline::detail
