// The stored form of a key partition, in the notation of docs/snapshot-format.md.
//
// Each record after the channel records is a variant.
//
// - Tag 0: Phase index; the count of released chunks; the counts, then the hashes, of sent and received
//   transfers.
// - Tag 1: A list of blocks: whether the tasks are pending (8), the format (8), the records (bytes).
//
// A chunk of a task shard whose sequence number is 2^64 - 1 holds unacknowledged records: their format (8)
// and their bytes. key_record.hpp defines both formats of records, and the chunk that holds a block. A key
// belongs to the partition that its hash (key_hash.hpp) selects. After a split, a pending block may also have
// keys of the other half.
#include "keys/key_machine.hpp"

#include <variant>

#include "keys/key_hash.hpp"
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

/// Filtering this much takes about a millisecond.
constexpr std::size_t filtered_bytes_per_command = 4 * piece_bytes;

/// A record with a key of this size is stored as it is, with its task, since that needs no copy.
constexpr std::size_t min_shared_key_size = 4 * min_zero_copy_size;

/// Returns the keys and costs of `block` that lie in `range`, each in its shortest format.
RecordBlocks extract_keys(const RecordBlock& block, HashRange range) {
  if (block.format == RecordFormat::words && range.depth == 0) {
    return {block};
  }
  RecordBlocks blocks;
  BlockWriter words(RecordFormat::words);
  BlockWriter other_keys(RecordFormat::general);
  visit_records(block.format, block.bytes.get_view(), [&](const KeyRecord& record, BytesView encoding) {
    if (record.has_word_key()) {
      // Without a branch, since half of the keys are in the range.
      const bool is_in_range =
          hash_word(load_word(record.key.data())) - range.first <= range.get_last() - range.first;
      char* const output = words.reserve_record(word_size);
      std::memcpy(output, record.key.data(), word_size);
      words.commit_record(output + (word_size * static_cast<std::size_t>(is_in_range)));
    } else if (range.depth == 0 || range.contains(hash_key(record.key))) {
      if (record.key.size() < min_shared_key_size) {
        other_keys.add_record({.key = record.key, .cost = record.cost});
      } else {
        blocks.push_back({.format = block.format, .bytes = SharedBytes::retain_range(encoding)});
      }
    }
  });
  words.move_blocks(blocks);
  other_keys.move_blocks(blocks);
  return blocks;
}

/// Yields the summary, the keys of `unfiltered` that lie in `range`, and then `blocks`.
class KeyCapture final : public CopyableCapture<KeyCapture> {
 public:
  KeyCapture(const KeySummary& summary, HashRange range, RecordQueue unfiltered,
             std::deque<StoredBlock> blocks)
      : summary_(summary), range_(range), unfiltered_(std::move(unfiltered)), blocks_(std::move(blocks)) {}

  std::optional<SplicedBytes> read_piece() override {
    if (const std::optional<KeySummary> summary = std::exchange(summary_, std::nullopt)) {
      return encode(KeyPiece(*summary));
    }
    if (unfiltered_.is_empty() && blocks_.empty()) {
      return std::nullopt;
    }
    std::vector<StoredBlock> blocks;
    std::size_t size = 0;
    while (size < piece_bytes && !unfiltered_.is_empty()) {
      const RecordBlock block = unfiltered_.pop_block();
      size += block.bytes.size();
      for (RecordBlock& keys : extract_keys(block, range_)) {
        blocks.push_back({.block = std::move(keys)});
      }
    }
    for (; size < piece_bytes && !blocks_.empty(); blocks_.pop_front()) {
      size += blocks.emplace_back(std::move(blocks_.front())).block.bytes.size();
    }
    return encode_spliced(KeyPiece(std::move(blocks)));
  }

 private:
  std::optional<KeySummary> summary_;
  HashRange range_;
  RecordQueue unfiltered_;
  std::deque<StoredBlock> blocks_;
};

}  // namespace

