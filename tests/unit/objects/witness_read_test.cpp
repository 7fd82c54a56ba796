// R28 for a record with a witness, which set-up code can read after the round.
#include <gtest/gtest.h>

#include "../known_issue.hpp"
#include "lifeline/global_ref.hpp"
#include "object_access/confirmation_log.hpp"
#include "object_store/object_store.hpp"

namespace lifeline::detail {
namespace {

using Best = MaximumRecord<int, std::string>;

[[maybe_unused]] void register_operations(SetupContext& context) {
  GlobalRef<Best>("best").update(context, 0);
}

class WitnessReadTest : public testing::Test {
 protected:
  static Bytes encode_record(int value) { return encode(Best{value, "witness"}); }

  static Operation make_record_operation(Opcode opcode, BytesView argument = {}) {
    return {{.key = {.address = make_address("best")}, .type = get_type_id<Best>(), .opcode = opcode},
            argument};
  }

  void store_provisional_value(int value) {
    const Bytes record = encode_record(value);
    const Bytes update = encode(ProvisionalUpdate{{.run_number = 1}, Opcode::combine, record});
    EXPECT_TRUE(is_success(
        store_.execute_operation(make_record_operation(Opcode::provisional_update, update)).status));
  }

  void commit_update(int value) {
    store_provisional_value(value);
    const Bytes record = encode_record(value);
    ConfirmationLog log;
    log.add_update(make_address("best"), get_type_id<Best>(), {{.run_number = 1}, Opcode::combine, record},
                   false);
    commit_task(log);
  }

  void commit_read(int value) {
    ConfirmationLog log;
    log.add_witness_read(make_address("best"), get_type_id<Best>(), encode_record(value), phase_index_);
    commit_task(log);
  }

  void commit_task(ConfirmationLog& log) {
    Bytes batch;
    log.take_updates(batch);
    store_.apply_deferred_updates(batch);
    EXPECT_EQ(store_.get_failure(), "");
  }

  void execute_in_set_up(Opcode opcode) {
    Operation operation = make_record_operation(opcode);
    operation.set_up_step = 1;
    EXPECT_TRUE(is_success(store_.execute_set_up_step(operation, ++phase_index_).status));
  }

  [[nodiscard]] bool does_job_fail() const {
    const std::optional<std::string> error = store_.describe_provisional_read();
    EXPECT_TRUE(!error || is_witness_read_error(*error));
    return error.has_value();
  }

  ObjectStore store_;
  std::uint64_t phase_index_ = 1;
};

TEST_F(WitnessReadTest, FailsTheJobUntilSetUpCodeReadsTheRecord) {
  for (const int value : {5, 6}) {
    store_provisional_value(value);
    commit_read(value);
    EXPECT_TRUE(does_job_fail());
    execute_in_set_up(Opcode::read);
    EXPECT_FALSE(does_job_fail());
  }
}

TEST_F(WitnessReadTest, LaterRoundMayReadAValueThatSetUpCodeHasRead) {
  store_provisional_value(5);
  execute_in_set_up(Opcode::read);
  ++phase_index_;
  commit_read(5);
  EXPECT_FALSE(does_job_fail());
}

TEST_F(WitnessReadTest, ConfirmationInTheSameRoundRemovesTheError) {
  store_provisional_value(5);
  commit_read(5);
  store_.advance_set_up_phase(phase_index_);
  commit_update(5);
  EXPECT_FALSE(does_job_fail());
}

TEST_F(WitnessReadTest, RepeatedProposalAfterAReadConfirmsTheValue) {
  const auto get_read_status = [this] {
    return store_.execute_operation(make_record_operation(Opcode::read)).status;
  };
  store_provisional_value(5);  // Its task is rolled back.
  const Bytes record = encode_record(5);
  ConfirmationLog log;
  log.add_witness_read(make_address("best"), get_type_id<Best>(), record, phase_index_);
  store_provisional_value(5);
  log.add_update(make_address("best"), get_type_id<Best>(), {{.run_number = 1}, Opcode::combine, record},
                 false);
  commit_task(log);
  const CallStatus status = get_read_status();

  commit_update(5);  // The control: the same proposal without a read.
  ASSERT_EQ(get_read_status(), CallStatus::ok);
  expect_known_issue(status == CallStatus::still_provisional,
                     "a proposal of the value that its task has read does not confirm that value");
}

TEST_F(WitnessReadTest, FinishOfTheSameRoundRemovesTheError) {
  store_provisional_value(5);
  commit_read(5);
  store_.erase_marks();
  EXPECT_FALSE(store_.has_marks());
  EXPECT_FALSE(does_job_fail());
}

TEST_F(WitnessReadTest, ErrorOutlastsLaterRoundsAndTheRecord) {
  store_provisional_value(5);
  commit_read(5);
  EXPECT_TRUE(store_.find_set_up_phase(UINT64_MAX));
  store_.advance_set_up_phase(++phase_index_);
  commit_update(6);
  store_.erase_marks();
  execute_in_set_up(Opcode::destroy);
  EXPECT_TRUE(does_job_fail());
}

TEST_F(WitnessReadTest, ErrorThatFailsTheRoundTakesPrecedence) {
  store_provisional_value(5);
  commit_read(5);
  const std::optional<std::string> witness_error = store_.describe_provisional_read();
  ASSERT_TRUE(witness_error);
  const std::optional<std::string> round_error = "rolled_back_update_read: a task";
  EXPECT_EQ(merge_read_errors(witness_error, round_error), round_error);
  EXPECT_EQ(merge_read_errors(round_error, witness_error), round_error);
  EXPECT_EQ(merge_read_errors(witness_error, std::nullopt), witness_error);
}

}  // namespace
}  // namespace lifeline::detail
