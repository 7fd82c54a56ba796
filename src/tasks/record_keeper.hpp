#pragma once

#include <deque>
#include <vector>

#include "replication/primary.hpp"
#include "tasks/spawn_tracker.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail {

/// Whether `chunk` holds a RecordBlock instead of a bag. No worker gets such a chunk.
inline bool is_record_chunk(const Chunk& chunk) {
  return chunk.id.sequence == UINT64_MAX;
}

/// R42: keeps key records in the active task shard while their partitions do not acknowledge them, so that
/// one silent node does not stop the checkpoints and steals of all others. The records are chunks, which
/// keep the shard from being idle and move to another shard if it loses its owner.
class RecordKeeper {
 public:
  RecordKeeper(MemberContext& context, SpawnTracker& spawns) : context_(context), spawns_(spawns) {}

  /// Returns whether all records up to `ticket`, which dates from `collection_time`, are acknowledged or in
  /// the log of `primary`. It appends them if they are few and their acknowledgement is late.
  bool secure_records(Primary& primary, SpawnTracker::Ticket ticket, Time collection_time);

  /// Removes the record chunks from `chunks`, which the active shard contains, and sends their records.
  void adopt_record_chunks(std::vector<Chunk>& chunks);

  /// Removes the chunks whose records are acknowledged from the shard of `primary`.
  void remove_acknowledged_chunks(Primary& primary);

  /// For the end of the shard's activity on this node.
  void clear();

  [[nodiscard]] std::size_t get_chunk_count() const { return chunks_.size(); }

 private:
  struct KeptChunk {
    ChunkId id;
    SpawnTracker::Ticket ticket = 0;
    std::size_t byte_count = 0;
  };

  MemberContext& context_;
  SpawnTracker& spawns_;
  std::deque<KeptChunk> chunks_;
  std::size_t byte_count_ = 0;               ///< Of `chunks_`.
  SpawnTracker::Ticket secured_ticket_ = 0;  ///< The records up to it are acknowledged, or in `chunks_`.
};

}  // namespace lifeline::detail
