#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <vector>

#include "workers/crash_history.hpp"
#include "workers/result_buffer.hpp"
#include "workers/scheduler.hpp"
#include "workers/thread_mailbox.hpp"
#include "workers/worker_pool.hpp"

namespace lifeline::detail {

enum class MonitorEvent : std::uint8_t { request_pending, thread_needed, threads_ended, shutdown };

/// The outcome of a publication that was applied.
struct PublicationReceipt {
  std::uint64_t collection_count = 0;           ///< See ChunkPool::get_collection_count.
  std::shared_ptr<ResultBuffer> result_buffer;  ///< Expects the detached entries, if there are any.
};

/// The Scheduler behind a mutex, which the network thread, the workers and the monitor share, and the ways in
/// which they wait for it. No user code runs under the mutex.
class SharedScheduler final {
 public:
  /// Holds the mutex, for an access that cannot lead to a grant or a wake-up.
  class Access {
   public:
    explicit Access(SharedScheduler& owner) : owner_(&owner), lock_(owner.lock_mutex()) {}
    Scheduler* operator->() const { return &owner_->scheduler_; }

   private:
    SharedScheduler* owner_;
    std::unique_lock<std::mutex> lock_;
  };

  /// Holds the mutex, for any change. Its end calls Scheduler::dispatch, and wakes whoever is affected.
  class Transaction {
   public:
    explicit Transaction(SharedScheduler& owner);
    ~Transaction();

    Transaction(const Transaction&) = delete;
    Transaction& operator=(const Transaction&) = delete;

    Scheduler* operator->() const { return &owner_->scheduler_; }
    [[nodiscard]] WorkerClock::time_point get_time() const { return time_; }

    /// States that the calling thread is about to sleep, so a thread that gets its permit should get its CPU
    /// too.
    void offer_cpu() { is_cpu_offered_ = true; }

   private:
    /// Implements the rule of Workers for calls of Node::poll.
    [[nodiscard]] bool should_wake_network_thread() const;

    SharedScheduler* owner_;
    WorkerClock::time_point time_ = WorkerClock::now();
    std::unique_lock<std::mutex> lock_;
    WorkerLoad old_load_;
    bool is_cpu_offered_ = false;
  };

  explicit SharedScheduler(const WorkerPoolOptions& options);

  [[nodiscard]] Access lock() { return Access(*this); }
  [[nodiscard]] Transaction begin_transaction() { return Transaction(*this); }

  [[nodiscard]] WorkerRequests& get_requests() { return scheduler_.get_requests(); }

  /// Requires the lock.
  [[nodiscard]] WorkerLoad get_load() const;
  [[nodiscard]] std::uint32_t get_worker_count() const { return scheduler_.get_worker_count(); }
  [[nodiscard]] CrashHistory& get_crash_history() { return crash_history_; }

  /// Whether abandon_assignment() has halted the workers since reset().
  [[nodiscard]] bool has_abandoned_assignment() const { return has_abandoned_assignment_; }

  // For the network thread. Workers describes these.
  void reset(std::uint64_t chunk_origin);
  Progress collect_progress();
  PendingValue<std::vector<Bytes>> take_pending_deltas();

  /// Ends the callbacks and tells the threads to exit. Returns, for each thread index, whether the thread has
  /// left user code within `timeout`.
  std::vector<bool> shut_down(WorkerClock::duration timeout);

  /// For the monitor thread. Blocks until a request to busy workers has been pending for `interval`, or until
  /// another event occurs.
  MonitorEvent wait_for_monitor_event(WorkerClock::duration interval);

  // The remaining functions are for the workers.

  /// Blocks until the idle thread holds a chunk. Returns nothing if it should end. After `starvation_timeout`
  /// the node asks for remote work.
  std::optional<Assignment> wait_for_chunk(std::uint32_t thread_index,
                                           WorkerClock::duration starvation_timeout);

  /// See Scheduler::publish. Also releases `claimed_share_count`.
  std::optional<PublicationReceipt> publish(std::uint32_t thread_index, Publication publication,
                                            NextStep next_step, std::uint32_t claimed_share_count);

  /// Wakes the network thread if WorkerRequests::claim_low_watermark succeeds.
  void check_low_watermark(std::uint64_t bag_size) {
    if (get_requests().claim_low_watermark(bag_size)) {
      invoke_callback(&WorkerPoolCallbacks::wake_network_thread);
    }
  }

  /// See Scheduler::fail_assignment.
  void report_exception(std::uint32_t thread_index, TaskFailure failure, bool follows_stop = false);

  void report_lost_process(const ProcessLost& lost);

  /// Like report_exception(), but leads to a rollback, and not to the end of the job.
  void abandon_assignment(std::uint32_t thread_index);

  /// For a thread that has lost its process, and holds one chunk. If a spare thread exists, makes that chunk
  /// available and returns true. The calling thread must then end.
  bool end_excess_thread(std::uint32_t thread_index);

  /// See RunPermits::begin_blocking.
  void begin_blocking(std::uint32_t thread_index, WorkerClock::time_point min_release_time);

  /// Blocks until the thread has a permit. Returns how long it had none.
  WorkerClock::duration end_blocking(std::uint32_t thread_index);

 private:
  [[nodiscard]] std::unique_lock<std::mutex> lock_mutex();

  // These return whether the thread has a grant.
  bool wait_for_local_share(std::uint32_t thread_index, WorkerClock::duration starvation_timeout);
  bool sleep_until_assigned(std::uint32_t thread_index);

  template <typename... Arguments>
  void invoke_callback(std::function<void(Arguments...)> WorkerPoolCallbacks::* callback,
                       Arguments... arguments) {
    const std::scoped_lock lock(callback_mutex_);
    if (callbacks_.*callback) {
      (callbacks_.*callback)(std::move(arguments)...);
    }
  }

  Scheduler scheduler_;
  std::uint32_t core_count_;
  alignas(cache_line_size) SpinPolicy spin_policy_;
  std::vector<ThreadMailbox> mailboxes_;  ///< By thread index.

  alignas(cache_line_size) std::mutex mutex_;
  std::shared_ptr<ResultBuffer> result_buffer_;            ///< For the next collection.
  std::shared_ptr<ResultBuffer> collected_result_buffer_;  ///< Only the network thread touches it.
  bool is_shut_down_ = false;
  std::condition_variable shutdown_progress_;
  bool is_monitor_waiting_ = false;
  std::condition_variable monitor_wakeup_;

  CrashHistory crash_history_;
  std::atomic<bool> has_abandoned_assignment_ = false;

  std::mutex callback_mutex_;
  WorkerPoolCallbacks callbacks_;
};

}  // namespace lifeline::detail
