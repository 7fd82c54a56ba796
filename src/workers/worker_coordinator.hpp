#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "workers/chunk_pool.hpp"
#include "workers/cpu_handover.hpp"
#include "workers/result_buffer.hpp"
#include "workers/run_permits.hpp"
#include "workers/spin_policy.hpp"
#include "workers/worker_pool.hpp"

namespace lifeline::detail {

inline constexpr std::size_t cache_line_size = 64;

/// A chunk that a worker now holds.
struct Assignment {
  SharedBytes chunk;
  std::shared_ptr<const Phase> phase;  ///< Every reset() and begin_phase() makes a new object.
  bool is_first_task = false;
  bool makes_all_workers_busy = false;
};

/// What a worker does after a publication.
enum class NextStep : std::uint8_t {
  continue_chunk,
  run_isolated_task,  ///< The bag is one task, after which the worker publishes again.
  wait_for_chunk,
  park,  ///< Like `wait_for_chunk`, but another thread is waiting for the permit.
};

inline bool is_idle_step(NextStep step) {
  return step == NextStep::wait_for_chunk || step == NextStep::park;
}

enum class MonitorEvent : std::uint8_t { request_pending, thread_needed, threads_ended, shutdown };

struct SpareSlot {
  std::uint32_t worker_index = 0;
  bool is_only_spare = false;
};

/// The state that the network thread and the worker threads share: the chunk pool and the run permits behind
/// a mutex, and the requests to busy threads. No user code runs under the mutex. An available chunk goes to
/// an idle thread at once if a permit is free, unless the pool is halted.
///
/// A worker index identifies a thread. There are more threads than workers after tasks have blocked on shared
/// objects, and any of them may be the next to run, park or end.
class WorkerCoordinator final {
 public:
  explicit WorkerCoordinator(const WorkerPoolOptions& options);

  // For the network thread. Workers and ChunkPool describe these.
  void reset(std::uint64_t chunk_origin);
  void begin_phase(const Phase& phase);
  void add_chunks(std::vector<Chunk> chunks);
  void request_publication();
  void request_chunks(std::uint32_t thief_worker_count);
  std::vector<ChunkId> withdraw_chunks(std::uint32_t thief_worker_count, std::uint32_t waiting_worker_count,
                                       std::uint64_t max_sequence);
  std::vector<ChunkId> withdraw_earlier_chunks(std::uint64_t priority, std::uint64_t max_sequence);
  [[nodiscard]] std::uint64_t get_latest_priority() const;
  Progress collect_progress();
  PendingValue<std::vector<Bytes>> take_pending_deltas();
  void stop();
  void set_paused(bool is_paused) { is_paused_.store(is_paused, std::memory_order_relaxed); }
  [[nodiscard]] WorkerLoad get_load() const;

  /// Returns nothing unless a worker is busy with a bag that it may still publish.
  [[nodiscard]] std::optional<WorkerClock::duration> get_oldest_task_age() const;

  /// Ends the callbacks and tells the workers to exit. Returns, for each worker, whether it has left user
  /// code within `timeout`.
  std::vector<bool> shut_down(WorkerClock::duration timeout);

  /// For the monitor thread. Blocks until a request to busy workers has been pending for `interval`, or until
  /// another event occurs.
  MonitorEvent wait_for_monitor_event(WorkerClock::duration interval);

  /// The monitor thread calls both after MonitorEvent::thread_needed, and starts the thread in between.
  SpareSlot reserve_slot();
  void finish_thread_start(std::uint32_t worker_index, bool has_started);

  /// Returns the indices whose threads have ended since the last call, after MonitorEvent::threads_ended.
  std::vector<std::uint32_t> take_ended_workers();

  void raise_signal();

  // The remaining functions are for the workers.

  /// Blocks until the idle worker holds a chunk. Returns nothing if its thread should end. After
  /// `starvation_timeout` the node asks for remote work.
  std::optional<Assignment> wait_for_chunk(std::uint32_t worker_index,
                                           WorkerClock::duration starvation_timeout);

  /// Applies `publication`, unless a reset() has made the worker stale, and releases `claimed_share_count`.
  /// Returns the chunk pool's collection count if it was applied.
  std::optional<std::uint64_t> publish(std::uint32_t worker_index, Publication publication,
                                       NextStep next_step, std::uint32_t claimed_share_count);

