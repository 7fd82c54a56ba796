#include "tasks/task_machine.hpp"

#include <gtest/gtest.h>

#include "lifeline/detail/codec.hpp"
#include "replication/replica.hpp"
#include "tasks/format_1.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// Concatenates results, so that a test sees each merge.
class TextApplication final : public Application {
  class Accumulator final : public ResultAccumulator {
    void merge(BytesView partial_result) override { text_ += partial_result; }
    [[nodiscard]] Bytes encode_result() const override { return text_; }

    Bytes text_;
  };

  void load_problem(BytesView /*problem*/) override {}
  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override {
    return std::make_unique<Accumulator>();
  }
  [[nodiscard]] PhaseOutcome finish_phase(const Phase& /*phase*/, BytesView /*result*/) const override {
    return {};
  }
};

/// A machine, with the payloads that it has sent to any shard.
class TestShard final : private ChannelWriter {
 public:
  [[nodiscard]] TaskMachine& get_machine() { return machine_; }
  [[nodiscard]] Bytes get_result() const { return machine_.get_result().encode_value(0); }
  [[nodiscard]] const TransferCounters& get_counters() const {
    return machine_.get_summary().totals.counters;
  }

  void apply_checkpoint(const Checkpoint& checkpoint) { machine_.apply_command(encode(checkpoint), *this); }

  void send_fragment(std::uint64_t index) {
    apply_checkpoint({.result_transfer = ResultTransfer{
                          .fragment = make_result_fragment(0, SharedBytes(get_result()), index)}});
  }

  void receive_payload(BytesView payload) { machine_.apply_delivery(source_id, payload, *this); }

  void deliver_payloads(TestShard& target) {
    for (const SplicedBytes& payload : std::exchange(payloads_, {})) {
      target.receive_payload(join_splices(payload).get_view());
    }
  }

  void restore_copy(const TestShard& original) {
    const std::unique_ptr<StateCapture> capture = original.machine_.capture_state();
    while (const std::optional<SplicedBytes> piece = capture->read_piece()) {
      machine_.restore_piece(join_splices(*piece).get_view());
    }
  }

  static constexpr ShardId source_id{7};

 private:
  void send_payload(ShardId /*target*/, SplicedBytes payload) override {
    payloads_.push_back(std::move(payload));
  }

  TextApplication application_;
  TaskMachine machine_{application_};
  std::vector<SplicedBytes> payloads_;
};

Bytes make_two_fragment_result() {
  return Bytes(piece_bytes, 'a') + "b";
}

TEST(TaskMachine, TransferMovesChunksAndBalancesTheCounters) {
  TestShard source;
  TestShard target;
  source.apply_checkpoint(
      {.progress = {.added_chunks = {{.id = {1, 1}}, {.id = {1, 2}}}}, .transfers = {{.chunks = {{1, 2}}}}});
  source.deliver_payloads(target);
  EXPECT_TRUE(target.get_machine().get_chunks().contains({1, 2}));
  EXPECT_EQ(source.get_machine().get_chunks().size(), 1U);
  EXPECT_EQ(source.get_counters().sent_hash, target.get_counters().received_hash);
  EXPECT_THROW(source.apply_checkpoint({.transfers = {{.chunks = {{1, 2}}}}}), InvariantViolation);
}

TEST(TaskMachine, ResultChangesShardsOnlyWithItsLastFragmentAlsoAfterAnAbandonedAttempt) {
  TestShard source;
  TestShard target;
  source.apply_checkpoint({.progress = {.result_deltas = {make_two_fragment_result()}}});
  source.send_fragment(0);
  source.send_fragment(0);
  source.deliver_payloads(target);
  EXPECT_EQ(source.get_result(), make_two_fragment_result());
  EXPECT_FALSE(target.get_machine().get_result().has_value(0));

  TestShard learner;
  learner.restore_copy(target);
  source.send_fragment(1);
  source.deliver_payloads(learner);
  EXPECT_FALSE(source.get_machine().get_result().has_value(0));
  EXPECT_EQ(learner.get_result(), make_two_fragment_result());
  EXPECT_EQ(source.get_counters().sent_count, 1U);
  EXPECT_EQ(learner.get_counters().received_count, 1U);
}

TEST(TaskMachine, DeletionOfTheSourceFreesAbandonedFragments) {
  TestShard target;
  target.receive_payload(encode(TaskPayload(ResultFragment{.bytes = SharedBytes("a")})));
  EXPECT_EQ(target.get_machine().get_result().list_fragments().size(), 1U);
  target.get_machine().apply_closure(TestShard::source_id);
  EXPECT_TRUE(target.get_machine().get_result().list_fragments().empty());
}

