#include "tasks/task_machine.hpp"

#include <utility>

#include "lifeline/detail/codec.hpp"
#include "replication/primary.hpp"
#include "tasks/task_capture.hpp"
#include "wire/hash.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

std::uint64_t hash_chunks(const std::vector<Chunk>& chunks) {
  std::uint64_t sum = 0;
  for (const Chunk& chunk : chunks) {
    sum += hash_pair(chunk.id.sequence, chunk.id.origin);
  }
  return sum;
}

std::uint64_t hash_last_fragment(const ResultFragment& fragment) {
  return hash_pair(fragment.index, fragment.bytes.size());
}

template <typename... Handlers>
struct Overloads : Handlers... {
  using Handlers::operator()...;
};

}  // namespace

void TaskMachine::apply_command(const SplicedBytes& command, ChannelWriter& channels) {
  auto checkpoint = decode<Checkpoint>(command);
  result_.advance_phase(checkpoint.phase_index);
  if (checkpoint.staging) {
    apply_staging(std::move(*checkpoint.staging));
  }
  if (checkpoint.adds_root_chunk) {
    summary_.started_phase_count = checkpoint.phase_index + 1;
    receive_chunks(ShardId::none, {Chunk{.id = {.origin = 0, .sequence = checkpoint.phase_index}}});
  }
  if (checkpoint.has_spawned_keys || !checkpoint.flush.payloads.empty()) {
    // R44, R84: this is a completed transfer, which a wave must notice even if it has already visited the
    // partitions or the homes.
    summary_.totals.counters.merge({.sent_count = 1, .received_count = 1});
  }
  Progress& progress = checkpoint.progress;
  for (const ChunkId id : progress.removed_chunks) {
    remove_chunk(id);
  }
  for (Chunk& chunk : progress.added_chunks) {
    add_chunk(std::move(chunk));
  }
  for (const Bytes& delta : progress.result_deltas) {
    result_.merge_delta(delta);
  }
  summary_.totals.statistics.merge(progress.statistics);
  if (progress.finishes_round) {
    finished_round_.phase_count = checkpoint.phase_index + 1;
  }
  solutions_.add_blocks(std::move(progress.solutions));
  solutions_.apply_command(checkpoint.solution_command, channels);
  for (Bytes& batch : progress.deferred_updates) {
    deferred_updates_.add_batch(SharedBytes(std::move(batch)));
  }
  deferred_updates_.apply_flush(std::move(checkpoint.flush), channels);
  for (const Transfer& transfer : checkpoint.transfers) {
    send_transfer(transfer, channels);
  }
  if (checkpoint.result_transfer) {
    send_result_fragment(*checkpoint.result_transfer, channels);
  }
  if (checkpoint.value_command) {
    values_.apply_command(*checkpoint.value_command);
  }
}

void TaskMachine::apply_staging(Staging staging) {
  if (staging.preceding_part_count == 0) {
    staged_parts_.clear();  // An earlier primary staged them.
  }
  check_invariant(staged_parts_.size() == staging.preceding_part_count,
                  "a checkpoint follows all of its parts");
  if (staging.part) {
    staged_parts_.push_back(std::move(*staging.part));
    return;
  }
  std::vector<SharedBytes> fragments;
  for (ProgressPart& part : std::exchange(staged_parts_, {})) {
    for (Chunk& chunk : part.chunks) {
      add_chunk(std::move(chunk));
    }
    deferred_updates_.add_batch(std::move(part.deferred_batch));
    if (!part.delta_fragment.empty()) {
      fragments.push_back(std::move(part.delta_fragment));
    }
    if (part.ends_delta) {
      result_.merge_fragments(std::exchange(fragments, {}));
    }
  }
}

void TaskMachine::send_transfer(const Transfer& transfer, ChannelWriter& channels) {
  std::vector<Chunk> chunks;
  chunks.reserve(transfer.chunks.size());
  for (const ChunkId id : transfer.chunks) {
    chunks.push_back(remove_chunk(id));
  }
  record_sent_chunks(chunks);
  send_chunks(transfer.target, std::move(chunks), summary_.totals.counters, channels);
}

void TaskMachine::record_sent_chunks(const std::vector<Chunk>& chunks) {
  for (const Chunk& chunk : chunks) {
    sent_bound_ = std::min(sent_bound_, std::optional(read_chunk_bound(chunk.bytes.get_view())));
  }
}

void TaskMachine::record_sent_payload(const TaskPayload& payload) {
  if (const auto* chunks = std::get_if<std::vector<Chunk>>(&payload)) {
    record_sent_chunks(*chunks);
  } else if (std::holds_alternative<ResultFragment>(payload)) {
    sent_bound_.reset();
  }
}

void send_chunks(ShardId target, std::vector<Chunk> chunks, TransferCounters& counters,
                 ChannelWriter& channels) {
  counters.sent_hash += hash_chunks(chunks);
  while (!chunks.empty()) {
    ++counters.sent_count;
    channels.send_payload(target, encode_spliced(TaskPayload(take_piece(chunks))));
  }
}

