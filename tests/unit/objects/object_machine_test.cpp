#include "object_store/object_machine.hpp"

#include <gtest/gtest.h>

#include <random>

#include "lifeline/global_ref.hpp"
#include "object_store/packed_updates.hpp"
#include "object_store/request_stream.hpp"
#include "replication/replica.hpp"

namespace lifeline::detail {
namespace {

const TypeId integer_type = get_type_id<Register<std::int64_t>>();

Operation make_test_operation(std::uint64_t index, Opcode opcode, BytesView argument = {}) {
  return {{.key = {.address = make_address(encode(index))}, .type = integer_type, .opcode = opcode},
          argument};
}

template <typename Target>
std::size_t restore_capture(StateCapture& capture, Target& target) {
  std::size_t max_piece_size = 0;
  while (const std::optional<SplicedBytes> piece = capture.read_piece()) {
    target.restore_piece(join_splices(*piece).get_view());
    max_piece_size = std::max(max_piece_size, piece->size());
  }
  return max_piece_size;
}

/// A backup never takes its updates, and may become the primary.
TEST(ObjectStore, AnnouncesNoRecreatedRecordThatNobodyWatches) {
  using State = MinimumRecord<std::int64_t>;
  ObjectStore store;
  const auto execute = [&store](Opcode opcode, BytesView argument) {
    Operation operation = make_test_operation(0, opcode, argument);
    operation.type = get_type_id<State>();
    ASSERT_EQ(store.execute_operation(operation).status, CallStatus::ok);
  };
  execute(Opcode::watch, encode(State{}));
  execute(Opcode::write, encode(State{5}));
  execute(Opcode::destroy, {});
  execute(Opcode::create, encode(State{}));
  EXPECT_TRUE(store.take_bound_updates().empty());
  execute(Opcode::watch, encode(State{}));
  execute(Opcode::write, encode(State{4}));
  EXPECT_EQ(store.take_bound_updates().size(), 1);
}

TEST(ObjectStore, MatchesAMapAndCapturesAreUnaffectedByLaterChanges) {
  constexpr std::uint64_t key_count = 20'000;
  using Model = std::map<std::uint64_t, Bytes>;
  ObjectStore store;
  Model model;
  std::vector<std::pair<Model, std::unique_ptr<StateCapture>>> captures;
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp, cert-msc32-c)
  for (int step = 1; step <= 100'000; ++step) {
    const std::uint64_t index = random() % key_count;
    const Bytes value(random() % 60, static_cast<char>(step));
    if (random() % 3 == 0) {
      store.execute_operation(make_test_operation(index, Opcode::destroy));
      model.erase(index);
    } else {
      const Opcode opcode = model.insert_or_assign(index, value).second ? Opcode::create : Opcode::write;
      ASSERT_EQ(store.execute_operation(make_test_operation(index, opcode, value)).status, CallStatus::ok);
    }
    if (step % 25'000 == 0) {
      captures.emplace_back(model, store.capture_state());
    }
  }
  for (const auto& [expected, capture] : captures) {
    ObjectStore copy;
    EXPECT_LT(restore_capture(*capture, copy), piece_bytes + 100);
    EXPECT_EQ(copy.get_object_count(), expected.size());
    for (const auto& [index, value] : expected) {
      ASSERT_EQ(copy.execute_operation(make_test_operation(index, Opcode::read)).bytes, value);
    }
  }
}

TEST(ObjectStore, EntryWithAValueOf8BytesTakesUnder48) {
  ObjectStore store;
  for (std::uint64_t index = 1; index <= 100'000; ++index) {
    store.execute_operation(make_test_operation(index, Opcode::get_or_insert, encode(index)));
    ASSERT_LT(store.get_memory_bytes(), 2000 + (48 * index));
  }
}

/// Counts the bytes that are encoded or decoded, and fails a `combine` half-way on request.
struct CountedText {
  static inline std::size_t serialized_byte_count = 0;
  std::string text;