void KeyMachine::apply_command(const SplicedBytes& command, ChannelWriter& channels) {
  auto [phase_index, winners, release, drops_pending_tasks] = decode<KeyCommand>(command);
  check_invariant(phase_index >= summary_.phase_index, "a partition never returns to an earlier phase");
  if (std::exchange(summary_.phase_index, phase_index) != phase_index) {
    check_invariant(pending_.is_empty(), "a phase ends only after all tasks of its keys are released");
    executor_->dispose_value(std::pair(std::exchange(released_, {}), std::exchange(unfiltered_, {})));
  }
  for (std::size_t size = 0; size < filtered_bytes_per_command && has_unfiltered_keys();) {
    const RecordBlock block = unfiltered_.pop_block();
    size += block.bytes.size();
    store_keys(block, range_);
  }
  for (RecordBlock& block : winners) {
    pending_.push_block(std::move(block));
  }
  if (release) {
    release_tasks(*release, channels);
  }
  if (drops_pending_tasks) {
    executor_->dispose_value(std::exchange(pending_, {}));
    unfiltered_pending_bytes_ = 0;
  }
}

void KeyMachine::store_keys(const RecordBlock& block, HashRange range) {
  for (RecordBlock& keys : extract_keys(block, range)) {
    released_.push_block(std::move(keys));
  }
}

void KeyMachine::release_tasks(const TaskRelease& release, ChannelWriter& channels) {
  check_invariant(release.block_count <= pending_.get_blocks().size(), "a release names only pending blocks");
  std::vector<Chunk> chunks;
  for (std::uint64_t index = 0; index < release.block_count; ++index) {
    const RecordBlock block = pending_.pop_block();
    const ChunkId id{.origin = release.chunk_origin, .sequence = ++summary_.chunk_count};
    if (block.bytes.size() < min_zero_copy_size) {
      chunks.push_back(
          {.id = id, .bytes = SharedBytes(make_record_chunk(block.format, block.bytes.get_view()))});
    } else {
      const SharedBytes header(make_record_chunk(block.format, {}));
      send_spliced_chunk(release.target, id, {header, {{.offset = header.size(), .bytes = block.bytes}}},
                         summary_.counters, channels);
    }
    store_keys(block, unfiltered_pending_bytes_ > 0 ? range_ : HashRange());
    unfiltered_pending_bytes_ -= std::min(unfiltered_pending_bytes_, block.bytes.size());
  }
  send_chunks(release.target, std::move(chunks), summary_.counters, channels);
}

void KeyMachine::apply_delivery(ShardId /*source*/, BytesView /*payload*/, ChannelWriter& /*channels*/) {
  check_invariant(false, "no channel leads to a key partition");
}

RecordBlocks KeyMachine::list_blocks() const {
  RecordBlocks blocks;
  for (const RecordQueue* queue : {&unfiltered_, &released_, &pending_}) {
    blocks.insert(blocks.end(), queue->get_blocks().begin(), queue->get_blocks().end());
  }
  return blocks;
}

std::unique_ptr<StateCapture> KeyMachine::capture_state() const {
  std::deque<StoredBlock> blocks;
  for (const RecordQueue* queue : {&released_, &pending_}) {
    for (const RecordBlock& block : queue->get_blocks()) {
      blocks.push_back({.is_pending = queue == &pending_, .block = block});
    }
  }
  return std::make_unique<KeyCapture>(summary_, range_, unfiltered_, std::move(blocks));
}

/// The primary's index, divided among three replicas.
ShardSize KeyMachine::get_size() const {
  const std::size_t word_bytes = pending_.get_byte_count(RecordFormat::words) +
                                 released_.get_byte_count(RecordFormat::words) +
                                 (unfiltered_.get_byte_count(RecordFormat::words) / 2);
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
  unfiltered_pending_bytes_ = range_.depth > 0 ? pending_.get_byte_count() : 0;
}

std::unique_ptr<ShardMachine> KeyMachine::clone_range(HashRange range) {
  auto child = std::make_unique<KeyMachine>(*executor_);
  child->summary_.phase_index = summary_.phase_index;
  child->range_ = range;
  for (RecordBlock& block : list_blocks()) {
    child->unfiltered_.restore_block(std::move(block));
  }
  return child;
}

void KeyMachine::narrow_range(HashRange range) {
  range_ = range;
  while (!released_.is_empty()) {
    unfiltered_.restore_block(released_.pop_block());
  }
  unfiltered_pending_bytes_ = pending_.get_byte_count();
}

KeyMachine& get_key_machine(const Primary& primary) {
  return static_cast<KeyMachine&>(primary.get_replica().get_machine());
}

}  // namespace lifeline::detail
