#include "keys/key_machine.hpp"

#include <gtest/gtest.h>

#include <set>

#include "keys/key_hash.hpp"
#include "tasks/task_payload.hpp"

namespace lifeline::detail {
namespace {

using Keys = std::multiset<std::uint64_t>;

void add_keys(RecordFormat format, BytesView records, Keys& keys) {
  visit_records(format, records, [&](const KeyRecord& record, BytesView /*encoding*/) {
    keys.insert(load_word(record.key.data()));
  });
}

Keys list_keys(const KeyMachine& machine) {
  Keys keys;
  for (const RecordBlock& block : machine.list_blocks()) {
    add_keys(block.format, block.bytes.get_view(), keys);
  }
  return keys;
}

class KeyMachineTest : public testing::Test, public ChannelWriter {
 public:
  void send_payload(ShardId /*target*/, SplicedBytes payload) override {
    const auto chunks = std::get<std::vector<Chunk>>(decode<TaskPayload>(join_splices(payload).get_view()));
    for (const Chunk& chunk : chunks) {
      Decoder decoder(chunk.bytes.get_view());
      const RecordFormat format = decoder.read<std::pair<ChunkKind, RecordFormat>>().second;
      add_keys(format, decoder.get_remainder(), released_keys_);
    }
  }

 protected:
  static constexpr std::uint64_t key_count = 200;

  /// Adds the keys from `first` to below `last`, each odd one with a cost.
  void add_winners(KeyMachine& machine, std::uint64_t first, std::uint64_t last) {
    Bytes words;
    Bytes records;
    for (std::uint64_t key = first; key < last; key += 2) {
      words += encode(key);
      append_record(records, {.key = encode(key + 1), .cost = KeyCost{}, .task = "task"});
    }
    machine.apply_command(encode(KeyCommand{.winners = {{RecordFormat::words, SharedBytes(words)},
                                                        {RecordFormat::general, SharedBytes(records)}}}),
                          *this);
  }

  void release_all_tasks(KeyMachine& machine) {
    const TaskRelease release{.target = root_shard,
                              .block_count = machine.get_pending_records().get_blocks().size()};
    machine.apply_command(encode(KeyCommand{.release = release}), *this);
  }

  static Keys list_expected_keys(HashRange range) {
    Keys keys;
    for (std::uint64_t key = 0; key < key_count; ++key) {
      if (range.contains(hash_word(key))) {
        keys.insert(key);
      }
    }
    return keys;
  }

  static KeyMachine copy_machine(const ShardMachine& machine, HashRange range) {
    KeyMachine copy;
    copy.narrow_range(range);
    const std::unique_ptr<StateCapture> capture = machine.capture_state();
    while (const std::optional<SplicedBytes> piece = capture->read_piece()) {
      copy.restore_piece(join_splices(*piece).get_view());
    }
    return copy;
  }

  [[nodiscard]] const Keys& get_released_keys() const { return released_keys_; }

 private:
  Keys released_keys_;
};

TEST_F(KeyMachineTest, R46ASplitDividesAllKeysAndLeavesThePendingTasksInTheParent) {
  const HashRange lower = HashRange().get_lower_half();
  const HashRange upper = HashRange().get_upper_half();
  KeyMachine parent;
  add_winners(parent, 0, key_count / 2);
  release_all_tasks(parent);
  add_winners(parent, key_count / 2, key_count);
  const std::unique_ptr<ShardMachine> child = parent.clone_range(upper);
  parent.narrow_range(lower);
  EXPECT_FALSE(child->can_split());

  const KeyMachine child_copy = copy_machine(*child, upper);
  EXPECT_EQ(list_keys(child_copy), list_expected_keys(upper));
  EXPECT_TRUE(child_copy.get_pending_records().is_empty());
  child->apply_command(encode(KeyCommand{}), *this);
  EXPECT_TRUE(child->can_split());
  EXPECT_EQ(list_keys(static_cast<KeyMachine&>(*child)), list_expected_keys(upper));

  KeyMachine parent_copy = copy_machine(parent, lower);
  release_all_tasks(parent_copy);
  EXPECT_EQ(get_released_keys(), list_expected_keys(HashRange()));
  EXPECT_EQ(list_keys(parent_copy), list_expected_keys(lower));
}

TEST_F(KeyMachineTest, ALaterPhaseStartsWithoutKeys) {
  KeyMachine machine;
  add_winners(machine, 0, key_count);
  release_all_tasks(machine);
  machine.apply_command(encode(KeyCommand{.phase_index = 1}), *this);
  EXPECT_EQ(machine.get_content_bytes(), 0);
}

}  // namespace
}  // namespace lifeline::detail
