// R243: what a job reads from a record or a register after `finish` has abandoned a task that had updated it.
#include <gtest/gtest.h>

#include <array>

#include "lifeline/global_ref.hpp"
#include "object_access/confirmation_log.hpp"
#include "object_store/object_store.hpp"

namespace lifeline::detail {
namespace {

/// Its values are narrower than a value key.
using Best = MaximumRecord<std::int16_t, std::string>;
using Number = Register<std::int16_t>;
using Value = std::optional<std::int16_t>;

[[maybe_unused]] void register_operations(SetupContext& context) {
  GlobalRef<Best>("best").update(context, 0);
  GlobalRef<Number>("best").update_max(context, 0);
  GlobalRef<Number>("best").update_min(context, 0);
}

/// The parameter is the opcode of the updates: `combine` for a record, or `update_max` for a register.
class AbandonedValue : public testing::TestWithParam<Opcode> {
 protected:
  AbandonedValue() {
    if (!is_record()) {
      execute_operation(Opcode::create, encode_state(get_initial_value()));
    }
  }

  static bool is_record() { return GetParam() == Opcode::combine; }
  static TypeId get_type() { return is_record() ? get_type_id<Best>() : get_type_id<Number>(); }
  static Value get_initial_value() { return is_record() ? Value() : Value(-100); }

  static Bytes encode_state(Value value) {
    return is_record() ? encode(Best{value, "witness"}) : encode(value.value());
  }

  static Value decode_value(OperationResult result) {
    if (!is_record()) {
      return decode<std::int16_t>(result.bytes);
    }
    return result.bytes.empty() ? Value() : Value(decode<Best>(result.bytes).value);
  }

  static Operation make_object_operation(Opcode opcode, BytesView argument) {
    return {{.key = {.address = make_address("best")}, .type = get_type(), .opcode = opcode}, argument};
  }

  OperationResult execute_operation(Opcode opcode, BytesView argument) {
    return store_.execute_operation(make_object_operation(opcode, argument), opcode == Opcode::read);
  }

  OperationResult execute_in_set_up(Opcode opcode, BytesView argument) {
    Operation operation = make_object_operation(opcode, argument);
    operation.set_up_step = 1;
    return store_.execute_set_up_step(operation, ++phase_index_);
  }

  void update_in_task(std::int16_t value, ConfirmationLog& log, Opcode opcode = GetParam()) {
    const Bytes operand = encode_state(value);
    const ProvisionalUpdate update{{.run_number = 1}, opcode, operand};
    const CallStatus status = execute_operation(Opcode::provisional_update, encode(update)).status;
    if (status != CallStatus::ok) {
      log.add_update(make_address("best"), get_type(), update, status == CallStatus::became_provisional);
    }
  }

  void update_in_task(std::int16_t value, Opcode opcode = GetParam()) {
    ConfirmationLog log;
    update_in_task(value, log, opcode);
  }

  void commit_task(ConfirmationLog& log) {
    Bytes batch;
    log.take_updates(batch);
    store_.apply_deferred_updates(batch);
    EXPECT_EQ(store_.get_failure(), "");
  }

  void commit_update(std::int16_t value) {
    ConfirmationLog log;
    update_in_task(value, log);
    commit_task(log);
  }

  void commit_read(Value value) {
    ConfirmationLog log;
    log.add_read(make_address("best"), get_type(), value ? encode_state(value) : Bytes());
    commit_task(log);
  }

  Value read_in_committed_task() {
    const OperationResult result = execute_operation(Opcode::read, guarded_read_argument);
    const Value value = decode_value(result);
    if (result.status == CallStatus::still_provisional) {
      commit_read(value);
    }
    return value;
  }

  Value read_in_set_up() { return decode_value(execute_in_set_up(Opcode::read, {})); }
  Value read_uncommitted() { return decode_value(execute_operation(Opcode::read, {})); }

  void finish_round() {
    if (store_.has_marks()) {
      store_.erase_marks();
    }
    EXPECT_FALSE(store_.has_marks());
  }

  [[nodiscard]] bool does_round_fail() const { return store_.describe_provisional_read().has_value(); }

