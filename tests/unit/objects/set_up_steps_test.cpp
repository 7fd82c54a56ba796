// Rule R105: the records of set-up steps take little memory, and a repeated step gets its first result.
#include "lifeline/lifeline.hpp"
#include "object_access/worker_access.hpp"
#include "object_loopback.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20U;

OperationResult run_step(ObjectStore& store, std::uint64_t step, BytesView name, Opcode opcode,
                         BytesView argument = {}) {
  return store.execute_set_up_step(
      {{.key = {.address = make_address(name)}, .type = bytes_type, .set_up_step = step, .opcode = opcode},
       argument},
      0);
}

TEST(SetUpSteps, EqualLargeResultsShareOneRecordAndAreRepeatedExactly) {
  constexpr std::uint64_t last_read = 200;
  const Bytes value(mebibyte, 'a');
  ObjectStore store;
  run_step(store, 1, "x", Opcode::create, value);
  for (std::uint64_t step = 2; step <= last_read; ++step) {
    ASSERT_TRUE(run_step(store, step, "x", Opcode::read).bytes == value);
  }
  EXPECT_LT(store.get_memory_bytes(), 8 * mebibyte);
  const Bytes later_value(mebibyte, 'b');
  run_step(store, last_read + 1, "x", Opcode::write, later_value);
  run_step(store, last_read + 2, "x", Opcode::read);
  run_step(store, last_read + 3, "x", Opcode::destroy);
  const HashRange lower_half = HashRange().get_lower_half();
  store.narrow_range(lower_half.contains(make_address("x").id_high) ? lower_half
                                                                    : HashRange().get_upper_half());
  for (std::uint64_t step = 2; step <= last_read; ++step) {
    ASSERT_TRUE(run_step(store, step, "x", Opcode::read).bytes == value);
  }
  EXPECT_TRUE(run_step(store, last_read + 2, "x", Opcode::read).bytes == later_value);
}

TEST(SetUpSteps, SplitGivesEachRecordOnlyToTheHalfWithItsObject) {
  constexpr std::uint64_t step_count = 10'000;
  ObjectStore parent;
  for (std::uint64_t step = 1; step <= step_count; ++step) {
    run_step(parent, step, encode(step), Opcode::create, "value");
  }
  const std::uint64_t byte_count = parent.get_capture_bytes();
  ObjectStore child;
  child.clone_objects(parent);
  child.narrow_range(HashRange().get_upper_half());
  parent.narrow_range(HashRange().get_lower_half());
  EXPECT_EQ(parent.get_capture_bytes() + child.get_capture_bytes(), byte_count);
  for (std::uint64_t step = 1; step <= step_count; ++step) {
    ObjectStore& half = child.get_range().contains(make_address(encode(step)).id_high) ? child : parent;
    ASSERT_EQ(run_step(half, step, encode(step), Opcode::create, "value").status, CallStatus::ok);
  }
}

TEST(SetUpSteps, RecordsAreFreedInALaterPhase) {
  ObjectState state;
  ObjectStore& store = state.get_store();
  run_step(store, 1, "x", Opcode::get_or_insert, Bytes(mebibyte, 'a'));
  state.execute_request({.kind = ObjectRequest::Kind::release_set_up_steps, .phase_index = 0});
  EXPECT_GT(store.get_capture_bytes(), 2 * mebibyte);
  state.execute_request({.kind = ObjectRequest::Kind::release_set_up_steps, .phase_index = 1});
  EXPECT_LT(store.get_capture_bytes(), 2 * mebibyte);
  EXPECT_EQ(run_step(store, 2, "x", Opcode::write, "late").status, CallStatus::cancelled);
}

