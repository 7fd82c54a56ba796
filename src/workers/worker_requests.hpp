#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "lifeline/detail/task_signals.hpp"
#include "tasks/workers.hpp"
#include "workers/share_throttle.hpp"
#include "workers/spin_policy.hpp"

namespace lifeline::detail {

inline constexpr std::size_t cache_line_size = 64;

/// Busy threads read `target` between batches, so an unchanged value must not invalidate its cache line.
template <typename T>
void store_if_changed(std::atomic<T>& target, T value) {
  if (target.load(std::memory_order_relaxed) != value) {
    target.store(value, std::memory_order_relaxed);
  }
}

/// What a bag and its tasks poll. It holds no pointer, so worker processes can map it.
struct SharedSignals {
  /// Busy workers read this cache line between tasks, so it is written only for a new request.
  alignas(cache_line_size) std::atomic<std::uint32_t> signal = 0;
  alignas(cache_line_size) TaskSignals task_signals;
};

/// What the Scheduler asks of busy threads, which poll it between batches without a lock.
///
/// Every access but that to the signal is relaxed: the signal orders the requests, and the scheduler's mutex
/// decides what a publication changes.
class WorkerRequests {
 public:
  WorkerRequests(std::uint32_t worker_count, std::uint32_t thread_capacity,
                 std::shared_ptr<SharedSignals> signals = nullptr)
      : signals_(signals ? std::move(signals) : std::make_shared<SharedSignals>()),
        worker_count_(worker_count),
        threads_(thread_capacity) {}

  /// Changes after every new request. A worker loads it before the requests, so it misses none.
  [[nodiscard]] const std::atomic<std::uint32_t>& get_signal() const { return signals_->signal; }
  void raise_signal() { signals_->signal.fetch_add(1, std::memory_order_release); }

  /// True if the thread's bag predates the last reset.
  [[nodiscard]] bool is_stale(std::uint32_t index) const { return threads_[index].is_stale.load(relaxed); }
  [[nodiscard]] bool has_publication_request(std::uint32_t index) const {
    return threads_[index].has_publication_request.load(relaxed);
  }

  /// True after a stop, an exception or an abandoned assignment. Tasks see only a stop.
  [[nodiscard]] bool is_halted() const {
    return signals_->task_signals.is_halted.load(relaxed) || has_failure_.load(relaxed);
  }
  [[nodiscard]] const TaskSignals& get_task_signals() const { return signals_->task_signals; }
  void set_leave_deadline(WorkerClock::time_point deadline) {
    signals_->task_signals.leave_deadline.store(deadline, relaxed);
  }

  [[nodiscard]] PauseCause get_pause_cause() const {
    const PauseCause pool_cause = pool_pause_cause_.load(relaxed);
    return pool_cause != PauseCause::none ? pool_cause : pause_cause_.load(relaxed);
  }
  void set_pause_cause(PauseCause cause) { pause_cause_.store(cause, relaxed); }

  /// Spares the network thread the mutex. It sees all publications that precede its wake-up or its last lock.
  [[nodiscard]] bool has_key_records() const { return has_key_records_.load(relaxed); }

  /// See Scheduler::enable_reserve.
  [[nodiscard]] bool has_reserve() const { return has_reserve_.load(relaxed); }

  /// A recent value of ChunkPool::get_collection_count.
  [[nodiscard]] std::uint64_t get_collection_count() const { return collection_count_.load(relaxed); }

  /// True if a task has been blocked for so long that further tasks will probably block too.
  [[nodiscard]] bool is_stalled(WorkerClock::time_point now) const {
    return now >= stall_time_.load(relaxed);
  }

  [[nodiscard]] bool has_demand() const { return demand_.load(relaxed) > 0; }

  [[nodiscard]] ShareThrottle& get_share_throttle() { return share_throttle_; }

  /// Records a delta that takes a replica `merge_duration`.
  void record_slow_merge(WorkerClock::time_point now, Duration merge_duration);

  /// R144: each handover of work causes result deltas, so none starts before this time, at which the pending
  /// merges are expected to fit into `max_merge_backlog_duration`.
  [[nodiscard]] WorkerClock::time_point get_handover_time() const { return handover_time_.load(relaxed); }

  /// Returns how many chunks the caller should split off for idle workers and remote thieves. The claim keeps
  /// other workers from serving the same demand.
  std::uint32_t claim_shares();
  void release_shares(std::uint32_t share_count);

  /// Returns true if the caller should release its bag and become idle, since another thread needs its
  /// permit.
  bool claim_surplus();

  /// A batch is one task if that is long.
  void record_batch_start(std::uint32_t index, WorkerClock::time_point time) {
    threads_[index].batch_start_time.store(time, relaxed);
  }

  /// Records the estimated encoded size of the thread's bag.
  void record_bag_size(std::uint32_t index, std::uint64_t size) {
    threads_[index].bag_size.store(size, relaxed);
  }

  /// See Workers::get_pending_size. It reads one cache line of each thread.
  [[nodiscard]] std::uint64_t get_pending_size() const;

  /// See Workers::set_low_watermark.
  void set_low_watermark(std::uint64_t size);

  /// Returns true, to one caller, if the pending size is below the watermark. Then some bag is below its even
  /// share, so a thread with a larger `bag_size` need not sum the sizes.
  bool claim_low_watermark(std::uint64_t bag_size);

 private:
  friend class Scheduler;

  static constexpr std::memory_order relaxed = std::memory_order_relaxed;

  struct alignas(cache_line_size) ThreadState {
    std::atomic<bool> is_stale = false;
    std::atomic<bool> has_publication_request = false;
    std::atomic<WorkerClock::time_point> batch_start_time{};
    std::atomic<std::uint64_t> bag_size = 0;
  };

  // Busy workers read this cache line between batches, so it is rarely written.
  alignas(cache_line_size) std::shared_ptr<SharedSignals> signals_;
  std::atomic<bool> has_reserve_ = false;
  std::atomic<bool> has_failure_ = false;  ///< Scheduler::fail_assignment has halted the workers.
  std::atomic<std::uint64_t> collection_count_ = 0;
  std::uint32_t worker_count_;
  std::vector<ThreadState> threads_;

  alignas(cache_line_size) std::atomic<std::uint32_t> demand_ = 0;  ///< Chunks that the pool lacks.
  std::atomic<std::uint32_t> shares_per_worker_ = 0;
  std::atomic<std::uint32_t> claimed_share_count_ = 0;
  ShareThrottle share_throttle_;
  std::atomic<WorkerClock::time_point> handover_time_{};
  std::atomic<std::uint32_t> surplus_count_ = 0;  ///< That of RunPermits, less the recent claims.
  std::atomic<WorkerClock::time_point> stall_time_ = WorkerClock::time_point::max();
  std::atomic<PauseCause> pause_cause_ = PauseCause::none;
  std::atomic<PauseCause> pool_pause_cause_ = PauseCause::none;  ///< A backlog in the chunk pool.
  std::atomic<bool> has_key_records_ = false;
  std::atomic<std::uint64_t> low_watermark_ = 0;
  std::atomic<std::uint32_t> used_thread_count_ = 0;  ///< No later element of `threads_` has had a bag.

  alignas(cache_line_size) std::atomic<std::uint64_t> available_size_ = 0;  ///< That of the chunk pool.
};

}  // namespace lifeline::detail
