#include "tasks/task_machine.hpp"

#include <utility>

#include "lifeline/detail/codec.hpp"
#include "replication/primary.hpp"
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

/// The start of a capture's first piece, whose rest holds the deferred updates.
struct CaptureHeader {
  TaskMachine::Summary summary;
  std::uint64_t staged_part_count = 0;
  std::uint64_t result_size = 0;
  BytesView result_prefix;
};

/// After the first piece come the rest of the result, the staged parts, the chunks and the solutions.
class TaskCapture final : public CopyableCapture<TaskCapture> {
 public:
  struct State {
    TaskMachine::Summary summary;
    PendingValue<SharedBytes> result;
    Bytes deferred_updates;
    std::deque<ProgressPart> staged_parts;
    std::vector<Chunk> chunks;
    NestedCapture solutions;
  };

  explicit TaskCapture(State state) : state_(std::move(state)) {}

  [[nodiscard]] bool is_ready() const override { return state_.result().has_value(); }

  std::optional<Bytes> read_piece() override {
    if (!std::exchange(has_read_header_, true)) {
      const std::optional<SharedBytes> result = state_.result();
      check_invariant(result.has_value(), "a capture is read only once it is ready");
      result_ = result.value_or(SharedBytes());
      return encode(CaptureHeader{.summary = state_.summary,
                                  .staged_part_count = state_.staged_parts.size(),
                                  .result_size = result_.size(),
                                  .result_prefix = take_result_fragment()}) +
             state_.deferred_updates;
    }
    if (result_offset_ < result_.size()) {
      return Bytes(take_result_fragment());
    }
    if (!state_.staged_parts.empty()) {
      Bytes piece = encode(state_.staged_parts.front());
      state_.staged_parts.pop_front();
      return piece;
    }
    return state_.chunks.empty() ? state_.solutions->read_piece() : encode(take_piece(state_.chunks));
  }

 private:
  BytesView take_result_fragment() {
    const BytesView fragment = result_.get_view().substr(result_offset_, piece_bytes);
    result_offset_ += fragment.size();
    return fragment;
  }

  State state_;
  bool has_read_header_ = false;
  SharedBytes result_;
  std::size_t result_offset_ = 0;
};

}  // namespace

void TaskMachine::apply_command(BytesView command, ChannelWriter& channels) {
  auto checkpoint = decode<Checkpoint>(command);
  if (checkpoint.phase_index > summary_.result_phase_index) {
    summary_.result_phase_index = checkpoint.phase_index;
    result_ = application_.make_accumulator();
    encoded_result_ = {};
  }
  if (checkpoint.staging) {
    apply_staging(std::move(*checkpoint.staging));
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
    encoded_result_ = {};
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
    if (!part.delta_fragment.empty()) {
      fragments.push_back(std::move(part.delta_fragment));
    }
    if (part.ends_delta) {
      result_->merge_fragments(std::exchange(fragments, {}));
      encoded_result_ = {};
    }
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
      TaskCapture::State{.summary = summary_,
                         .result = result_->start_encoding(),
                         .deferred_updates = deferred_updates_.encode_batch(),
                         .staged_parts = {staged_parts_.begin(), staged_parts_.end()},
                         .chunks = {chunks.begin(), chunks.end()},
                         .solutions = solutions_.capture_state()});
}

void TaskMachine::restore_piece(BytesView piece) {
  if (!std::exchange(restoration_.has_header, true)) {
    Decoder decoder(piece);
    const auto header = decoder.read<CaptureHeader>();
    summary_ = header.summary;
    restoration_.missing_part_count = header.staged_part_count;
    restoration_.missing_result_size = header.result_size;
    restore_result_fragment(header.result_prefix);
    deferred_updates_.add_batch(decoder.get_remainder());
  } else if (restoration_.missing_result_size > 0) {
    restore_result_fragment(piece);
  } else if (restoration_.missing_part_count > 0) {
    --restoration_.missing_part_count;
    staged_parts_.push_back(decode<ProgressPart>(piece));
  } else if (SolutionLog::is_own_encoding(piece)) {
    solutions_.restore_piece(piece);
  } else {
    receive_chunks(ShardId::none, decode<std::vector<Chunk>>(piece));
  }
}

void TaskMachine::restore_result_fragment(BytesView fragment) {
  if (fragment.size() > restoration_.missing_result_size) {
    throw DecodeError("a task shard's result is larger than its header states");
  }
  restoration_.result_fragments.emplace_back(Bytes(fragment));
  restoration_.missing_result_size -= fragment.size();
  if (restoration_.missing_result_size == 0) {
    result_->merge_fragments(std::exchange(restoration_.result_fragments, {}));
  }
}

std::optional<SharedBytes> TaskMachine::poll_encoded_result(std::uint64_t phase_index) {
  if (phase_index != summary_.result_phase_index) {
    return SharedBytes();
  }
  if (!encoded_result_) {
    encoded_result_ = result_->start_encoding();
  }
  return encoded_result_();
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

TaskMachine& get_task_machine(const Primary& primary) {
  return static_cast<TaskMachine&>(primary.get_replica().get_machine());
}

}  // namespace lifeline::detail