TEST(SetUpSteps, ReadIsSentBesideItsAgreementAndReturnsAfterBoth) {
  for (const bool is_agreed : {true, false}) {
    const auto gateway = std::make_shared<ObjectGateway>([] {});
    gateway->begin_generation(0);
    WorkerAccess access(gateway);
    access.begin_phase({});
    const CallPointer read = make_call({.address = make_address("x")}, bytes_type, Opcode::read, {});
    access.start_call(read, true);
    const std::vector<CallPointer> calls = gateway->take_calls();
    ASSERT_EQ(calls.size(), 2U);
    complete_call(*calls[0], CallStatus::ok, "value");
    EXPECT_EQ(read->is_done, 0U);
    complete_call(*calls[1], CallStatus::ok, is_agreed ? calls[1]->argument : encode(std::uint64_t{0}));
    ASSERT_EQ(read->is_done, 1U);
    EXPECT_EQ(read->status, is_agreed ? CallStatus::ok : CallStatus::nondeterministic_set_up);
    EXPECT_EQ(read->result, is_agreed ? "value" : "");
  }
}

TEST(SetUpSteps, ReadDoesNotOvertakeAnUpdateThatAwaitsItsAgreement) {
  const auto gateway = std::make_shared<ObjectGateway>([] {});
  gateway->begin_generation(0);
  WorkerAccess access(gateway);
  access.begin_phase({});
  for (const Opcode opcode : {Opcode::write, Opcode::read}) {
    access.start_call(make_call({.address = make_address("x")}, bytes_type, opcode, {}), true);
  }
  for (const CallPointer& call : gateway->take_calls()) {
    EXPECT_EQ(call->opcode, Opcode::agree_on_value);
  }
}

using Counter = GlobalRef<Register<std::int64_t>>;
using TextConstant = GlobalRef<Constant<std::string>>;

/// Runs executions of set-up code against many shards.
class RepeatedSetUp : public testing::Test {
 protected:
  using SetUpCode = std::function<void(SetupContext&)>;

  /// Returns the name of the error that ends `set_up`, or nothing. `round` is that before the phase.
  std::string run_set_up(std::uint64_t phase_index, const SetUpCode& set_up, Bytes round = {}) {
    phase_ = {.index = phase_index, .input = SharedBytes(std::move(round))};
    gateway_->begin_generation(phase_index);
    WorkerAccess access(gateway_);
    access.begin_phase(phase_);
    try {
      access.run_set_up(phase_, [&] {
        SetupContext context(&access);
        set_up(context);
        return PhaseOutcome{};
      });
    } catch (const ObjectError& error) {
      return std::string(error.get_name());
    }
    return {};
  }

  ObjectStore& get_store(const ObjectAddress& address) {
    return stores_.at((address.id_high >> 8U) % stores_.size());
  }

  void create_counters() {
    run_set_up(0, [](SetupContext& context) {
      Counter("x").create(context, 0);
      Counter("y").create(context, 0);
    });
  }

  void expect_counters(std::int64_t expected_x, std::int64_t expected_y) {
    EXPECT_EQ(run_set_up(100,
                         [&](SetupContext& context) {
                           EXPECT_EQ(Counter("x").read(context), expected_x);
                           EXPECT_EQ(Counter("y").read(context), expected_y);
                         }),
              "");
  }

 private:
  OperationResult execute_call(const Call& call, ObjectStore& store) const {
    return call.set_up_step != 0 ? store.execute_set_up_step(make_operation(call), phase_.index)
                                 : store.execute_operation(make_operation(call));
  }

  void execute_calls() {
    for (const CallPointer& call : gateway_->take_calls()) {
      if (!is_broadcast(call->opcode)) {
        const OperationResult result = execute_call(*call, get_store(call->key.address));
        complete_call(*call, result.status, result.bytes);
        continue;
      }
      Bytes results;
      CallStatus status = CallStatus::ok;
      for (ObjectStore& store : stores_) {
        const OperationResult result = execute_call(*call, store);
        status = std::max(status, result.status);
        results += result.bytes;
      }
      complete_call(*call, status, results);
    }
  }

  Phase phase_;
  std::array<ObjectStore, 64> stores_;
  std::shared_ptr<ObjectGateway> gateway_ = std::make_shared<ObjectGateway>([this] { execute_calls(); });
};

