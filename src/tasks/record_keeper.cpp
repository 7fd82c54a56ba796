#include "tasks/record_keeper.hpp"

#include "lifeline/detail/codec.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail {
namespace {

/// An acknowledgement takes two round trips, unless a node is silent or the partitions do not keep up.
constexpr Duration acknowledgement_timeout = std::chrono::milliseconds(50);

/// More records than this mean that the partitions limit the search. Replicating them would only add load.
constexpr std::size_t max_kept_bytes = std::size_t{1} << 20U;

}  // namespace

bool RecordKeeper::secure_records(Primary& primary, SpawnTracker::Ticket ticket, Time collection_time) {
  if (ticket <= secured_ticket_ || spawns_.is_acknowledged(ticket)) {
    return true;
  }
  if (chunks_.empty() && !context_.is_due(collection_time + acknowledgement_timeout)) {
    return false;
  }
  const std::optional<RecordBlocks> blocks = spawns_.list_unacknowledged_records(
      secured_ticket_, ticket, max_kept_bytes - std::min(byte_count_, max_kept_bytes));
  if (!blocks) {
    return false;
  }
  context_.trace_branch("key_records_kept");
  Checkpoint checkpoint{.phase_index = context_.get_view().phase.index};
  for (const RecordBlock& block : *blocks) {
    const ChunkId id{.origin = context_.draw_number(), .sequence = UINT64_MAX};
    checkpoint.progress.added_chunks.push_back({.id = id, .bytes = SharedBytes(encode(block))});
    chunks_.push_back({.id = id, .ticket = ticket, .byte_count = block.bytes.size()});
    byte_count_ += block.bytes.size();
  }
  secured_ticket_ = ticket;
  primary.submit_command(encode(checkpoint), Urgency::deferred);
  return true;
}

void RecordKeeper::adopt_record_chunks(std::vector<Chunk>& chunks) {
  for (const Chunk& chunk : chunks) {
    if (is_record_chunk(chunk)) {
      context_.trace_branch("key_records_adopted");
      const SpawnTracker::Ticket ticket = spawns_.add_records(decode<RecordBlock>(chunk.bytes.get_view()));
      chunks_.push_back({.id = chunk.id, .ticket = ticket, .byte_count = chunk.bytes.size()});
      byte_count_ += chunk.bytes.size();
    }
  }
  std::erase_if(chunks, is_record_chunk);
}

void RecordKeeper::remove_acknowledged_chunks(Primary& primary) {
  if (chunks_.empty() || !spawns_.is_acknowledged(chunks_.front().ticket)) {
    return;
  }
  Checkpoint checkpoint{.phase_index = context_.get_view().phase.index, .has_spawned_keys = true};
  for (; !chunks_.empty() && spawns_.is_acknowledged(chunks_.front().ticket); chunks_.pop_front()) {
    checkpoint.progress.removed_chunks.push_back(chunks_.front().id);
    byte_count_ -= chunks_.front().byte_count;
  }
  primary.submit_command(encode(checkpoint), Urgency::immediate);
}

void RecordKeeper::clear() {
  chunks_.clear();
  byte_count_ = 0;
  secured_ticket_ = 0;
}

}  // namespace lifeline::detail
