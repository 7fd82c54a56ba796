#include "workers/progress_queue.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace lifeline::detail {
namespace {

template <typename T>
void append_elements(std::vector<T>& target, std::vector<T> source) {
  if (target.empty()) {
    target = std::move(source);
  } else {
    std::ranges::move(source, std::back_inserter(target));
  }
}

}  // namespace

void ProgressQueue::add_progress(Progress progress, PendingDeltas pending_deltas, Time release_time) {
  // Every publication replaces a chunk. Without one, only time has passed.
  if (progress.removed_chunks.empty()) {
    released_.statistics.merge(progress.statistics);
  } else {
    held_.push_back({std::move(progress), std::move(pending_deltas), release_time});
  }
}

void ProgressQueue::release_next() {
  auto [progress, pending_deltas, release_time] = std::move(held_.front());
  held_.pop_front();
  std::vector<Chunk>& added_chunks = released_.added_chunks;
  if (!added_chunks.empty()) {  // A chunk that was created and consumed appears in neither list.
    std::vector<ChunkId> removed_ids = std::exchange(progress.removed_chunks, {});
    std::ranges::sort(removed_ids);
    std::ranges::copy_if(removed_ids, std::back_inserter(progress.removed_chunks), [&](ChunkId id) {
      return !std::ranges::binary_search(added_chunks, id, {}, &Chunk::id);
    });
    std::erase_if(added_chunks,
                  [&](const Chunk& chunk) { return std::ranges::binary_search(removed_ids, chunk.id); });
  }
  if (!progress.added_chunks.empty()) {
    released_sequence_ = progress.added_chunks.back().id.sequence;
  }
  append_elements(released_.removed_chunks, std::move(progress.removed_chunks));
  append_elements(added_chunks, std::move(progress.added_chunks));
  append_elements(released_.result_deltas, std::move(progress.result_deltas));
  append_elements(released_.deferred_updates, std::move(progress.deferred_updates));
  append_elements(released_.solutions, std::move(progress.solutions));
  released_.statistics.merge(progress.statistics);
  released_.finishes_round |= progress.finishes_round;
  if (pending_deltas) {
    released_deltas_.push_back(std::move(pending_deltas));
  }
}

Progress ProgressQueue::take_progress() {
  return std::exchange(released_, {});
}

ProgressQueue::PendingDeltas ProgressQueue::take_pending_deltas() {
  if (released_deltas_.empty()) {
    return {};
  }
  return [pending = std::exchange(released_deltas_, {}),
          deltas = std::vector<Bytes>()]() mutable -> std::optional<std::vector<Bytes>> {
    for (; !pending.empty(); pending.pop_back()) {
      std::optional<std::vector<Bytes>> encoded_deltas = pending.back()();
      if (!encoded_deltas) {
        return std::nullopt;
      }
      append_elements(deltas, std::move(*encoded_deltas));
    }
    return std::move(deltas);
  };
}

}  // namespace lifeline::detail
