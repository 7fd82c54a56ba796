#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "workers/chunk_pool.hpp"
#include "workers/run_permits.hpp"
#include "workers/thread_set.hpp"
#include "workers/worker_requests.hpp"

namespace lifeline::detail {

/// A chunk that a thread now holds, or a job.
struct Assignment {
  std::function<void()> job;  ///< See WorkerPool::post_job. If it is set, the other fields are not.
  SharedBytes chunk;
  std::shared_ptr<const Phase> phase;  ///< Every reset() and begin_phase() makes a new object.
  std::uint64_t cache_epoch = 0;
  WorkerClock::time_point grant_time;
  bool is_first_task = false;
  bool makes_all_workers_busy = false;
};

/// A run permit for a thread: for an idle one with a chunk, or for one whose task was blocked.
struct Grant {
  std::uint32_t thread_index = 0;
  std::optional<Assignment> assignment;
};

using Grants = boost::container::small_vector<Grant, 4>;

/// What a thread does after a publication.
enum class NextStep : std::uint8_t {
  continue_chunk,
  run_isolated_task,  ///< The bag is one task, after which the thread publishes again.
  wait_for_chunk,
  park,  ///< Like `wait_for_chunk`, but another thread is waiting for the permit.
};

inline bool is_idle_step(NextStep step) {
  return step == NextStep::wait_for_chunk || step == NextStep::park;
}

/// Decides which thread runs which chunk, and what busy threads are asked to do. An available chunk goes to
/// an idle thread at once if a permit is free, unless the workers are halted.
///
/// It has no lock, never waits and reads no clock. SharedScheduler makes it thread-safe, and brackets each
/// change with advance_time() and dispatch().
class Scheduler {
 public:
  using Time = WorkerClock::time_point;

  /// See WorkerPoolOptions.
  Scheduler(std::uint32_t worker_count, Time start_time,
            std::shared_ptr<SharedSignals> process_signals = nullptr);

  /// These two need no lock.
  [[nodiscard]] WorkerRequests& get_requests() { return requests_; }
  [[nodiscard]] std::uint32_t get_worker_count() const { return worker_count_; }

  [[nodiscard]] ChunkPool& get_chunk_pool() { return chunk_pool_; }
  [[nodiscard]] RunPermits& get_permits() { return permits_; }
  [[nodiscard]] ThreadSet& get_threads() { return threads_; }

  /// Attributes the time since the previous call to the state that held in it.
  void advance_time(Time now);

  /// Hands out the free permits and available chunks, and updates the requests to busy threads.
  Grants dispatch(Time now);

  /// See WorkerPool::post_job.
  void post_job(std::function<void()> job);

  // Workers describes these.
  void reset(std::uint64_t chunk_origin);
  void begin_phase(const Phase& phase);
  void clear_caches() { ++cache_epoch_; }
  void request_publication();
  void request_chunks(std::uint32_t thief_worker_count) { thief_worker_count_ = thief_worker_count; }
  Progress collect_progress();
  RecordBlocks take_key_records();
  void stop();
  void restart();
  [[nodiscard]] WorkerLoad get_load() const;

  /// Halts the workers, and makes every bag stale.
  void shut_down();

  /// From now on, busy threads keep one chunk per worker available. A blocked task's bag cannot be split, so
  /// the chunk for the thread that takes over must exist in advance.
  void enable_reserve() { requests_.has_reserve_.store(true, std::memory_order_relaxed); }

  /// Applies `publication` unless a reset() has made the thread stale, and returns whether it was applied.
  bool publish(std::uint32_t thread_index, Publication publication, NextStep next_step);

  /// Makes the thread idle without a publication. Unless it is stale, this halts the workers and returns
  /// true. The thread then still holds its chunk, so the job cannot finish.
  bool fail_assignment(std::uint32_t thread_index);

  /// Makes the thread idle without a publication, and its chunk available unless it is stale.
  void release_assignment(std::uint32_t thread_index);

  /// See ChunkPool::take_chunks_to_merge. Returns nothing to a stale thread.
  std::vector<SharedBytes> take_chunks_to_merge(std::uint32_t thread_index);

  /// See ChunkPool::take_earliest_chunk. Returns nothing to a stale thread.
  std::optional<SharedBytes> take_earliest_chunk(std::uint32_t thread_index);

  /// See ThreadSet::reserve_slot.
  SpareSlot reserve_slot();

  /// True if the permit of the idle thread stayed free, so that it may expect a chunk from this node. Only
  /// the thread's own calls change this, so the thread needs no lock.
  [[nodiscard]] bool expects_chunk(std::uint32_t thread_index) const {
    return thread_records_[thread_index].expects_chunk;
  }

  /// Returns nothing unless a thread is busy with a bag that it may still publish.
  [[nodiscard]] std::optional<WorkerClock::duration> get_oldest_task_age(Time now) const;

  [[nodiscard]] bool has_waiting_thief() const { return thief_worker_count_ > 0; }

  /// True while something waits for a busy thread, which may be inside a long task.
  [[nodiscard]] bool has_pending_request() const;

  /// True if a permit and a chunk are free, but no thread is idle.
  [[nodiscard]] bool needs_thread() const { return threads_.get_idle_count() == 0 && can_start_chunk(); }

 private:
  struct ThreadRecord {
    bool is_isolated = false;  ///< Its last publication had NextStep::run_isolated_task.
    bool expects_chunk = false;
  };

  [[nodiscard]] std::uint32_t count_busy_workers() const;

  /// Returns the number of free permits for which a thread is idle or may start.
  [[nodiscard]] std::uint32_t count_usable_permits() const;
  [[nodiscard]] bool can_start_chunk() const;

  Grant assign_job();
  Grant assign_chunk(Time now);
  void update_queue_signals();
  void update_demand();
  void update_backlog();
  void make_idle(std::uint32_t thread_index);
  void invalidate_bags();
  void clear_publication_request(std::uint32_t thread_index);

  std::uint32_t worker_count_;
  ThreadSet threads_;
  WorkerRequests requests_;
  ChunkPool chunk_pool_;
  RunPermits permits_;
  std::vector<ThreadRecord> thread_records_;
  std::shared_ptr<const Phase> phase_ = std::make_shared<const Phase>();
  std::function<void()> pending_job_;
  std::uint64_t cache_epoch_ = 0;
  bool has_begun_phase_ = false;  ///< Since reset().
  Duration task_duration_{};      ///< The mean in the latest publication that had tasks.
  std::uint32_t thief_worker_count_ = 0;
  std::uint32_t publication_request_count_ = 0;
  std::uint32_t started_worker_count_ = 0;    ///< The maximum of count_busy_workers() since reset().
  std::uint32_t previous_surplus_count_ = 0;  ///< That of `permits_` at the last advance_time().
};

}  // namespace lifeline::detail