  /// Returns the buffer that expects the detached entries of the worker's last publication; null if that was
  /// not applied.
  std::shared_ptr<ResultBuffer> take_result_buffer(std::uint32_t worker_index) {
    return std::move(slots_[worker_index].result_buffer);
  }

  /// A batch is one task if that is long. Nothing else depends on the time, so the store is relaxed.
  void record_batch_start(std::uint32_t worker_index, WorkerClock::time_point time) {
    slots_[worker_index].batch_start_time.store(time, std::memory_order_relaxed);
  }

  /// Makes the worker idle without a publication. It still holds its chunk, so the job cannot finish.
  void report_exception(std::uint32_t worker_index, TaskFailure failure);

  /// From now on, running workers keep one chunk per worker available. A blocked task's bag cannot be split,
  /// so the chunk for the thread that takes over must exist in advance.
  void enable_reserve();

  /// See RunPermits::begin_blocking.
  void begin_blocking(std::uint32_t worker_index, WorkerClock::time_point min_release_time);

  /// Blocks until the worker has a permit. Returns how long it had none.
  WorkerClock::duration end_blocking(std::uint32_t worker_index);

  /// Returns true if the caller should release its bag and become idle, since another thread needs its
  /// permit.
  bool claim_surplus();

  /// True if a task has been blocked for so long that further tasks will probably block too.
  [[nodiscard]] bool is_stalled(WorkerClock::time_point now) const {
    return now >= stall_time_.load(std::memory_order_relaxed);
  }

  [[nodiscard]] std::uint32_t get_worker_count() const { return worker_count_; }

  /// Changes after every new request. A worker loads it before the requests, so it misses none.
  [[nodiscard]] const std::atomic<std::uint32_t>& get_signal() const { return signal_; }

  // The requests are relaxed: the signal orders them, and the mutex decides what a publication changes.
  [[nodiscard]] bool is_stale(std::uint32_t worker_index) const {
    return slots_[worker_index].is_stale.load(std::memory_order_relaxed);
  }
  [[nodiscard]] bool has_publication_request(std::uint32_t worker_index) const {
    return slots_[worker_index].has_publication_request.load(std::memory_order_relaxed);
  }
  [[nodiscard]] bool is_halted() const { return is_halted_.load(std::memory_order_relaxed); }
  [[nodiscard]] const std::atomic<bool>& get_halt_flag() const { return is_halted_; }
  [[nodiscard]] bool is_paused() const {
    return is_paused_.load(std::memory_order_relaxed) || is_backlog_full_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] bool has_demand() const { return demand_.load(std::memory_order_relaxed) > 0; }
  [[nodiscard]] std::uint64_t get_collection_count() const {
    return collection_count_.load(std::memory_order_relaxed);
  }

  /// See ChunkPool::take_chunks_to_merge. Returns nothing to a stale worker.
  std::vector<SharedBytes> take_chunks_to_merge(std::uint32_t worker_index);

  /// Returns how many chunks the caller should split off for idle workers and remote thieves. The claim keeps
  /// other workers from serving the same demand.
  std::uint32_t claim_shares();
  void release_shares(std::uint32_t share_count);

 private:
  class Transaction;

  enum class SlotState : std::uint8_t { unused, starting, idle, busy };

  struct alignas(cache_line_size) WorkerSlot {
    std::atomic<bool> has_assignment = false;  ///< Passes `assignment` to the worker, which clears it.
    std::atomic<bool> is_stale = false;        ///< The worker's bag predates the last reset().
    std::atomic<bool> has_publication_request = false;
    std::atomic<WorkerClock::time_point> batch_start_time{};
    SlotState state = SlotState::unused;
    bool is_isolated = false;
    bool is_starving = false;
    bool is_sleeping = false;
    bool expects_chunk = false;  ///< Its permit stayed free when it became idle. Only the worker touches it.
    Assignment assignment;
    std::shared_ptr<ResultBuffer> result_buffer;        ///< Only the worker touches it.
    std::optional<WorkerClock::time_point> grant_time;  ///< Of the permit after the last blocking.
    std::condition_variable wakeup;
    CpuHandover cpu_handover;
  };

