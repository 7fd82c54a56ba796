#include "tasks/task_machine.hpp"

#include <utility>

#include "lifeline/detail/codec.hpp"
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

/// Removes chunks from the back of `chunks` until they fill one piece, and returns them.
std::vector<Chunk> take_piece(std::vector<Chunk>& chunks) {
  auto first = chunks.end();
  for (std::size_t byte_count = 0; first != chunks.begin() && byte_count < piece_bytes;) {
    byte_count += sizeof(Chunk) + (--first)->bytes.size();
  }
  std::vector<Chunk> piece(std::make_move_iterator(first), std::make_move_iterator(chunks.end()));
  chunks.erase(first, chunks.end());
  return piece;
}

/// The first piece holds the summary, the result and the deferred updates, and the others hold chunks and
/// then solutions.
class TaskCapture final : public StateCapture {
 public:
  TaskCapture(Bytes first_piece, std::vector<Chunk> chunks, std::unique_ptr<StateCapture> solutions)
      : first_piece_(std::move(first_piece)), chunks_(std::move(chunks)), solutions_(std::move(solutions)) {}

  std::optional<Bytes> read_piece() override {
    if (first_piece_) {
      return std::exchange(first_piece_, std::nullopt);
    }
    return chunks_.empty() ? solutions_->read_piece() : encode(take_piece(chunks_));
  }

 private:
  std::optional<Bytes> first_piece_;
  std::vector<Chunk> chunks_;
  std::unique_ptr<StateCapture> solutions_;
};

}  // namespace

void TransferCounters::merge(const TransferCounters& other) {
  sent_count += other.sent_count;
  received_count += other.received_count;
  sent_hash += other.sent_hash;
  received_hash += other.received_hash;
}

void TaskMachine::apply_command(BytesView command, ChannelWriter& channels) {
  auto checkpoint = decode<Checkpoint>(command);
  if (checkpoint.phase_index > summary_.result_phase_index) {
    summary_.result_phase_index = checkpoint.phase_index;
    result_ = application_.make_accumulator();
  }
  if (checkpoint.adds_root_chunk) {
    summary_.started_phase_count = checkpoint.phase_index + 1;
    receive_chunks(ShardId::none, {Chunk{.id = {.origin = 0, .sequence = checkpoint.phase_index}}});
  }
  Progress& progress = checkpoint.progress;
  for (const ChunkId id : progress.removed_chunks) {
    remove_chunk(id);
  }
  for (Chunk& chunk : progress.added_chunks) {
    add_chunk(std::move(chunk));
  }
  for (const Bytes& delta : progress.result_deltas) {
    result_->merge(delta);
  }
  summary_.statistics.merge(progress.statistics);
  solutions_.add_blocks(std::move(progress.solutions));
  solutions_.apply_command(checkpoint.solution_command, channels);
  for (const Bytes& batch : progress.deferred_updates) {
    deferred_updates_.add_batch(batch);
  }
  deferred_updates_.apply_flush(checkpoint.flush, channels);
  for (const Transfer& transfer : checkpoint.transfers) {
    send_transfer(transfer, channels);
  }
}

void TaskMachine::send_transfer(const Transfer& transfer, ChannelWriter& channels) {
  std::vector<Chunk> chunks;
  chunks.reserve(transfer.chunks.size());
  for (const ChunkId id : transfer.chunks) {
    chunks.push_back(remove_chunk(id));
  }
  summary_.counters.sent_hash += hash_chunks(chunks);
  while (!chunks.empty()) {
    ++summary_.counters.sent_count;
    channels.send_payload(transfer.target, SharedBytes(encode(take_piece(chunks))));
  }
}

void TaskMachine::apply_delivery(ShardId source, BytesView payload, ChannelWriter& /*channels*/) {
  if (SolutionLog::is_own_encoding(payload)) {
    return solutions_.apply_delivery(source, payload);
  }
  auto chunks = decode<std::vector<Chunk>>(payload);
  ++summary_.counters.received_count;
  summary_.counters.received_hash += hash_chunks(chunks);
  receive_chunks(source, std::move(chunks));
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
  check_invariant(chunks_.emplace(id, std::move(chunk)).second, "a shard holds a chunk at most once");
}

Chunk TaskMachine::remove_chunk(ChunkId id) {
  auto entry = chunks_.extract(id);
  check_invariant(!entry.empty(), "a checkpoint removes only chunks that its shard holds");
  return std::move(entry.mapped());
}

std::unique_ptr<StateCapture> TaskMachine::capture_state() const {
  const auto chunks = std::views::values(chunks_);
  return std::make_unique<TaskCapture>(
      encode(summary_, result_->encode_result()) + deferred_updates_.encode_batch(),
      std::vector<Chunk>(chunks.begin(), chunks.end()), solutions_.capture_state());
}

void TaskMachine::restore_piece(BytesView piece) {
  if (has_restored_summary_ && SolutionLog::is_own_encoding(piece)) {
    solutions_.restore_piece(piece);
  } else if (std::exchange(has_restored_summary_, true)) {
    receive_chunks(ShardId::none, decode<std::vector<Chunk>>(piece));
  } else {
    Decoder decoder(piece);
    decoder.read_into(summary_);
    result_->merge(decoder.read<BytesView>());
    deferred_updates_.add_batch(decoder.get_remainder());
  }
}

Bytes TaskMachine::encode_result(std::uint64_t phase_index) const {
  return phase_index == summary_.result_phase_index ? result_->encode_result() : Bytes();
}

void TaskMachine::set_arrival_recording(bool is_enabled) {
  arrivals_ = is_enabled ? std::optional(std::vector<Arrival>()) : std::nullopt;
}

std::vector<Arrival> TaskMachine::take_arrivals() {
  return arrivals_ ? std::exchange(*arrivals_, {}) : std::vector<Arrival>();
}

}  // namespace lifeline::detail
