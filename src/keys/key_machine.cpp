#include "keys/key_machine.hpp"

#include <variant>

#include "lifeline/detail/block_writer.hpp"
#include "replication/primary.hpp"
#include "tasks/task_machine.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

struct StoredBlock {
  bool is_pending = false;
  RecordBlock block;
};

/// Snapshots store it, so a new alternative goes last.
using KeyPiece = std::variant<KeySummary, std::vector<StoredBlock>>;

class KeyCapture final : public CopyableCapture<KeyCapture> {
 public:
  KeyCapture(const KeySummary& summary, std::deque<StoredBlock> blocks)
      : summary_(summary), blocks_(std::move(blocks)) {}

  std::optional<Bytes> read_piece() override {
    if (const std::optional<KeySummary> summary = std::exchange(summary_, std::nullopt)) {
      return encode(KeyPiece(*summary));
    }
    std::vector<StoredBlock> blocks;
    for (std::size_t size = 0; size < piece_bytes && !blocks_.empty(); blocks_.pop_front()) {
      size += blocks.emplace_back(std::move(blocks_.front())).block.bytes.size();
    }
    return blocks.empty() ? std::nullopt : std::optional(encode(KeyPiece(std::move(blocks))));
  }

 private:
  std::optional<KeySummary> summary_;
  std::deque<StoredBlock> blocks_;
};

/// Adds the keys and costs of `block` to `queue`, each in its shortest format.
void push_without_tasks(RecordQueue& queue, RecordBlock block) {
  if (block.format == RecordFormat::words) {
    return queue.push_block(std::move(block));
  }
  BlockWriter words(RecordFormat::words);
  BlockWriter other_keys(RecordFormat::general);
  visit_records(block.format, block.bytes.get_view(), [&](const KeyRecord& record, BytesView /*encoding*/) {
    if (record.has_word_key()) {
      words.add_encoding(record.key);
    } else {
      other_keys.add_record({.key = record.key, .cost = record.cost});
    }
  });
  RecordBlocks blocks;
  words.move_blocks(blocks);
  other_keys.move_blocks(blocks);
  for (RecordBlock& keys : blocks) {
    queue.push_block(std::move(keys));
  }
}

}  // namespace

void KeyMachine::apply_command(BytesView command, ChannelWriter& channels) {
  auto [phase_index, winners, release] = decode<KeyCommand>(command);
  check_invariant(phase_index >= summary_.phase_index, "a partition never returns to an earlier phase");
  if (std::exchange(summary_.phase_index, phase_index) != phase_index) {
    check_invariant(pending_.is_empty(), "a phase ends only after all tasks of its keys are released");
    executor_->dispose_value(std::exchange(released_, {}));
  }
  for (RecordBlock& block : winners) {
    pending_.push_block(std::move(block));
  }
  if (release) {
    release_tasks(*release, channels);
  }
}

void KeyMachine::release_tasks(const TaskRelease& release, ChannelWriter& channels) {
  check_invariant(release.block_count <= pending_.get_blocks().size(), "a release names only pending blocks");
  std::vector<Chunk> chunks;
  while (chunks.size() < release.block_count) {
    RecordBlock block = pending_.pop_block();
    chunks.push_back({.id = {.origin = release.chunk_origin, .sequence = ++summary_.chunk_count},
                      .bytes = SharedBytes(make_record_chunk(block.format, block.bytes.get_view()))});
    push_without_tasks(released_, std::move(block));
  }
  send_chunks(release.target, std::move(chunks), summary_.counters, channels);
}

void KeyMachine::apply_delivery(ShardId /*source*/, BytesView /*payload*/, ChannelWriter& /*channels*/) {
  check_invariant(false, "no channel leads to a key partition");
}

RecordBlocks KeyMachine::list_blocks() const {
  RecordBlocks blocks(released_.get_blocks().begin(), released_.get_blocks().end());
  blocks.insert(blocks.end(), pending_.get_blocks().begin(), pending_.get_blocks().end());
  return blocks;
}

std::unique_ptr<StateCapture> KeyMachine::capture_state() const {
  std::deque<StoredBlock> blocks;
  for (const RecordQueue* queue : {&released_, &pending_}) {
    for (const RecordBlock& block : queue->get_blocks()) {
      blocks.push_back({.is_pending = queue == &pending_, .block = block});
    }
  }
  return std::make_unique<KeyCapture>(summary_, std::move(blocks));
}

/// The primary's index, divided among three replicas.
ShardSize KeyMachine::get_size() const {
  const std::size_t word_bytes =
      pending_.get_byte_count(RecordFormat::words) + released_.get_byte_count(RecordFormat::words);
  return {.overhead_bytes = get_content_bytes() - (word_bytes / 2)};
}

void KeyMachine::restore_piece(BytesView piece) {
  auto contents = decode<KeyPiece>(piece);
  if (const auto* summary = std::get_if<KeySummary>(&contents)) {
    summary_ = *summary;
    return;
  }
  for (StoredBlock& stored : std::get<std::vector<StoredBlock>>(contents)) {
    (stored.is_pending ? pending_ : released_).restore_block(std::move(stored.block));
  }
}

KeyMachine& get_key_machine(const Primary& primary) {
  return static_cast<KeyMachine&>(primary.get_replica().get_machine());
}

}  // namespace lifeline::detail
