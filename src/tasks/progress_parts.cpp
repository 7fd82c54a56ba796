#include "tasks/progress_parts.hpp"

#include "replication/shard_machine.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_unstaged_size = 4 * piece_bytes;

std::size_t count_bytes(const std::vector<Chunk>& chunks) {
  std::size_t size = 0;
  for (const Chunk& chunk : chunks) {
    size += sizeof(Chunk) + chunk.bytes.size();
  }
  return size;
}

}  // namespace

std::vector<Chunk> take_piece(std::vector<Chunk>& chunks) {
  auto first = chunks.end();
  for (std::size_t byte_count = 0; first != chunks.begin() && byte_count < piece_bytes;) {
    byte_count += sizeof(Chunk) + (--first)->bytes.size();
  }
  std::vector<Chunk> piece(std::make_move_iterator(first), std::make_move_iterator(chunks.end()));
  chunks.erase(first, chunks.end());
  return piece;
}

std::size_t count_stageable_bytes(const Progress& progress) {
  std::size_t size = count_bytes(progress.added_chunks);
  for (const Bytes& delta : progress.result_deltas) {
    size += delta.size();
  }
  for (const Bytes& batch : progress.deferred_updates) {
    size += batch.size();
  }
  return size;
}

ProgressSplitter::ProgressSplitter(const Progress& progress)
    : remaining_size_(count_stageable_bytes(progress)) {}

bool ProgressSplitter::has_next_part() const {
  return remaining_size_ > max_unstaged_size || delta_offset_ > 0;
}

ProgressPart ProgressSplitter::take_part(Progress& progress) {
  ProgressPart part;
  if (!progress.deferred_updates.empty()) {
    part.deferred_batch = SharedBytes(std::move(progress.deferred_updates.front()));
    progress.deferred_updates.erase(progress.deferred_updates.begin());
  } else if (progress.result_deltas.empty()) {
    part.chunks = take_piece(progress.added_chunks);
  } else {
    const Bytes& delta = progress.result_deltas.back();
    part.delta_fragment = SharedBytes(delta.substr(delta_offset_, piece_bytes));
    delta_offset_ += part.delta_fragment.size();
    part.ends_delta = delta_offset_ == delta.size();
    if (part.ends_delta) {
      progress.result_deltas.pop_back();
      delta_offset_ = 0;
    }
  }
  remaining_size_ -= count_bytes(part.chunks) + part.delta_fragment.size() + part.deferred_batch.size();
  return part;
}

}  // namespace lifeline::detail