  void encode(Encoder& encoder) const {
    encoder.write(text);
    serialized_byte_count += text.size();
  }
  void decode(Decoder& decoder) {
    decoder.read_into(text);
    serialized_byte_count += text.size();
  }
  void combine(const CountedText& other) {
    text += other.text;
    if (other.text == "throw") {
      throw std::runtime_error("refused");
    }
  }
};

CallStatus add_text(ObjectStore& store, std::string text) {
  require_operations<Accumulator<CountedText>, CountedText, CombineOperation<CountedText>>();
  return store
      .execute_operation({{.key = {.address = make_address("text")},
                           .type = get_type_id<Accumulator<CountedText>>(),
                           .opcode = Opcode::combine},
                          encode(CountedText{std::move(text)})})
      .status;
}

std::string read_text(ObjectStore& store) {
  return decode<CountedText>(
             store.execute_operation({{.key = {.address = make_address("text")}}, {}}, true).bytes)
      .text;
}

TEST(LargeAccumulator, AddCostsItsOwnSize) {
  constexpr std::size_t total_size = 2'000'000;
  ObjectStore store;
  CountedText::serialized_byte_count = 0;
  for (std::size_t size = 0; size < total_size; size += 100) {
    ASSERT_EQ(add_text(store, std::string(100, 'a')), CallStatus::ok);
  }
  EXPECT_LT(CountedText::serialized_byte_count, 10 * total_size);
  EXPECT_EQ(read_text(store), std::string(total_size, 'a'));
}

TEST(LargeAccumulator, FailedAddChangesNothingAndCapturesHoldAllOthers) {
  ObjectStore store;
  const std::string start(10'000, 's');
  add_text(store, start);
  add_text(store, "a");
  EXPECT_EQ(add_text(store, "throw"), CallStatus::operation_failed);
  add_text(store, "b");
  EXPECT_EQ(add_text(store, std::string(max_object_size - 100, 'x')), CallStatus::too_large);
  add_text(store, "c");
  ObjectStore copy;
  restore_capture(*store.capture_state(), copy);
  for (ObjectStore* replica : {&store, &copy}) {
    add_text(*replica, "d");
    EXPECT_EQ(read_text(*replica), start + "abcd");
    EXPECT_EQ(replica->get_object_count(), 1U);
  }
}

TEST(ObjectStore, HalvesOfASplitHoldEachObjectOnceAndAreIndependent) {
  for (const std::uint64_t object_count : {0U, 3U, 5000U}) {
    ObjectStore lower;
    for (std::uint64_t index = 0; index < object_count; ++index) {
      lower.execute_operation(make_test_operation(index, Opcode::create, encode(index)));
    }
    ObjectStore upper;
    upper.clone_objects(lower);
    upper.narrow_range(HashRange().get_upper_half());
    for (std::uint64_t index = 0; index < object_count; ++index) {
      lower.execute_operation(make_test_operation(index, Opcode::write, encode(~index)));
    }
    lower.narrow_range(HashRange().get_lower_half());
    EXPECT_EQ(lower.get_object_count() + upper.get_object_count(), object_count);
    for (std::uint64_t index = 0; index < 2 * object_count; ++index) {
      const Operation insertion = make_test_operation(index, Opcode::get_or_insert, "new");
      const bool is_upper = upper.get_range().contains(insertion.key.address.id_high);
      ASSERT_EQ((is_upper ? upper : lower).execute_operation(insertion).bytes,
                index >= object_count ? "new" : encode(is_upper ? index : ~index));
    }
  }
}

TEST(ObjectStore, SetUpStepThatDiffersFromItsRecordFails) {
  ObjectStore store;
  const auto create = [&](BytesView value, std::uint64_t phase_index) {
    Operation operation = make_test_operation(0, Opcode::create, value);
    operation.set_up_step = 1;
    return store.execute_set_up_step(operation, phase_index).status;
  };
  EXPECT_EQ(create("a", 2), CallStatus::ok);
  EXPECT_EQ(create("a", 2), CallStatus::ok);
  EXPECT_EQ(create("b", 2), CallStatus::nondeterministic_set_up);
  EXPECT_EQ(create("a", 4), CallStatus::already_exists);
  EXPECT_EQ(create("a", 2), CallStatus::cancelled);
  EXPECT_EQ(store.get_object_count(), 1U);
}

/// Snapshots store addresses.
TEST(ObjectStore, HashesAreStable) {
  EXPECT_EQ(make_address("incumbent").id_high, 55007094328815271U);
}

TEST(PackedUpdates, RoundTripForMixedLayoutsAndPlainBatchesPassThrough) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp, cert-msc32-c)
  Bytes batch;
  for (int index = 0; index < 2000; ++index) {
    ObjectAddress address = make_address(encode(index));
    address.home_index = random() % 2;
    Bytes operand(random() % 3 * 100, '\0');
    std::generate_n(operand.begin(), random() % (operand.size() + 1),
                    [&] { return static_cast<char>(random() % 2); });
    append_deferred_update(batch, address, random() % 2, operand);
  }
  const Bytes packed = pack_updates(batch);
  EXPECT_EQ(unpack_updates(packed), batch);
  EXPECT_EQ(unpack_updates(batch), batch);
  EXPECT_THROW(unpack_updates(BytesView(packed).substr(0, packed.size() - 1)), DecodeError);
}

