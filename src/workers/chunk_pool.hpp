#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "tasks/workers.hpp"

namespace lifeline::detail {

/// A transfer stops growing at this size, so that it delays no heartbeat.
inline constexpr std::size_t max_withdrawal_size = std::size_t{1} << 20U;

/// The combination of a worker's uncollected result deltas and the delta of the publication that carries it.
struct CombinedResult {
  Bytes bytes;
  std::uint64_t collection_count = 0;  ///< It is valid only while the chunk pool has this collection count.
};

/// One atomic step of a worker. The chunk pool assigns the ids of the chunks.
struct Publication {
  std::optional<Chunk> held_chunk;     ///< The worker's bag now. Absent if the bag is empty.
  std::vector<Chunk> released_chunks;  ///< They become available. The last one should run first.
  Bytes result_delta;
  std::optional<CombinedResult> combined_result;
  std::size_t detached_entry_count = 0;  ///< Result entries that the worker inserts into a ResultBuffer next.
  Bytes deferred_updates;
  Bytes solutions;
  RecordBlocks key_records;
  WorkStatistics statistics;
  bool finishes_round = false;  ///< A task has called `finish`.
};

/// The bookkeeping behind Workers: which chunks exist, who holds them, and what changed since the last
/// collection. It has no threads and no clock, so the simulator runs it too.
///
/// Chunks with a nonzero priority are taken first, lowest value first. Of the others, a worker takes the one
/// that it released last, which continues its depth-first order; anyone else takes the oldest, which is
/// normally the largest.
///
/// The exception is a backlog: a large number of received chunks, such as those of a departed node's threads.
/// Its newest chunk is taken first, which continues a depth-first path of those threads. The oldest would
/// start another path, and the pending chunks would grow with every departure (journal/memory.md).
class ChunkPool {
 public:
  explicit ChunkPool(std::uint32_t worker_count);

  /// Appends a worker that holds no chunk.
  void add_worker() { workers_.emplace_back(); }
  [[nodiscard]] std::uint32_t get_worker_count() const { return static_cast<std::uint32_t>(workers_.size()); }

  /// Discards all chunks and uncollected progress.
  void reset(std::uint64_t chunk_origin);

  void begin_phase() { has_finished_round_ = false; }

  /// Whether a publication of this phase has finished the round.
  [[nodiscard]] bool has_finished_round() const { return has_finished_round_; }
  [[nodiscard]] bool has_uncollected_finish() const { return progress_.finishes_round; }

  void add_chunks(std::vector<Chunk> chunks);

  /// Makes `worker_index`, which holds no chunk, the holder of an available one. Requires that there is one.
  /// The reference is valid until that worker's next publication, or add_worker().
  const Chunk& take_chunk(std::uint32_t worker_index);

  /// Undoes take_chunk(). Requires that no chunk was added to the held one.
  void release_held_chunk(std::uint32_t worker_index);

  /// Adds available chunks without a priority to the one that `worker_index` holds: up to about 1 MiB of the
  /// received ones and of those that it released. Returns them, the one that would run last first.
  std::vector<SharedBytes> take_chunks_to_merge(std::uint32_t worker_index);

  /// Adds the earliest available chunk with a priority to the one that `worker_index` holds.
  std::optional<SharedBytes> take_earliest_chunk(std::uint32_t worker_index);

  /// Replaces the chunk that `worker_index` holds.
  void publish(std::uint32_t worker_index, Publication publication);

  /// See Workers::withdraw_chunks. Idle workers should have taken their chunks before. Of the chunks that
  /// this chunk pool has created, those with a sequence number above `max_sequence` stay.
  std::vector<Chunk> withdraw_chunks(const ChunkQuota& quota, std::uint64_t max_sequence = UINT64_MAX);

  /// See Workers::withdraw_earlier_chunks. No further chunk is added once they have `max_size` bytes.
  std::vector<Chunk> withdraw_earlier_chunks(std::uint64_t priority, std::uint64_t max_sequence = UINT64_MAX,
                                             std::size_t max_size = max_withdrawal_size);

  /// See Workers::get_latest_priority.
  [[nodiscard]] std::uint64_t get_latest_priority() const;
  /// Of the available chunks. UINT64_MAX if none has a priority.
  [[nodiscard]] std::uint64_t get_earliest_priority() const {
    return prioritized_chunks_.empty() ? UINT64_MAX : prioritized_chunks_.begin()->first;
  }
  [[nodiscard]] bool is_ordered() const { return is_ordered_; }

  Progress collect_progress();

  [[nodiscard]] std::uint32_t get_available_count() const { return available_count_; }
  [[nodiscard]] std::uint64_t get_available_size() const { return available_size_; }
  [[nodiscard]] std::uint32_t get_held_count() const { return held_count_; }

  [[nodiscard]] std::size_t get_solution_size() const { return solution_size_; }

  RecordBlocks take_key_records();
  [[nodiscard]] std::size_t get_key_record_size() const { return key_record_size_; }

  /// The number of calls of collect_progress() and reset().
  [[nodiscard]] std::uint64_t get_collection_count() const { return collection_count_; }

 private:
  struct WorkerRecord {
    std::optional<Chunk> held_chunk;
    std::vector<ChunkId> merged_ids;  ///< The next publication replaces them too.
    std::deque<Chunk> released_chunks;
    std::vector<Bytes> result_deltas;
  };

  void record_new_chunk(Chunk& chunk);
  void make_available(Chunk chunk, std::deque<Chunk>& queue);
  /// Accounts for `chunk`, which the caller has removed from a queue of available chunks, and returns it.
  Chunk count_removal(Chunk chunk);
  [[nodiscard]] bool may_withdraw(const Chunk& chunk, std::uint64_t max_sequence) const {
    return chunk.id.origin != next_id_.origin || chunk.id.sequence <= max_sequence;
  }
  std::optional<Chunk> remove_for_thief(std::uint64_t max_sequence);

  std::vector<WorkerRecord> workers_;
  std::deque<Chunk> received_chunks_;  ///< Empty while there is a backlog.
  std::deque<Chunk> backlog_;          ///< A max-heap by the sequence of the id.
  std::multimap<std::uint64_t, Chunk> prioritized_chunks_;
  bool is_ordered_ = false;  ///< Whether `prioritized_chunks_` has ever held a chunk.
  std::size_t next_victim_index_ = 0;
  std::uint32_t available_count_ = 0;
  std::uint64_t available_size_ = 0;  ///< The bytes of the available chunks.
  std::uint32_t held_count_ = 0;

  ChunkId next_id_;
  std::map<ChunkId, Chunk> new_chunks_;  ///< Created since the last collection, and not yet consumed.
  Progress progress_;
  std::size_t solution_size_ = 0;  ///< In `progress_`.
  RecordBlocks key_records_;
  std::size_t key_record_size_ = 0;
  std::uint64_t collection_count_ = 0;
  bool has_finished_round_ = false;
};

}  // namespace lifeline::detail
