// The network thread copies no large value: each stage must refer to the buffer that it was given.
#include <gtest/gtest.h>

#include "keys/key_machine.hpp"
#include "replication/messages.hpp"
#include "replication/replica.hpp"
#include "tasks/task_machine.hpp"
#include "wire/error_text.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t large_size = 5 * min_zero_copy_size;
constexpr ShardId target_shard{7};

class EmptyApplication final : public Application {
  class Accumulator final : public ResultAccumulator {
    void merge(BytesView /*partial_result*/) override {}
    [[nodiscard]] Bytes encode_result() const override { return {}; }
  };

  void load_problem(BytesView /*problem*/) override {}
  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override {
    return std::make_unique<Accumulator>();
  }
  [[nodiscard]] PhaseOutcome finish_phase(const Phase& /*phase*/, BytesView /*result*/) const override {
    return {};
  }
};

/// Returns the number of splices of `encoding`, all of which must lie in `buffer`.
std::size_t count_references(const SplicedBytes& encoding, const SharedBytes& buffer) {
  EXPECT_LT(encoding.bytes.size(), min_zero_copy_size);
  for (const Splice& splice : encoding.splices) {
    EXPECT_EQ(splice.bytes.get_view().data(), buffer.get_view().data());
  }
  return encoding.splices.size();
}

std::size_t count_captured_references(const Replica& replica, const SharedBytes& buffer) {
  std::size_t count = 0;
  const std::unique_ptr<StateCapture> capture = replica.capture_copy();
  while (std::optional<SplicedBytes> piece = capture->read_piece()) {
    count += count_references(encode_spliced(CopyPiece{.pieces = {{.bytes = std::move(*piece)}}}), buffer);
  }
  return count;
}

void append_command(Replica& replica, const auto& command) {
  replica.append_entry({.kind = LogEntry::Kind::command, .bytes = encode_spliced(command)});
}

const SplicedBytes& get_payload(const Replica& replica) {
  return replica.get_channels().outboxes.at(target_shard).front().payload;
}

Chunk decode_only_chunk(const SplicedBytes& payload) {
  return std::get<std::vector<Chunk>>(decode<TaskPayload>(join_splices(payload).get_view())).at(0);
}

TEST(LargeValues, SplicedBytesAreEncodedLikeTheirContents) {
  const SharedBytes value(Bytes(large_size, 'x'));
  const SplicedBytes inner = encode_spliced(1, value, 2, value);
  const SplicedBytes outer = encode_spliced(3, inner, 4);
  EXPECT_EQ(count_references(outer, value), 2U);
  EXPECT_TRUE(join_splices(outer).get_view() == encode(3, encode(1, value, 2, value), 4));
  EXPECT_TRUE(encode(inner) == encode(encode(1, value, 2, value)));
}

TEST(LargeValues, ChunkIsSharedByTheLogTheOutboxAndTheCapture) {
  const EmptyApplication application;
  Replica replica(std::make_unique<TaskMachine>(application));
  const Chunk chunk{.id = {1, 1}, .bytes = SharedBytes(Bytes(large_size, 'x'))};
  append_command(replica, Checkpoint{.progress = {.added_chunks = {chunk}}});
  EXPECT_EQ(count_references(encode_spliced(Append{.entries = replica.get_entries_after(0, 1)}), chunk.bytes),
            1U);
  EXPECT_EQ(count_captured_references(replica, chunk.bytes), 1U);

  append_command(replica, Checkpoint{.transfers = {{.target = target_shard, .chunks = {chunk.id}}}});
  EXPECT_EQ(count_references(encode_spliced(ChannelData{.payloads = {get_payload(replica)}}), chunk.bytes),
            1U);
  EXPECT_EQ(count_captured_references(replica, chunk.bytes), 1U);
  EXPECT_TRUE(decode_only_chunk(get_payload(replica)).bytes == chunk.bytes);
}

TEST(LargeValues, BackupSharesTheSolutionsOfTheReceivedMessage) {
  const EmptyApplication application;
  const Checkpoint checkpoint{.progress = {.solutions = {SharedBytes(Bytes(large_size, '\n'))}}};
  const SharedBytes message(
      encode(Append{.entries = {{.kind = LogEntry::Kind::command, .bytes = encode_spliced(checkpoint)}}}));
  Replica backup(std::make_unique<TaskMachine>(application));
  backup.append_entry(decode<Append>(message.get_view()).entries.at(0));
  const std::size_t offset = message.get_view().find(Bytes(100, '\n'));
  EXPECT_EQ(count_captured_references(backup, message.make_slice(offset, large_size)), 1U);
}

/// The parameter is whether the key is large, and not the task.
using LargeKeyRecord = testing::TestWithParam<bool>;

TEST_P(LargeKeyRecord, IsSharedByThePartitionItsOutboxAndItsCapture) {
  const Bytes large_part(large_size, 'x');
  Bytes record;
  append_record(record, GetParam() ? KeyRecord{.key = large_part, .task = "task"}
                                   : KeyRecord{.key = "key", .task = large_part});
  const RecordBlock block{.format = RecordFormat::general, .bytes = SharedBytes(record)};
  Replica replica(std::make_unique<KeyMachine>());
  append_command(replica, KeyCommand{.winners = {block}});
  EXPECT_EQ(count_captured_references(replica, block.bytes), 1U);

  append_command(replica, KeyCommand{.release = TaskRelease{.target = target_shard, .block_count = 1}});
  EXPECT_EQ(count_references(get_payload(replica), block.bytes), 1U);
  EXPECT_EQ(count_captured_references(replica, block.bytes), GetParam() ? 2U : 1U);
  EXPECT_TRUE(decode_only_chunk(get_payload(replica)).bytes.get_view() ==
              make_record_chunk(block.format, record));
}

INSTANTIATE_TEST_SUITE_P(KeyOrTask, LargeKeyRecord, testing::Bool());

TEST(ErrorText, KeepsBothEndsOfALongOneInWholeCharacters) {
  std::string text = "start";
  for (int count = 0; count < 100'000; ++count) {
    text += "\u20ac";
  }
  const std::string shortened = shorten_error_text(text + "end");
  EXPECT_LT(shortened.size(), 132'000U);
  EXPECT_TRUE(shortened.starts_with("start\u20ac") && shortened.ends_with("\u20acend"));
  EXPECT_NE(shortened.find("\u20ac ["), std::string::npos);
  EXPECT_NE(shortened.find(" bytes omitted] \u20ac"), std::string::npos);
  EXPECT_EQ(shorten_error_text(shortened), shortened);
}

}  // namespace
}  // namespace lifeline::detail