TEST(PackedUpdates, ConfirmationOfATaskUpdateMakesItsBatchUrgent) {
  Bytes batch;
  const auto append_operation_with = [&](Opcode opcode) {
    append_deferred_operation(
        batch, {{.key = {.address = make_address("a")}, .type = integer_type, .opcode = opcode}, ""});
  };
  append_operation_with(Opcode::note_provisional_read);
  EXPECT_FALSE(may_hold_confirmation(pack_updates(batch)));
  append_operation_with(Opcode::confirm_updates);
  EXPECT_TRUE(may_hold_confirmation(pack_updates(batch)));
  EXPECT_EQ(unpack_updates(pack_updates(batch)), batch);
}

TEST(PackedUpdates, SmallAdditionTakes14Bytes) {
  Bytes batch;
  append_deferred_update(batch, make_address("a"), integer_type, encode(1L));
  EXPECT_EQ(pack_updates(batch + batch).size() - pack_updates(batch).size(), 14U);
}

class Sessions : public testing::Test {
 protected:
  using Kind = ObjectRequest::Kind;

  Sessions() {
    apply_request({.kind = Kind::open_session, .operations = SharedBytes(encode(SessionOpening{}))});
    get_machine().get_state().get_store().execute_operation(
        make_test_operation(0, Opcode::create, encode(0L)));
  }

  ObjectMachine& get_machine() { return dynamic_cast<ObjectMachine&>(replica_->get_machine()); }

  std::optional<ObjectReply> apply_request(const ObjectRequest& request) {
    replica_->append_entry({.kind = LogEntry::Kind::command, .bytes = SharedBytes(encode(request))});
    return get_machine().take_execution()->reply;
  }

  /// Returns the previous value; -1 for no reply, and -2 for an unknown session.
  std::int64_t add_one(std::uint64_t sequence, std::uint64_t lowest_outstanding = 1) {
    Bytes operations;
    append_operation(operations, make_test_operation(0, Opcode::fetch_add), encode(1L));
    const std::optional<ObjectReply> reply = apply_request({.kind = Kind::in_session,
                                                            .session = 1,
                                                            .sequence = sequence,
                                                            .lowest_outstanding = lowest_outstanding,
                                                            .operations = SharedBytes(operations)});
    if (!reply || reply->is_session_unknown) {
      return reply ? -2 : -1;
    }
    return decode<std::int64_t>(decode<OperationResult>(reply->results.get_view()).bytes);
  }

  void move_shard() {
    const std::unique_ptr<StateCapture> capture = replica_->capture_state();
    replica_ = std::make_unique<Replica>(std::make_unique<ObjectMachine>(get_inline_executor()));
    restore_capture(*capture, *replica_);
  }

 private:
  std::unique_ptr<Replica> replica_ =
      std::make_unique<Replica>(std::make_unique<ObjectMachine>(get_inline_executor()));
};

TEST_F(Sessions, BatchesApplyOnceAndInOrderAcrossAMove) {
  EXPECT_EQ(add_one(2), -1);
  EXPECT_EQ(add_one(1), 0);
  EXPECT_EQ(add_one(2), 1);
  move_shard();
  EXPECT_EQ(add_one(1), 0);
  EXPECT_EQ(add_one(3, 2), 2);
  EXPECT_EQ(add_one(1), -1);
  EXPECT_EQ(add_one(2), 1);
}

TEST_F(Sessions, IdleTimeAccumulatesAcrossPrimariesAndResetsOnUse) {
  const auto run_idle_intervals = [&] {
    for (int index = 0; index < session_lease_count / expiry_interval_lease_count; ++index) {
      apply_request({.kind = Kind::expire_sessions});
      move_shard();
    }
  };
  run_idle_intervals();
  EXPECT_EQ(add_one(1), 0);
  run_idle_intervals();
  EXPECT_EQ(get_machine().get_session_count(), 1U);
  apply_request({.kind = Kind::expire_sessions});
  EXPECT_EQ(add_one(1), -2);
}

}  // namespace
}  // namespace lifeline::detail
