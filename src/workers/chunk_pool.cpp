#include "workers/chunk_pool.hpp"

#include <algorithm>
#include <utility>

#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// This many received chunks become a backlog.
constexpr std::size_t min_backlog_chunk_count = 256;

/// The origin makes the order total, so that it is the same with every standard library.
std::pair<std::uint64_t, std::uint64_t> get_creation_order(const Chunk& chunk) {
  return {chunk.id.sequence, chunk.id.origin};
}

Chunk remove_back(std::deque<Chunk>& queue) {
  Chunk chunk = std::move(queue.back());
  queue.pop_back();
  return chunk;
}

Chunk remove_front(std::deque<Chunk>& queue) {
  Chunk chunk = std::move(queue.front());
  queue.pop_front();
  return chunk;
}

Chunk remove_newest(std::deque<Chunk>& heap) {
  std::ranges::pop_heap(heap, {}, get_creation_order);
  return remove_back(heap);
}

}  // namespace

ChunkPool::ChunkPool(std::uint32_t worker_count) : workers_(worker_count) {}

void ChunkPool::reset(std::uint64_t chunk_origin) {
  const std::uint64_t collection_count = collection_count_;
  const std::uint64_t sequence = next_id_.sequence;  // Ids stay unique even if an origin is repeated.
  *this = ChunkPool(get_worker_count());
  next_id_ = {.origin = chunk_origin, .sequence = sequence};
  collection_count_ = collection_count + 1;
}

void ChunkPool::add_chunks(std::vector<Chunk> chunks) {
  for (Chunk& chunk : chunks) {
    next_id_.sequence = std::max(next_id_.sequence, chunk.id.sequence);
    make_available(std::move(chunk), received_chunks_);
  }
  if (!backlog_.empty() || received_chunks_.size() >= min_backlog_chunk_count) {
    while (!received_chunks_.empty()) {
      backlog_.push_back(remove_front(received_chunks_));
      std::ranges::push_heap(backlog_, {}, get_creation_order);
    }
  }
}

const Chunk& ChunkPool::take_chunk(std::uint32_t worker_index) {
  WorkerRecord& worker = workers_[worker_index];
  check_invariant(!worker.held_chunk && available_count_ > 0, "an idle worker takes an available chunk");
  ++held_count_;
  if (!prioritized_chunks_.empty() || worker.released_chunks.empty()) {
    return worker.held_chunk.emplace(remove_for_thief(UINT64_MAX).value());
  }
  return worker.held_chunk.emplace(count_removal(remove_back(worker.released_chunks)));
}

void ChunkPool::release_held_chunk(std::uint32_t worker_index) {
  WorkerRecord& worker = workers_[worker_index];
  check_invariant(worker.held_chunk && worker.merged_ids.empty(), "a worker releases exactly one held chunk");
  --held_count_;
  make_available(std::exchange(worker.held_chunk, std::nullopt).value(), worker.released_chunks);
}

std::vector<SharedBytes> ChunkPool::take_chunks_to_merge(std::uint32_t worker_index) {
  WorkerRecord& worker = workers_[worker_index];
  std::vector<SharedBytes> chunks;
  std::size_t size = 0;
  const auto add_chunk = [&](Chunk removed_chunk) {
    Chunk chunk = count_removal(std::move(removed_chunk));
    size += chunk.bytes.size() + sizeof(Chunk);
    worker.merged_ids.push_back(chunk.id);
    chunks.push_back(std::move(chunk.bytes));
  };
  while (!backlog_.empty() && size < max_withdrawal_size) {
    add_chunk(remove_newest(backlog_));
  }
  std::ranges::reverse(chunks);
  for (std::deque<Chunk>* queue : {&received_chunks_, &worker.released_chunks}) {
    while (!queue->empty() && size < max_withdrawal_size) {
      add_chunk(remove_front(*queue));
    }
  }
  return chunks;
}

std::optional<SharedBytes> ChunkPool::take_earliest_chunk(std::uint32_t worker_index) {
  if (prioritized_chunks_.empty()) {
    return std::nullopt;
  }
  Chunk chunk = count_removal(std::move(prioritized_chunks_.extract(prioritized_chunks_.begin()).mapped()));
  workers_[worker_index].merged_ids.push_back(chunk.id);
  return std::move(chunk.bytes);
}

void ChunkPool::publish(std::uint32_t worker_index, Publication publication) {
  WorkerRecord& worker = workers_[worker_index];
  check_invariant(worker.held_chunk.has_value(), "a publishing worker holds a chunk");
  worker.merged_ids.push_back(worker.held_chunk->id);  // NOLINT(bugprone-unchecked-optional-access)
  for (const ChunkId consumed_id : worker.merged_ids) {
    if (new_chunks_.erase(consumed_id) == 0) {
      progress_.removed_chunks.push_back(consumed_id);
    }
  }
  worker.merged_ids.clear();
  worker.held_chunk = std::move(publication.held_chunk);
  if (worker.held_chunk) {
    record_new_chunk(*worker.held_chunk);
  } else {
    --held_count_;
  }
  for (Chunk& chunk : publication.released_chunks) {
    record_new_chunk(chunk);
    make_available(std::move(chunk), worker.released_chunks);
  }

  if (publication.combined_result && publication.combined_result->collection_count == collection_count_) {
    worker.result_deltas.clear();
    worker.result_deltas.push_back(std::move(publication.combined_result->bytes));
  } else if (!publication.result_delta.empty()) {
    worker.result_deltas.push_back(std::move(publication.result_delta));
  }
  if (!publication.deferred_updates.empty()) {
    progress_.deferred_updates.push_back(std::move(publication.deferred_updates));
  }
  if (!publication.solutions.empty()) {
    solution_size_ += publication.solutions.size();
    progress_.solutions.emplace_back(std::move(publication.solutions));
  }
  progress_.statistics.merge(publication.statistics);
  if (publication.finishes_round && !std::exchange(has_finished_round_, true)) {
    progress_.finishes_round = true;
  }
  // R243: these tasks commit only with or after the finish, so their children never have to run.
  if (has_finished_round_) {
    return;
  }
  for (RecordBlock& block : publication.key_records) {
    key_record_size_ += block.bytes.size();
    key_records_.push_back(std::move(block));
  }
}

