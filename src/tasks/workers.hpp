// The boundary between a node's task shard and its workers.
//
// The shard sees the node's pending tasks as a set of immutable chunks. A chunk is either available in the
// pool, or held by a worker as the last published state of its private bag. A worker publishes atomically: it
// replaces the chunks that it holds by new ones that describe its bag now, and adds the result of the tasks
// that it completed in between. Therefore, after every publication,
//
//   published results + the results of all tasks that descend from the chunks = a constant,
//
// and a checkpoint can commit the publications at any moment without waiting for a running task (R8).
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "lifeline/detail/application.hpp"
#include "lifeline/detail/key_record.hpp"
#include "membership/work_statistics.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Workers pause while this many bytes of solutions wait in their pool, or in their node's task shards.
inline constexpr std::size_t max_solution_backlog_size = std::size_t{2} << 20U;

/// Why workers start no task. The cause selects the account in WorkStatistics that gets the time.
enum class PauseCause : std::uint8_t { none, output_backlog, object_backlog, suspension };

/// Workers pause while this many bytes of key records wait in their pool.
inline constexpr std::size_t max_key_record_backlog_size = std::size_t{8} << 20U;

/// Unique in a job. A chunk keeps its id when it moves between shards.
struct ChunkId {
  std::uint64_t origin = 0;
  std::uint64_t sequence = 0;  ///< A Lamport clock: above those of all chunks that the origin had before.

  friend auto operator<=>(const ChunkId&, const ChunkId&) = default;
};

struct Chunk {
  ChunkId id;
  SharedBytes bytes;  ///< An encoded bag. Empty for the root chunk of a phase.
  /// Defined by the workers, to order chunks. The protocol only carries it.
  std::uint64_t priority = 0;
};

inline std::vector<ChunkId> list_ids(const std::vector<Chunk>& chunks) {
  std::vector<ChunkId> ids(chunks.size());
  std::ranges::transform(chunks, ids.begin(), &Chunk::id);
  return ids;
}

/// The net effect of all publications since the previous Workers::collect_progress. A chunk that was created
/// and consumed in between appears in neither list.
struct Progress {
  std::vector<ChunkId> removed_chunks;
  std::vector<Chunk> added_chunks;
  std::vector<Bytes> result_deltas;     ///< Inputs of ResultAccumulator::merge.
  std::vector<Bytes> deferred_updates;  ///< Outputs of WorkerService::take_deferred_updates.
  WorkStatistics statistics;
  std::vector<SharedBytes> solutions;  ///< Blocks of whole lines.
  bool finishes_round = false;         ///< A task has called `finish`.
};

struct WorkerLoad {
  std::uint32_t busy_worker_count = 0;      ///< Workers that hold a chunk.
  std::uint32_t running_worker_count = 0;   ///< Those that are neither paused nor wait for an object.
  std::uint32_t available_chunk_count = 0;  ///< Chunks that no worker holds.
  /// The workers are short of tasks or about to be, and sharing inside the node will not supply them.
  bool needs_work = true;
  /// No request of request_publication() or stop() is still unanswered.
  bool has_published = true;
  /// Many solutions or a task's `finish` wait for a checkpoint, which should not wait for its timer.
  bool needs_checkpoint = false;
  bool has_key_records = false;  ///< For take_key_records().
  bool is_ordered = false;       ///< Some chunk has had a priority.
  bool is_best_first = false;    ///< The priorities are bounds.
  /// Each permit is with a thread that is not blocked, and a chunk waits for one.
  bool is_saturated = false;
  std::uint32_t core_count = UINT32_MAX;  ///< The CPUs on which the workers may run.

  /// Differs from `needs_work` only if the workers outnumber the cores.
  [[nodiscard]] bool needs_work_for_core() const { return needs_work && running_worker_count < core_count; }
  [[nodiscard]] bool is_idle() const { return busy_worker_count == 0 && available_chunk_count == 0; }
};

/// Limits a thief's share of the available chunks.
struct ChunkQuota {
  std::uint32_t thief_worker_count = 1;
  std::uint32_t waiting_worker_count = 1;  ///< Of all waiting thieves, this one included.
  /// No further chunk is added once another of the mean size would end farther from this many bytes.
  std::uint64_t target_size = UINT64_MAX;
};

/// Called on the network thread only. No function waits for a task. The implementation must cause a call of
/// Node::poll soon after `needs_work`, `needs_work_for_core()` or `is_idle()` changes, after `has_published`
/// becomes true, and after a chunk becomes available while request_chunks() is in force.
class Workers {
 public:
  virtual ~Workers() = default;