TEST_F(RepeatedSetUp, ShiftedOrChangedCallFailsWithoutAnEffectOnAnyShard) {
  const SetUpCode add_to_x = [](SetupContext& context) { Counter("x").fetch_add(context, 1); };
  const SetUpCode add_to_y = [](SetupContext& context) { Counter("y").fetch_add(context, 1); };
  const SetUpCode read_and_add = [&](SetupContext& context) {
    std::ignore = Counter("y").read(context);
    add_to_x(context);
  };
  create_counters();
  std::uint64_t phase_index = 0;
  for (const auto& [first, second] : {std::pair(add_to_x, read_and_add), std::pair(read_and_add, add_to_x),
                                      std::pair(add_to_x, add_to_y)}) {
    phase_index += 2;
    EXPECT_EQ(run_set_up(phase_index, first), "");
    EXPECT_EQ(run_set_up(phase_index, second), "nondeterministic_set_up");
    EXPECT_EQ(run_set_up(phase_index, first), "");
  }
  expect_counters(3, 0);
}

TEST_F(RepeatedSetUp, OtherEncodingOfAConstantOrOfAnEntryShiftsNoCall) {
  create_counters();
  for (const std::size_t size : {2 * piece_bytes, std::size_t{1}, 4 * piece_bytes}) {
    EXPECT_EQ(run_set_up(2,
                         [size](SetupContext& context) {
                           const TextConstant constant(context, std::string(size, 'a'));
                           EXPECT_EQ(Counter("x").fetch_add(context, 1), 0);
                           EXPECT_EQ(constant.read(context).size(), size);
                           constant.destroy(context);
                           const GlobalRef<Table<int, std::size_t>> table("table");
                           EXPECT_EQ(table.get_or_insert(context, 0, size), 2 * piece_bytes);
                           EXPECT_EQ(Counter("y").fetch_add(context, 1), 0);
                         }),
              "");
  }
  expect_counters(1, 1);
}

TEST_F(RepeatedSetUp, ConstantOfEitherExecutionKeepsThoseThatItRefersTo) {
  using Outer = GlobalRef<Constant<std::pair<int, TextConstant>>>;
  const GlobalRef<Table<int, Outer>> table("table");
  std::uint64_t phase_index = 0;
  for (const int is_first_complete : {0, 1}) {
    TextConstant inner;
    Outer outer;
    run_set_up(phase_index += 2,
               [&](SetupContext& context) { inner = {context, std::to_string(is_first_complete)}; });
    phase_index += 2;
    for (const int execution_index : {0, 1}) {
      const auto set_up = [&](SetupContext& context) {
        outer = {context, std::pair(execution_index, inner)};
        if (is_first_complete == 0) {
          outer = table.get_or_insert(context, 0, outer);
          if (execution_index == 0) {
            throw_object_error(CallStatus::cancelled);
          }
        }
      };
      EXPECT_EQ(run_set_up(phase_index, set_up, encode(inner)),
                is_first_complete + execution_index == 0 ? "cancelled" : "");
    }
    const auto read_inner = [&](SetupContext& context) {
      EXPECT_EQ(outer.read(context).second.read(context), std::to_string(is_first_complete));
    };
    EXPECT_EQ(run_set_up(phase_index += 2, read_inner, encode(outer)), "");
  }
}

TEST_F(RepeatedSetUp, FindsTheStepsOfASnapshotThatNumbersAllCallsInOneSequence) {
  create_counters();
  const ObjectAddress address = make_address("x");
  // The constant had three chunks.
  for (const std::uint64_t call_number : {4, 5, 6}) {
    get_store(address).execute_set_up_step({{.key = {.address = address},
                                             .type = counter_type,
                                             .set_up_step = call_number,
                                             .opcode = Opcode::fetch_add},
                                            encode(std::int64_t{1})},
                                           2);
  }
  get_store(address).mark_earlier_steps();
  for (const std::size_t size : {std::size_t{1}, 2 * piece_bytes, 3 * piece_bytes}) {
    EXPECT_EQ(run_set_up(2,
                         [size](SetupContext& context) {
                           std::ignore = TextConstant(context, std::string(size, 'a'));
                           for (std::int64_t expected = 0; expected < 5; ++expected) {
                             EXPECT_EQ(Counter("x").fetch_add(context, 1), expected);
                           }
                         }),
              "");
  }
  expect_counters(5, 0);
}

}  // namespace
}  // namespace lifeline::detail