 private:
  ObjectStore store_;
  std::uint64_t phase_index_ = 0;
};

TEST_P(AbandonedValue, TasksAndLaterSetUpCodeReadTheCommittedValue) {
  commit_update(-90);
  update_in_task(-10);
  finish_round();
  for (int round_index = 0; round_index < 2; ++round_index) {
    EXPECT_EQ(read_in_committed_task(), -90);
    EXPECT_FALSE(does_round_fail());
    EXPECT_EQ(read_in_set_up(), -90);
    EXPECT_EQ(read_uncommitted(), -10);
  }
}

TEST_P(AbandonedValue, ObjectWithoutACommittedUpdateHasItsInitialValue) {
  update_in_task(-10);
  finish_round();
  EXPECT_EQ(read_in_committed_task(), get_initial_value());
  EXPECT_EQ(read_in_committed_task(), get_initial_value());
  EXPECT_EQ(read_in_set_up(), get_initial_value());
  EXPECT_FALSE(does_round_fail());
}

TEST_P(AbandonedValue, LaterUpdatesAreReadAndGuardedUntilTheyCommit) {
  update_in_task(-10);
  finish_round();
  for (const std::int16_t value : std::array<std::int16_t, 4>{-50, -40, -10, 5}) {
    update_in_task(value);
    update_in_task(-60);
    EXPECT_EQ(read_in_committed_task(), value);
    commit_update(-60);
    EXPECT_TRUE(does_round_fail());
    commit_update(value);
    EXPECT_FALSE(does_round_fail());
    EXPECT_EQ(read_in_committed_task(), value);
    EXPECT_FALSE(does_round_fail());
  }
}

TEST_P(AbandonedValue, SecondFinishAlsoHidesWorseUpdates) {
  commit_update(-90);
  update_in_task(-10);
  finish_round();
  update_in_task(-50);
  finish_round();
  EXPECT_EQ(read_in_committed_task(), -90);
  EXPECT_FALSE(does_round_fail());
}

TEST_P(AbandonedValue, ReadsOfValuesThatHaveCommittedDoNotExposeIt) {
  update_in_task(-50);
  EXPECT_EQ(read_in_committed_task(), -50);
  update_in_task(-10);
  commit_update(-40);
  finish_round();
  EXPECT_EQ(read_in_committed_task(), -40);
  EXPECT_FALSE(does_round_fail());
}

TEST_P(AbandonedValue, IsNotTakenBackAfterSetUpCodeHasReadIt) {
  update_in_task(-10);
  finish_round();
  EXPECT_EQ(read_in_set_up(), -10);
  EXPECT_FALSE(does_round_fail());
  EXPECT_EQ(read_in_committed_task(), -10);
  EXPECT_TRUE(does_round_fail());
  commit_update(-10);
  EXPECT_FALSE(does_round_fail());
}

TEST_P(AbandonedValue, IsNotTakenBackAfterATaskHasReadAnEarlierAbandonedValue) {
  update_in_task(-50);
  EXPECT_EQ(read_in_committed_task(), -50);
  update_in_task(-10);
  finish_round();
  EXPECT_EQ(read_in_committed_task(), -10);
  commit_update(-40);
  EXPECT_EQ(read_in_committed_task(), -10);
  EXPECT_TRUE(does_round_fail());
}

TEST_P(AbandonedValue, IsNotTakenBackIfTheNoteOfAReadFollowsTheFinish) {
  update_in_task(-50);
  update_in_task(-10);
  finish_round();
  commit_read(-50);
  finish_round();
  EXPECT_EQ(read_in_committed_task(), -10);
  EXPECT_TRUE(does_round_fail());
}

TEST_P(AbandonedValue, BestOfTheWorseUpdatesOfATaskIsCommitted) {
  update_in_task(-10);
  ConfirmationLog log;
  update_in_task(-40, log);
  update_in_task(-50, log);
  commit_task(log);
  finish_round();
  EXPECT_EQ(read_in_committed_task(), -40);
}

TEST_P(AbandonedValue, SetUpCodeCanStoreAWorseOrTheSameValue) {
  update_in_task(-10);
  finish_round();
  execute_in_set_up(GetParam(), encode_state(-40));
  EXPECT_EQ(read_in_committed_task(), -40);
  execute_in_set_up(is_record() ? Opcode::combine : Opcode::write, encode_state(-10));
  EXPECT_EQ(read_in_committed_task(), -10);
  EXPECT_FALSE(does_round_fail());
}

class AbandonedRegisterValue : public AbandonedValue {};

TEST_P(AbandonedRegisterValue, IsGuardedAfterUpdatesInBothDirections) {
  update_in_task(-10);
  update_in_task(-20, Opcode::update_min);
  finish_round();
  EXPECT_EQ(read_in_committed_task(), -20);
  EXPECT_TRUE(does_round_fail());
}

INSTANTIATE_TEST_SUITE_P(Objects, AbandonedValue, testing::Values(Opcode::combine, Opcode::update_max));
INSTANTIATE_TEST_SUITE_P(Objects, AbandonedRegisterValue, testing::Values(Opcode::update_max));

}  // namespace
}  // namespace lifeline::detail