void send_spliced_chunk(ShardId target, ChunkId id, SplicedBytes bytes, TransferCounters& counters,
                        ChannelWriter& channels) {
  struct SplicedChunk {  // It has the encoding of a Chunk.
    ChunkId id;
    SplicedBytes bytes;
    std::uint64_t priority = 0;
  };
  static_assert(std::is_same_v<std::variant_alternative_t<0, TaskPayload>, std::vector<Chunk>>);
  counters.merge({.sent_count = 1, .sent_hash = hash_chunks({{.id = id}})});
  channels.send_payload(target, encode_spliced(std::variant<std::vector<SplicedChunk>>(
                                    std::vector<SplicedChunk>{{.id = id, .bytes = std::move(bytes)}})));
}

void TaskMachine::send_result_fragment(const ResultTransfer& transfer, ChannelWriter& channels) {
  check_invariant(transfer.fragment.phase_index == result_.get_phase_index(),
                  "a shard sends only the result that it holds");
  record_sent_payload(transfer.fragment);
  channels.send_payload(transfer.target, SharedBytes(encode(TaskPayload(transfer.fragment))));
  if (transfer.fragment.is_last) {
    summary_.totals.counters.merge({.sent_count = 1, .sent_hash = hash_last_fragment(transfer.fragment)});
    result_.clear_value();
  }
}

void TaskMachine::apply_delivery(ShardId source, BytesView payload, ChannelWriter& /*channels*/) {
  TransferCounters& counters = summary_.totals.counters;
  std::visit(
      Overloads{[&](std::vector<Chunk> chunks) {
                  counters.merge({.received_count = 1, .received_hash = hash_chunks(chunks)});
                  receive_chunks(source, std::move(chunks));
                },
                [&](ResultFragment fragment) {
                  if (fragment.is_last) {
                    counters.merge({.received_count = 1, .received_hash = hash_last_fragment(fragment)});
                  }
                  result_.receive_fragment(source, std::move(fragment));
                },
                [&](SolutionLines block) { solutions_.add_blocks({std::move(block.lines)}); },
                [&](const SolutionRequest& request) { solutions_.receive_request(source, request); },
                [&](const SolutionGrant& grant) { solutions_.receive_grant(grant); }},
      decode<TaskPayload>(payload));
}

void TaskMachine::receive_chunks(ShardId source, std::vector<Chunk> chunks) {
  for (const Chunk& chunk : chunks) {
    add_chunk(chunk);
  }
  if (arrivals_) {
    arrivals_->push_back({.source = source, .chunks = std::move(chunks)});
  }
}

void TaskMachine::add_chunk(Chunk chunk) {
  const ChunkId id = chunk.id;
  chunk_bytes_ += chunk.bytes.size();
  check_invariant(chunks_.emplace(id, std::move(chunk)).second, "a shard holds a chunk at most once");
}

Chunk TaskMachine::remove_chunk(ChunkId id) {
  auto entry = chunks_.extract(id);
  check_invariant(!entry.empty(), "a checkpoint removes only chunks that its shard holds");
  chunk_bytes_ -= entry.mapped().bytes.size();
  return std::move(entry.mapped());
}

std::unique_ptr<StateCapture> TaskMachine::capture_state() const {
  std::deque<TaskPiece> pieces{summary_};
  if (finished_round_.phase_count > 0) {
    pieces.emplace_back(finished_round_);
  }
  for (const SharedBytes& batch : deferred_updates_.get_batches()) {
    pieces.emplace_back(DeferredBatch{batch});
  }
  std::ranges::move(result_.list_fragments(), std::back_inserter(pieces));
  std::ranges::copy(staged_parts_, std::back_inserter(pieces));
  const auto all_chunks = std::views::values(chunks_);
  for (std::vector<Chunk> chunks(all_chunks.begin(), all_chunks.end()); !chunks.empty();) {
    pieces.emplace_back(take_piece(chunks));
  }
  std::ranges::move(solutions_.list_pieces(), std::back_inserter(pieces));
  return std::make_unique<TaskCapture>(result_, std::move(pieces), values_.make_reader());
}

void TaskMachine::restore_piece(BytesView piece) {
  std::visit(
      Overloads{[this](const TaskSummary& summary) { summary_ = summary; },
                [this](FinishedRound round) { finished_round_ = round; },
                [this](ReceivedFragment received) {
                  result_.receive_fragment(received.source, std::move(received.fragment));
                },
                [this](const DeferredBatch& batch) { deferred_updates_.add_batch(batch.bytes); },
                [this](ProgressPart part) { staged_parts_.push_back(std::move(part)); },
                [this](std::vector<Chunk> chunks) { receive_chunks(ShardId::none, std::move(chunks)); },
                [this](SolutionLog::Piece solutions) { solutions_.restore_piece(std::move(solutions)); },
                [this](const ValuePart& part) { values_.add_part(part); }},
      decode<TaskPiece>(piece));
}

void TaskMachine::set_arrival_recording(bool is_enabled) {
  arrivals_ = is_enabled ? std::optional(std::vector<Arrival>()) : std::nullopt;
}

std::vector<Arrival> TaskMachine::take_arrivals() {
  return arrivals_ ? std::exchange(*arrivals_, {}) : std::vector<Arrival>();
}

TaskMachine& get_task_machine(const Primary& primary) {
  return static_cast<TaskMachine&>(primary.get_replica().get_machine());
}

}  // namespace lifeline::detail
