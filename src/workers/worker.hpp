#pragma once

#include <exception>
#include <memory>
#include <mutex>
#include <vector>

#include "lifeline/detail/program.hpp"
#include "wire/user_code.hpp"
#include "workers/result_compactor.hpp"
#include "workers/shared_scheduler.hpp"
#include "workers/split_backoff.hpp"
#include "workers/worker_pacing.hpp"

namespace lifeline::detail {

/// One compute thread. It owns everything that it uses, so it may outlive the pool.
class Worker final : private WaitListener {
 public:
  Worker(std::uint32_t index, std::shared_ptr<SharedScheduler> scheduler,
         std::shared_ptr<const Program> program, bool has_process);

  /// Returns once the scheduler has shut down, or no longer needs this thread. In the second case another
  /// thread may call it again. `service` may be null.
  void run_assignments(std::unique_ptr<WorkerService> service);

  /// Called periodically by the monitor thread. If the worker is in the same batch as at the previous
  /// call, publishes for it: the running task stays held, and the tasks behind it become available.
  /// `flush_stores` must cause a memory barrier on the worker's thread, or return false.
  void publish_if_in_long_task(bool (*flush_stores)());

 private:
  enum class BatchState : std::uint8_t { uninspectable, running, observed, published };

  void on_wait() override;
  void begin_blocking() override;
  std::chrono::nanoseconds end_blocking() override;
  void end_batch() override { requests_->raise_signal(); }

  /// Each of these ends with the worker idle.
  void run_assignment(Assignment assignment);
  void start_chunk(const Assignment& assignment);
  void run_bag();
  void fail_assignment(std::string message);

  /// Returns true if the held chunk is to run again in a new process. Otherwise the worker is idle.
  bool recover_from_loss(const ProcessLost& lost);
  bool end_excess_thread();
  [[nodiscard]] TaskFailure describe_crashing_task(const ProcessEnd& end, const ProcessCrashCount& counter);
  void discard_bag();
  [[nodiscard]] bool may_end_process() const { return has_process_ && retry_plan_.task_count == 0; }
  void merge_available_chunks();
  void load_earlier_chunk();

  /// Serves the requests that are pending before a batch.
  void report_bag_size();
  void serve_requests();
  [[nodiscard]] WorkerClock::time_point get_split_time() const;
  [[nodiscard]] std::uint64_t get_task_limit() const;
  /// Nothing divides a chunk that has had a crash before its first batch, so a further crash has the same
  /// origin.
  [[nodiscard]] bool is_retry_pending() const { return has_crashed_chunk_ && origin_.max_task_count == 0; }
  [[nodiscard]] bool must_publish_records() const;
  [[nodiscard]] bool has_confirmations() const { return service_ && service_->has_confirmations(); }
  void run_batch(std::uint32_t signal);
  void publish_bag(NextStep next_step);
  Publication start_publication();
  /// Returns the deferred updates of the completed tasks, or nothing if they must not be published.
  std::optional<Bytes> take_completed_updates();

  /// Returns the time since the previous call.
  WorkerClock::duration advance_time();

  std::uint32_t index_;
  std::shared_ptr<SharedScheduler> scheduler_;
  WorkerRequests* requests_;  ///< Those of `scheduler_`.
  std::shared_ptr<const Program> program_;
  bool has_process_;                           ///< Its bags are in a worker process.
  bool is_in_excess_ = false;                  ///< The scheduler has removed the current thread.
  WorkerClock::duration released_duration_{};  ///< The time without a run permit in the current batch.

  /// The worker holds it while it has an assignment, except inside a batch. It guards the fields below.
  std::mutex inspection_mutex_;
  std::unique_lock<std::mutex> inspection_lock_{inspection_mutex_, std::defer_lock};
  BatchState batch_state_ = BatchState::uninspectable;
  std::uint64_t published_task_count_ = 0;  ///< Of the current batch.
  std::exception_ptr inspection_error_;     ///< The worker throws it at the end of the batch.

  std::unique_ptr<WorkerService> service_;
  std::shared_ptr<const Phase> phase_;  ///< The phase of `bag_`, or null if `bag_` must not be used again.
  std::unique_ptr<WorkerBag> bag_;
  TaskOrigin origin_;                       ///< Only the worker's thread writes it.
  std::vector<SharedBytes> merged_chunks_;  ///< Those that it holds besides that of `origin_`.
  std::vector<EncodedBag> released_bags_;
  std::uint32_t claimed_share_count_ = 0;
  bool is_isolated_ = false;
  std::uint64_t restart_count_ = 0;  ///< That of the TaskSignals before the current chunk or batch.
  RetryPlan retry_plan_;
  bool has_crashed_chunk_ = false;  ///< CrashHistory has the chunk of `origin_`.
  WorkStatistics statistics_;       ///< Since the last publication.
  WorkerClock::time_point time_;
  WorkerClock::time_point next_size_report_time_;
  WorkerPacing pacing_;
  SplitBackoff split_backoff_;
  ResultCompactor compactor_;
};

}  // namespace lifeline::detail