TEST(TaskMachine, ResultOfALaterPhaseReplacesThatOfAnEarlierOne) {
  TestShard target;
  target.apply_checkpoint({.progress = {.result_deltas = {"old"}}});
  target.receive_payload(encode(TaskPayload(make_result_fragment(1, SharedBytes("new"), 0))));
  EXPECT_EQ(target.get_machine().get_result().encode_value(1), "new");
}

TEST(TaskMachine, StagedPartsOfAnEarlierPrimaryHaveNoEffect) {
  const auto make_staging = [](const char* delta) {
    return Staging{.part = ProgressPart{.delta_fragment = SharedBytes(delta), .ends_delta = true}};
  };
  TestShard shard;
  shard.apply_checkpoint({.staging = make_staging("abandoned")});
  shard.apply_checkpoint({.staging = make_staging("complete")});
  EXPECT_EQ(shard.get_result(), "");
  TestShard learner;
  learner.restore_copy(shard);
  learner.apply_checkpoint({.staging = Staging{.preceding_part_count = 1}});
  EXPECT_EQ(learner.get_result(), "complete");
}

TEST(TaskMachine, R33ShardKeepsSolutionsUntilTheCurrentRunHasCountedThem) {
  TestShard source;
  TestShard root;
  const SolutionLog& solutions = source.get_machine().get_solutions();
  const auto send_receipt = [&](std::uint32_t run_number, TestShard& target) {
    const SolutionReceipt receipt{run_number, compute_solution_digest("1 2\n")};
    source.apply_checkpoint({.solution_command = {.request = SolutionRequest{.receipt = receipt}}});
    source.deliver_payloads(target);
  };
  const auto send_answer = [&](std::uint32_t run_number, TestShard& sender) {
    sender.apply_checkpoint({.solution_command = {.answer = SolutionAnswer{.run_number = run_number}}});
    sender.deliver_payloads(source);
  };
  source.apply_checkpoint({.progress = {.solutions = {SharedBytes("1 2\n")}},
                           .solution_command = {.request = SolutionRequest{.size = 4}}});
  source.deliver_payloads(root);
  send_answer(1, root);
  EXPECT_TRUE(solutions.find_write(1) && !solutions.find_write(2));
  send_receipt(1, root);
  TestShard next_root;
  next_root.restore_copy(root);
  const SolutionLayout& layout = next_root.get_machine().get_solutions().get_layout();
  send_answer(2, next_root);
  EXPECT_TRUE(solutions.find_write(2) && layout.describe_file().ranges.empty());
  send_receipt(2, next_root);
  EXPECT_FALSE(solutions.is_drained());
  send_answer(2, next_root);
  EXPECT_TRUE(solutions.is_drained());
  EXPECT_EQ(layout.describe_file().ranges, (std::vector<SolutionRange>{{.size = 4}}));
  EXPECT_EQ(next_root.get_counters(), TransferCounters{});
}

TEST(TaskMachine, RestoresEveryKindOfRecordAndPayloadOfFormatVersion1) {
  using Number = std::uint64_t;
  const Bytes result = make_two_fragment_result();
  const std::vector<Chunk> no_chunks;
  ChannelState channels;
  for (const Bytes& payload :
       {encode(std::vector<Chunk>{{.id = {1, 2}}}), encode(no_chunks, Bytes("2\n"), Number{0}),
        encode(no_chunks, Bytes(), Number{3})}) {
    channels.outboxes[root_shard].push_back({.payload = SharedBytes(payload)});
  }
  const std::vector<Bytes> records{encode(LogIndex{1}, channels),
                                   encode(Number{0}, Number{1}, std::array<Number, 14>{42}, Number{1},
                                          Number{result.size()}, result.substr(0, piece_bytes)),
                                   result.substr(piece_bytes),
                                   encode(ProgressPart{.chunks = {{.id = {9, 9}}}}),
                                   encode(std::vector<Chunk>{{.id = {1, 1}}}),
                                   encode(no_chunks, Number{5}, Number{0}, std::uint32_t{0},
                                          std::vector{std::pair(ShardId::none, Bytes("1\n"))})};
  TestShard shard;
  const std::vector<Bytes> pieces =
      upgrade_task_shard(records, {ShardKind::tasks}, [](BytesView batch) { return Bytes(batch); });
  for (const Bytes& piece : pieces | std::views::drop(1)) {
    shard.get_machine().restore_piece(piece);
  }
  channels = decode<std::pair<LogIndex, ChannelState>>(pieces.front()).second;
  for (const OutboxItem& item : channels.outboxes.at(root_shard)) {
    shard.receive_payload(join_splices(item.payload).get_view());
  }
  const TaskMachine& machine = shard.get_machine();
  EXPECT_EQ(shard.get_result(), result);
  EXPECT_EQ(machine.get_summary().totals.statistics.task_count, 42U);
  EXPECT_EQ(machine.get_chunks().size(), 2U);
  EXPECT_EQ(machine.get_solutions().get_waiting_size(), 4U);
}

}  // namespace
}  // namespace lifeline::detail
