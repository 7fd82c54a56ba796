#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "lifeline/detail/program.hpp"
#include "tasks/workers.hpp"
#include "workers/progress_queue.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {

struct SharedSignals;

/// Called on any thread, one at a time, and never after ~WorkerPool has returned. They must not block or
/// call the pool. Any of them may be empty.
struct WorkerPoolCallbacks {
  std::function<void()> wake_network_thread;  ///< Node::poll is due.
  std::function<void()> on_first_task;        ///< Called once after each reset().
  std::function<void()> on_all_workers_busy;  ///< Every worker has had work. Called once after each reset().
  /// User code threw an exception. The pool starts no further task until reset(). With `follows_stop`, the
  /// task may have seen is_leaving(), even if the workers have been restarted since.
  std::function<void(TaskFailure, bool follows_stop)> on_task_exception;
  std::function<void(std::string cause)> on_process_lost;
  std::function<void()> request_checkpoint;
};

struct WorkerPoolOptions {
  std::uint32_t worker_count = 1;  ///< May be 0.
  /// The start of the granted time in WorkStatistics.
  std::chrono::steady_clock::time_point process_start_time = std::chrono::steady_clock::now();
  WorkerPoolCallbacks callbacks;
  /// Called before each start of a worker thread, if set: by the constructor, or by the monitor thread.
  std::function<std::unique_ptr<WorkerService>(std::uint32_t worker_index)> make_service;
  /// If set, returns the release time of the progress so far. See os/reclaim_delay.hpp.
  std::function<Time()> get_release_time;
  /// Called on each worker thread before its first task, if set.
  std::function<void()> prepare_thread;
  /// Returns the memory use of the process, which limits the spare threads if this is set.
  std::function<std::int64_t()> get_resident_bytes;
  /// If set, returns whether the node has the resources for `spare_count` spare worker processes.
  std::function<bool(std::uint32_t spare_count)> can_start_spare_process;
  /// Set if the program's bags are in worker processes, which have mapped it.
  std::shared_ptr<SharedSignals> process_signals;
};

class SharedScheduler;
class WorkerThreads;

/// The worker threads of a node. They inherit the signal mask of the constructing thread.
class WorkerPool final : public Workers {
 public:
  /// `program` must have loaded its problem before the first add_chunks().
  WorkerPool(std::shared_ptr<const Program> program, const WorkerPoolOptions& options);

  /// Does not wait for a long task: its thread is detached, and keeps the program alive. A process should
  /// therefore end with std::_Exit, which destroys no static object that the task may use.
  ~WorkerPool() override;

  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;

  void reset(std::uint64_t chunk_origin) override;
  void begin_phase(const Phase& phase) override;
  void clear_caches() override;
  void add_chunks(std::vector<Chunk> chunks) override;
  void request_publication() override;
  void request_chunks(std::uint32_t thief_worker_count) override;
  [[nodiscard]] std::uint64_t get_pending_size() const override;
  void set_low_watermark(std::uint64_t size) override;
  std::vector<Chunk> withdraw_chunks(const ChunkQuota& quota) override;
  std::vector<Chunk> withdraw_earlier_chunks(std::uint64_t priority) override;
  [[nodiscard]] std::uint64_t get_latest_priority() const override;
  Progress collect_progress() override;
  PendingValue<std::vector<Bytes>> take_pending_deltas() override;
  RecordBlocks take_key_records() override;
  void stop() override;
  void restart() override;
  void set_leave_deadline(Time deadline) override;
  [[nodiscard]] bool has_task_to_finish() const override;
  [[nodiscard]] bool has_held_progress() const override;
  PendingValue<std::string> start_input_check() override;
  PendingValue<PhaseOutcome> start_result_extraction(const Phase& phase,
                                                     const std::vector<SharedBytes>& chunks) override;
  [[nodiscard]] bool needs_rollback() const override;
  [[nodiscard]] Duration get_oldest_task_age() const override;
  void set_pause_cause(PauseCause cause) override;
  [[nodiscard]] WorkerLoad get_load() const override;

  /// Runs `job` on a worker's thread and with a run permit, ahead of the available chunks, unless the workers
  /// are halted. `job` must not throw. The previous one must have started.
  void post_job(std::function<void()> job);

  /// Ends the threads as the destructor does. Only has_threads() may follow.
  void end_threads();

  /// Whether a thread is still inside a task after end_threads().
  [[nodiscard]] bool has_threads() const { return scheduler_.use_count() > 1; }

  /// True from stop() until the next restart() or begin_phase(). Any thread may call it, also in a callback.
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

  /// States that a reported exception does not fail the job. Any thread may call it.
  void record_abandoned_task() { has_abandoned_task_ = true; }

  /// Releases held progress. Returns the time at which it and the node are to be polled next.
  Time poll(Time now);

 private:
  /// Passes the workers' publications to `queue_`.
  void queue_progress();
  bool release_progress();
  void queue_key_records();

  /// Only chunks of released progress may leave the node, so a collection precedes a withdrawal.
  template <typename Withdraw>
  std::vector<Chunk> withdraw_released_chunks(const Withdraw& withdraw);

  std::shared_ptr<const Program> program_;
  std::function<Time()> get_release_time_;
  ProgressQueue queue_;
  /// Key records with their release times. One that a killed child has falsified could never be taken back.
  std::deque<std::pair<RecordBlocks, Time>> held_records_;
  bool has_withdrawal_ = false;  ///< Since the last collect_progress(), which then need not collect again.
  Time next_collection_time_{};
  Time rollback_time_ = never;  ///< For an assignment that was abandoned with its process.
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> has_abandoned_task_ = false;  ///< Since reset().
  std::shared_ptr<SharedScheduler> scheduler_;
  std::unique_ptr<WorkerThreads> threads_;
};

}  // namespace lifeline::detail
