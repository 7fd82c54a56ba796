// Rule R105: the records of set-up steps take little memory, and a repeated step gets its first result.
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

}  // namespace
}  // namespace lifeline::detail