  [[nodiscard]] std::unique_lock<std::mutex> lock_state() const;
  [[nodiscard]] WorkerLoad compute_load() const;
  [[nodiscard]] std::uint32_t count_busy_workers() const;
  [[nodiscard]] std::span<WorkerSlot> get_used_slots() {
    return {slots_.data(), chunk_pool_.get_worker_count()};
  }
  void account_time(WorkerClock::time_point now);
  [[nodiscard]] bool has_pending_request() const;
  void demand_publications();
  void invalidate_bags();
  void clear_publication_request(WorkerSlot& slot);

  /// Returns the number of free permits for which a thread is idle or may start.
  [[nodiscard]] std::uint32_t count_usable_permits() const;
  [[nodiscard]] bool can_start_chunk() const;
  [[nodiscard]] bool needs_thread() const;
  void make_idle(std::uint32_t worker_index);
  void add_idle_worker(std::uint32_t worker_index);
  void remove_idle_worker(std::uint32_t worker_index);
  void set_starving(WorkerSlot& slot);

  // These return whether the worker has an assignment.
  bool wait_for_local_share(WorkerSlot& slot, WorkerClock::duration starvation_timeout);
  bool sleep_until_assigned(std::uint32_t worker_index);
  bool spin_for_assignment(const WorkerSlot& slot, WorkerClock::time_point deadline) const;
  bool sleep_for_assignment(std::unique_lock<std::mutex>& lock, WorkerSlot& slot,
                            std::optional<WorkerClock::time_point> deadline) const;

  template <typename... Arguments>
  void invoke_callback(std::function<void(Arguments...)> WorkerPoolCallbacks::* callback,
                       Arguments... arguments) {
    const std::scoped_lock lock(callback_mutex_);
    if (callbacks_.*callback) {
      (callbacks_.*callback)(std::move(arguments)...);
    }
  }

  // Busy workers read this cache line between tasks, so it is written only for a new request.
  alignas(cache_line_size) std::atomic<std::uint32_t> signal_ = 0;
  std::atomic<bool> is_halted_ = false;  ///< After stop() or an exception.
  std::atomic<std::uint64_t> collection_count_ = 0;
  std::atomic<bool> has_reserve_ = false;
  std::uint32_t worker_count_;
  std::vector<WorkerSlot> slots_;  ///< One for each thread that may exist.
  SpinPolicy spin_policy_;

  alignas(cache_line_size) std::atomic<std::uint32_t> demand_ = 0;  ///< Chunks that the pool lacks.
  std::atomic<std::uint32_t> shares_per_worker_ = 0;
  std::atomic<std::uint32_t> claimed_share_count_ = 0;
  std::atomic<std::uint32_t> surplus_count_ = 0;  ///< That of `permits_`, less the recent claims.
  std::atomic<WorkerClock::time_point> stall_time_ = WorkerClock::time_point::max();
  std::atomic<bool> is_paused_ = false;
  std::atomic<bool> is_backlog_full_ = false;  ///< Of the solutions in the chunk pool.

  alignas(cache_line_size) mutable std::mutex mutex_;
  ChunkPool chunk_pool_;
  RunPermits permits_;
  std::shared_ptr<ResultBuffer> result_buffer_;            ///< For the next collection.
  std::shared_ptr<ResultBuffer> collected_result_buffer_;  ///< Only the network thread touches it.
  std::shared_ptr<const Phase> phase_ = std::make_shared<const Phase>();
  std::vector<std::uint32_t> idle_workers_;  ///< The last one is the most likely to be still spinning.
  std::vector<std::uint32_t> ended_workers_;
  std::uint32_t thread_count_;
  std::optional<WorkerClock::time_point> thread_retry_time_;  ///< No thread starts while it is set.
  std::uint32_t thief_worker_count_ = 0;
  std::uint32_t starving_count_ = 0;
  std::uint32_t publication_request_count_ = 0;
  std::uint32_t started_worker_count_ = 0;  ///< The maximum of count_busy_workers() since reset().
  bool is_shut_down_ = false;
  std::condition_variable shutdown_progress_;
  bool is_monitor_waiting_ = false;
  std::condition_variable monitor_wakeup_;

  std::mutex callback_mutex_;
  WorkerPoolCallbacks callbacks_;
};

}  // namespace lifeline::detail