RecordBlocks ChunkPool::take_key_records() {
  key_record_size_ = 0;
  return std::exchange(key_records_, {});
}

std::vector<Chunk> ChunkPool::withdraw_chunks(const ChunkQuota& quota, std::uint64_t max_sequence) {
  if (has_finished_round_) {
    return {};
  }
  // The busy workers have a bag each, so a held chunk counts as one share.
  const std::uint64_t thief_weight = std::max(quota.thief_worker_count, 1U);
  const std::uint64_t waiting_weight = std::max<std::uint64_t>(quota.waiting_worker_count, thief_weight);
  const std::uint64_t share_of_available =
      ((available_count_ * thief_weight) + waiting_weight - 1) / waiting_weight;
  const std::uint64_t share_of_all =
      (std::uint64_t{available_count_} + held_count_) * thief_weight / (waiting_weight + held_count_);
  const std::uint64_t chunk_count = std::min(share_of_available, std::max<std::uint64_t>(share_of_all, 1));

  std::vector<Chunk> chunks;
  for (std::size_t size = 0; chunks.size() < chunk_count && available_count_ > 0 &&
                             size + (chunks.size() * sizeof(Chunk)) < max_withdrawal_size;) {
    if (!chunks.empty() && size + (available_size_ / available_count_ / 2) > quota.target_size) {
      break;
    }
    std::optional<Chunk> chunk = remove_for_thief(max_sequence);
    if (!chunk) {
      break;
    }
    size += chunk->bytes.size();
    chunks.push_back(std::move(*chunk));
  }
  return chunks;
}

std::vector<Chunk> ChunkPool::withdraw_earlier_chunks(std::uint64_t priority, std::uint64_t max_sequence,
                                                      std::size_t max_size) {
  std::vector<Chunk> chunks;
  std::size_t size = 0;
  bool is_withdrawn = true;
  for (auto entry = prioritized_chunks_.begin(); !has_finished_round_ && entry != prioritized_chunks_.end() &&
                                                 entry->first < priority && size < max_size;
       is_withdrawn = !is_withdrawn) {
    if (is_withdrawn && may_withdraw(entry->second, max_sequence)) {
      size += entry->second.bytes.size() + sizeof(Chunk);
      chunks.push_back(count_removal(std::move(entry->second)));
      entry = prioritized_chunks_.erase(entry);
    } else {
      ++entry;
    }
  }
  return chunks;
}

std::uint64_t ChunkPool::get_latest_priority() const {
  std::uint64_t priority = 0;
  for (const WorkerRecord& worker : workers_) {
    priority = std::max(priority, worker.held_chunk ? worker.held_chunk->priority : 0);
  }
  return priority;
}

Progress ChunkPool::collect_progress() {
  Progress progress = std::exchange(progress_, {});
  solution_size_ = 0;
  for (auto& [id, chunk] : new_chunks_) {
    progress.added_chunks.push_back(std::move(chunk));
  }
  new_chunks_.clear();
  for (WorkerRecord& worker : workers_) {
    std::ranges::move(worker.result_deltas, std::back_inserter(progress.result_deltas));
    worker.result_deltas.clear();
  }
  ++collection_count_;
  return progress;
}

void ChunkPool::record_new_chunk(Chunk& chunk) {
  ++next_id_.sequence;
  chunk.id = next_id_;
  new_chunks_.emplace_hint(new_chunks_.end(), chunk.id, chunk);
}

void ChunkPool::make_available(Chunk chunk, std::deque<Chunk>& queue) {
  ++available_count_;
  available_size_ += chunk.bytes.size();
  if (const std::uint64_t priority = chunk.priority; priority != 0) {
    is_ordered_ = true;
    // Of equal priorities, the newest chunk runs first, as in a depth-first search.
    prioritized_chunks_.emplace_hint(prioritized_chunks_.lower_bound(priority), priority, std::move(chunk));
  } else {
    queue.push_back(std::move(chunk));
  }
}

Chunk ChunkPool::count_removal(Chunk chunk) {
  --available_count_;
  available_size_ -= chunk.bytes.size();
  return chunk;
}

std::optional<Chunk> ChunkPool::remove_for_thief(std::uint64_t max_sequence) {
  if (const auto entry = std::ranges::find_if(
          prioritized_chunks_, [&](const auto& other) { return may_withdraw(other.second, max_sequence); });
      entry != prioritized_chunks_.end()) {
    return count_removal(std::move(prioritized_chunks_.extract(entry).mapped()));
  }
  if (!backlog_.empty()) {
    return count_removal(remove_newest(backlog_));
  }
  if (!received_chunks_.empty()) {
    return count_removal(remove_front(received_chunks_));
  }
  for (std::size_t attempt = 0; attempt < workers_.size(); ++attempt) {
    next_victim_index_ = next_victim_index_ + 1 < workers_.size() ? next_victim_index_ + 1 : 0;
    if (std::deque<Chunk>& queue = workers_[next_victim_index_].released_chunks;
        !queue.empty() && may_withdraw(queue.front(), max_sequence)) {
      return count_removal(remove_front(queue));
    }
  }
  return std::nullopt;
}

}  // namespace lifeline::detail