  /// Discards all chunks and uncollected progress. Tasks that are still running never publish. New chunks get
  /// ids with `chunk_origin`. Precedes every other call, and cancels stop() and request_chunks().
  virtual void reset(std::uint64_t chunk_origin) = 0;

  /// Sets the phase of the chunks that follow. Called after reset(), or while the workers are idle.
  virtual void begin_phase(const Phase& phase) = 0;

  /// Hides all entries of the node's caches from the chunks that workers take from now on.
  virtual void clear_caches() {}

  /// Makes chunks available that the shard already contains.
  virtual void add_chunks(std::vector<Chunk> chunks) = 0;

  /// Asks every busy worker to publish after its current task.
  virtual void request_publication() = 0;

  /// States that remote thieves with `thief_worker_count` workers in all are waiting, so busy workers should
  /// split their bags. Stays in force until the next call; 0 cancels it.
  virtual void request_chunks(std::uint32_t thief_worker_count) = 0;

  /// Returns the estimated encoded size of all pending and running tasks. It is the measure of a node's load.
  [[nodiscard]] virtual std::uint64_t get_pending_size() const = 0;

  /// Requests one call of Node::poll soon after get_pending_size() falls below `size`. 0 cancels the request.
  virtual void set_low_watermark(std::uint64_t /*size*/) {}

  /// Withdraws a thief's share of the available chunks: at least one, unless the local workers need all of
  /// them. For collect_progress() a withdrawn chunk still exists: it appears in `added_chunks` if it is new,
  /// and never in `removed_chunks`. The caller collects the progress next, before any add_chunks().
  virtual std::vector<Chunk> withdraw_chunks(const ChunkQuota& quota) = 0;

  /// Like withdraw_chunks(), but withdraws every second available chunk whose priority is below `priority`.
  virtual std::vector<Chunk> withdraw_earlier_chunks(std::uint64_t priority) = 0;

  /// Returns the highest priority value of a chunk that a worker holds, or 0 if none has a priority. In a
  /// best-first search it is at most that of the earliest available chunk.
  [[nodiscard]] virtual std::uint64_t get_latest_priority() const = 0;

  virtual Progress collect_progress() = 0;

  /// Returns the further result deltas of the last collect_progress(), which another thread may still be
  /// encoding, or an empty function. The function is not called again after it has returned them.
  virtual PendingValue<std::vector<Bytes>> take_pending_deltas() { return {}; }

  /// Returns the key records that were published since the last call. After collect_progress(), the calls so
  /// far have returned the records of all its tasks. A poll follows when `has_key_records` becomes true.
  virtual RecordBlocks take_key_records() { return {}; }

  /// Asks every worker to publish after its current task and to start no other.
  virtual void stop() = 0;

  /// Cancels stop(), and keeps all chunks, progress and running tasks.
  virtual void restart() {}

  /// Tells running tasks when they must have returned. It holds until the next call.
  virtual void set_leave_deadline(Time /*deadline*/) {}

  /// After stop(): whether a task is still running whose result would count.
  [[nodiscard]] virtual bool has_task_to_finish() const { return get_load().busy_worker_count > 0; }

  /// Whether a later collect_progress() will return tasks that the previous one has held back.
  [[nodiscard]] virtual bool has_held_progress() const { return false; }

  /// Checks whether the tasks so far may have read a changed input file. Yields the cause, or an empty
  /// string.
  virtual PendingValue<std::string> start_input_check() { return make_ready_value(std::string()); }

  /// Combines the results in `chunks`, which have the kind `bag_and_result`. Only the user's `decode` can
  /// find them. The `output` is an encoded partial result. Workers that never get such a chunk need not
  /// implement it.
  virtual PendingValue<PhaseOutcome> start_result_extraction(const Phase& /*phase*/,
                                                             const std::vector<SharedBytes>& /*chunks*/) {
    return {};
  }

  /// R97: whether an interrupt has voided some of the workers' progress, so that only reset() lets them go
  /// on.
  [[nodiscard]] virtual bool needs_rollback() const { return false; }

  /// Returns the time for which the oldest running task has run, or 0 if none runs.
  [[nodiscard]] virtual Duration get_oldest_task_age() const { return {}; }

  /// While paused, workers start no task, but still publish and share. reset() ends a pause.
  virtual void set_pause_cause(PauseCause /*cause*/) {}

  /// If the result is idle, the next collect_progress() removes every chunk that the workers were given.
  [[nodiscard]] virtual WorkerLoad get_load() const = 0;
};

}  // namespace lifeline::detail
