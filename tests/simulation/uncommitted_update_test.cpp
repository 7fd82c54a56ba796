// The named scenarios of rules R220 and R221: no repeated task undoes the update of a client.
#include <set>

#include "../unit/known_issue.hpp"
#include "client_scenario.hpp"
#include "model/model_workers.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail::simulator {
namespace {

struct ItemSet {
  static constexpr std::string_view name = "item_set";
  std::set<int> items;
};

struct InsertItem {
  static constexpr std::string_view name = "insert_item";
  int item = 0;
  void apply(ItemSet& set) const { set.items.insert(item); }
};

struct EraseItem {
  static constexpr std::string_view name = "erase_item";
  int item = 0;
  void apply(ItemSet& set) const { set.items.erase(item); }
};

template <typename Operation>
CallPointer make_set_call(const Operation& operation) {
  require_operations<ItemSet, ItemSet, Operation>();
  return make_call({.address = make_address("items")}, get_type_id<ItemSet>(), get_opcode<Operation>(),
                   encode(operation));
}

/// A worker whose running task the test names.
class NamedTaskAccess final : public WorkerAccess {
 public:
  using WorkerAccess::WorkerAccess;

  Bytes task_name = "first";

 private:
  [[nodiscard]] Bytes encode_running_task() const override { return task_name; }
};

/// Integers 0 and 1 start at 50. The test controls when one task commits.
class UncommittedUpdate : public ClientScenario {
 protected:
  UncommittedUpdate() {
    get_settings().job.object_shard_count = 1;
    start_run(7, 20s);
    run_call(0, Opcode::create, encode(50L), GetParam() == 1 ? get_view().members.at(1).id : NodeId::none);
    run_call(1, Opcode::create, encode(50L));
    begin_task();
  }

  /// Discards the previous task. `member_index` counts from the last member.
  void begin_task(int member_index = 0) {
    process_ = &get_cluster().get_process((get_view().members.rbegin() + member_index)->id);
    task_.emplace(process_->get_objects().get_gateway());
    task_->begin_phase({.index = get_view().phase.index});
  }

  NamedTaskAccess& get_task() { return task_.value(); }
  Process& get_task_process() { return *process_; }

  void run_task_call(const CallPointer& call) {
    task_->start_call(call, false);
    wait_for_result(call);
  }

  void run_task_update(Opcode opcode, std::int64_t operand) {
    run_task_call(make_integer_call(0, opcode, encode(operand)));
  }

  /// Delivers the confirmations that the task's checkpoint would carry.
  void commit_task() { deliver_confirmations(task_->take_deferred_updates()); }

  void deliver_confirmations(BytesView batch) {
    visit_operations(batch, [this](const Operation& wrapper) {
      visit_operations(wrapper.argument, [this](const Operation& operation) {
        run_task_call(make_call(operation.key, operation.type, operation.opcode, Bytes(operation.argument)));
      });
    });
  }

  void crash_process(Process& process) {
    const NodeId id = process.get_id();
    get_faults().crash_processes({&process}, CloseMode::reset);
    wait_until([&] { return get_view().find_member(id) == nullptr; });
    get_cluster().run_for(100ms);
  }

  void crash_task_node() {
    crash_process(*process_);
    begin_task();
  }

  /// Rolls the task back, but keeps its node.
  void roll_back_task() {
    const ShardId shard = get_view().find_member(process_->get_id())->task_shard;
    const Term term = get_view().get_shard(shard).term;
    dynamic_cast<ModelWorkers&>(process_->get_workers()).request_rollback();
    wait_until([&] { return process_->get_node().get_view()->get_shard(shard).term != term; });
    begin_task();
  }

  bool is_waiting(const CallPointer& call) {
    return !get_cluster().run_until([&] { return call->is_done != 0; }, 700ms);
  }

  CallPointer start_client_call(const CallPointer& call) {
    get_objects().get_client().submit_call(call);
    return call;
  }

 private:
  Process* process_ = nullptr;
  std::optional<NamedTaskAccess> task_;
};

TEST_P(UncommittedUpdate, R221CreationWithAHomeFollowsARefusedUpdate) {
  run_task_call(make_integer_call(1, Opcode::update_min, encode(3L)));
  const CallPointer write = start_call(1, Opcode::write, encode(100L));
  const CallPointer creation = start_call(1, Opcode::create, encode(0L), get_view().members.at(1).id);
  const CallPointer read = start_call(1, Opcode::read);
  EXPECT_TRUE(is_waiting(write));
  commit_task();
  EXPECT_EQ(wait_for_result(read), encode(100L));
  EXPECT_EQ(creation->status, CallStatus::already_exists);
}

TEST_P(UncommittedUpdate, R220CommitReleasesTheUpdateOfATaskThatWasRolledBackRepeatedly) {
  for (int count = 0; count < 3; ++count) {
    run_task_update(Opcode::update_min, 3);
    roll_back_task();
  }
  run_task_update(Opcode::update_min, 3);
  const CallPointer write = start_call(0, Opcode::write, encode(100L));
  EXPECT_TRUE(is_waiting(write));
  commit_task();
  wait_for_result(write);
}

TEST_P(UncommittedUpdate, R220EachConflictingUpdateWaitsForTheCommit) {
  for (const auto& [task_opcode, opposite_opcode, sign] :
       {std::tuple(Opcode::update_min, Opcode::update_max, 1L),
        std::tuple(Opcode::update_max, Opcode::update_min, -1L)}) {
    for (const auto& [opcode, argument] :
         {std::pair(Opcode::write, encode(9 * sign)), std::pair(Opcode::fetch_add, encode(9 * sign)),
          std::pair(opposite_opcode, encode(9 * sign)),
          std::pair(Opcode::compare_exchange, encode(encode(0L), 9 * sign))}) {
      run_call(0, Opcode::write, encode(sign));
      run_task_update(task_opcode, 0);
      const CallPointer call = start_call(0, opcode, argument);
      EXPECT_TRUE(is_waiting(call));
      commit_task();
      wait_for_result(call);
      EXPECT_EQ(run_call(0, Opcode::read), encode(9 * sign));
    }
  }
}

TEST_P(UncommittedUpdate, R220UpdatesThatNoRepetitionUndoesProceed) {
  run_task_update(Opcode::update_min, 30);
  run_call(0, Opcode::compare_exchange, encode(encode(0L), 100L));
  run_call(0, Opcode::update_min, encode(20L));
  run_call(0, Opcode::write, encode(25L));
  EXPECT_EQ(run_call(0, Opcode::fetch_add, encode(5L)), encode(25L));
}

TEST_P(UncommittedUpdate, R220WriteWaitsForEachRepeatedTask) {
  run_task_update(Opcode::update_min, 5);
  run_task_update(Opcode::update_min, 3);
  const CallPointer write = start_call(0, Opcode::write, encode(100L));
  crash_task_node();
  run_task_update(Opcode::update_min, 3);
  commit_task();
  EXPECT_TRUE(is_waiting(write));
  run_task_update(Opcode::update_min, 5);
  EXPECT_TRUE(is_waiting(write));
  commit_task();
  wait_for_result(write);
  EXPECT_EQ(run_call(0, Opcode::read), encode(100L));
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(UncommittedUpdate, R220UpdatesBeyondTheListAreSummarized) {
  for (std::int64_t operand = 0; operand >= -400; --operand) {
    run_task_update(Opcode::update_min, operand);
  }
  run_call(0, Opcode::write, encode(-500L));
  run_call(0, Opcode::write, encode(-400L));
  const CallPointer write = start_call(0, Opcode::write, encode(-399L));
  EXPECT_TRUE(is_waiting(write));
  commit_task();
  wait_for_result(write);
  run_call(0, Opcode::write, encode(100L));
}

TEST_P(UncommittedUpdate, R220OperationOfTheUserWaitsOnlyIfTheRepetitionWouldUndoIt) {
  run_task_call(make_set_call(VerifiedOperation<InsertItem>{{1}}));
  wait_for_result(start_client_call(make_set_call(InsertItem{2})));
  wait_for_result(start_client_call(make_set_call(EraseItem{2})));
  const CallPointer erasure = start_client_call(make_set_call(EraseItem{1}));
  crash_task_node();
  run_task_call(make_set_call(VerifiedOperation<InsertItem>{{1}}));
  EXPECT_TRUE(is_waiting(erasure));
  commit_task();
  wait_for_result(erasure);
}

TEST_P(UncommittedUpdate, WriteSucceedsWhileTasksKeepUpdating) {
  run_task_update(Opcode::update_min, 3);
  const CallPointer write = start_call(0, Opcode::write, encode(100L));
  while (is_waiting(write)) {
    const Bytes confirmations = get_task().take_deferred_updates();
    run_task_update(Opcode::update_min, 3);
    deliver_confirmations(confirmations);
  }
  expect_known_issue(write->status == CallStatus::uncommitted_update, "one update is always uncommitted");
}

TEST_P(UncommittedUpdate, WriteSucceedsAfterTheRepetitionOfMoreUpdatesThanTheListHolds) {
  const auto run_task = [this] {
    for (int count = 0; count < 400; ++count) {
      run_task_update(Opcode::update_min, 3);
    }
  };
  run_task();
  roll_back_task();
  run_task();
  commit_task();
  const CallPointer write = start_call(0, Opcode::write, encode(100L));
  wait_until([&] { return write->is_done != 0; });
  expect_known_issue(write->status == CallStatus::uncommitted_update,
                     "no repetition confirms an update that was only counted");
}

TEST_P(UncommittedUpdate, R220UpdateFailsWithoutEffectAtTheTimeout) {
  run_task_update(Opcode::update_min, 3);
  const Time start_time = get_cluster().get_time();
  const CallPointer write = start_call(0, Opcode::write, encode(100L));
  const CallPointer addition = start_call(0, Opcode::fetch_add, encode(1L));
  EXPECT_EQ(run_call(0, Opcode::read), encode(3L));
  EXPECT_GE(get_cluster().get_time() - start_time, ModelClient::update_timeout);
  EXPECT_LT(get_cluster().get_time() - start_time, ModelClient::update_timeout + 1s);
  EXPECT_EQ(write->status, CallStatus::uncommitted_update);
  EXPECT_EQ(addition->status, CallStatus::uncommitted_update);
  commit_task();
  EXPECT_EQ(run_call(0, Opcode::read), encode(3L));
}

TEST_P(UncommittedUpdate, R221CallsOnTheObjectKeepTheirOrderAndOthersProceed) {
  run_task_update(Opcode::update_min, 3);
  const CallPointer write = start_call(0, Opcode::write, encode(100L));
  std::vector<CallPointer> decrements;
  for (int count = 0; count < 40; ++count) {
    decrements.push_back(start_call(0, Opcode::fetch_add, encode(-1L)));
    get_cluster().run_for(count * count * 10us);
  }
  EXPECT_EQ(run_call(1, Opcode::fetch_add, encode(1L)), encode(50L));
  const auto shard = std::ranges::find(get_view().shards, ShardKind::objects, &ShardConfig::kind);
  crash_process(get_cluster().get_process(shard->get_primary()));
  EXPECT_TRUE(is_waiting(write));
  begin_task();
  roll_back_task();
  run_task_update(Opcode::update_min, 3);
  commit_task();
  std::int64_t expected_value = 100;
  for (const CallPointer& decrement : decrements) {
    EXPECT_EQ(wait_for_result(decrement), encode(expected_value--));
  }
}

// Each reply waits for a snapshot, so calls that were repeated singly would take one snapshot each.
TEST_P(UncommittedUpdate, R221CallsThatHaveWaitedLongAreRepeatedTogether) {
  run_task_update(Opcode::update_min, 3);
  std::vector<CallPointer> calls = {start_call(0, Opcode::write, encode(100L))};
  while (calls.size() < 200) {
    calls.push_back(start_call(0, Opcode::fetch_add, encode(1L)));
  }
  get_cluster().run_for(ModelClient::update_timeout * 3 / 4);
  commit_task();
  const SnapshotId first_snapshot = get_view().recovery.saved_snapshot;
  while (calls.back()->is_done == 0) {
    run_task_update(Opcode::update_min, 1000);
    commit_task();
  }
  EXPECT_EQ(wait_for_result(calls.back()), encode(298L));
  EXPECT_LE(get_view().recovery.saved_snapshot - first_snapshot, 20U);
}

TEST_P(UncommittedUpdate, R220WriteWaitsForAnUpdateWithoutEffect) {
  for (const auto& [opcode, sign] : {std::pair(Opcode::update_min, 1L), std::pair(Opcode::update_max, -1L)}) {
    run_call(0, Opcode::write, encode(3 * sign));
    run_task_update(opcode, 5 * sign);
    run_call(0, Opcode::write, encode(4 * sign));
    const CallPointer write = start_call(0, Opcode::write, encode(10 * sign));
    EXPECT_TRUE(is_waiting(write));
    crash_task_node();
    run_task_update(opcode, 5 * sign);
    EXPECT_TRUE(is_waiting(write));
    commit_task();
    wait_for_result(write);
    EXPECT_EQ(run_call(0, Opcode::read), encode(10 * sign));
  }
}

TEST_P(UncommittedUpdate, R220OperationOfTheUserWithoutEffectIsNotRepeatedAfterItsInverse) {
  wait_for_result(start_client_call(make_set_call(InsertItem{1})));
  run_task_call(make_set_call(VerifiedOperation<InsertItem>{{1}}));
  const CallPointer erasure = start_client_call(make_set_call(EraseItem{1}));
  EXPECT_TRUE(is_waiting(erasure));
  commit_task();
  wait_for_result(erasure);
}

TEST_P(UncommittedUpdate, R220EqualUpdateOfAnotherTaskIsNoRepetition) {
  run_task_update(Opcode::update_min, 3);
  crash_task_node();
  get_task().task_name = "second";
  run_task_update(Opcode::update_min, 3);
  commit_task();
  const CallPointer write = start_call(0, Opcode::write, encode(100L));
  EXPECT_TRUE(is_waiting(write));
  get_task().task_name = "first";
  run_task_update(Opcode::update_min, 3);
  commit_task();
  wait_for_result(write);
}

TEST_P(UncommittedUpdate, R220CommitOfAnEqualTaskReleasesNoRunningOne) {
  for (const int member_index : {0, 1}) {
    for (const bool is_later_first : {false, true}) {
      run_call(0, Opcode::write, encode(50L));
      std::vector<Bytes> confirmations;
      for (const int index : {0, member_index}) {
        begin_task(index);
        run_task_update(Opcode::update_min, 3);
        confirmations.push_back(get_task().take_deferred_updates());
      }
      deliver_confirmations(confirmations.at(is_later_first ? 1 : 0));
      const CallPointer write = start_call(0, Opcode::write, encode(100L));
      EXPECT_TRUE(is_waiting(write));
      deliver_confirmations(confirmations.at(is_later_first ? 0 : 1));
      wait_for_result(write);
    }
  }
}

TEST_P(UncommittedUpdate, R220PublicationConfirmsNoCallThatIsStillPending) {
  run_task_update(Opcode::update_min, 5);
  const CallPointer update = make_integer_call(0, Opcode::update_min, encode(3L));
  get_task().start_call(update, false);
  const Bytes confirmations = get_task().take_deferred_updates();
  wait_for_result(update);
  deliver_confirmations(confirmations);
  const CallPointer write = start_call(0, Opcode::write, encode(4L));
  EXPECT_TRUE(is_waiting(write));
  commit_task();
  wait_for_result(write);
}

TEST_P(UncommittedUpdate, R220EachOfTwoEqualTasksMustBeRepeated) {
  run_task_update(Opcode::update_min, 3);
  run_task_update(Opcode::update_min, 3);
  roll_back_task();
  const CallPointer write = start_call(0, Opcode::write, encode(100L));
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(is_waiting(write));
    run_task_update(Opcode::update_min, 3);
    commit_task();
  }
  wait_for_result(write);
}

TEST_P(UncommittedUpdate, R220TaskWithoutAnEncodingConfirmsOnlyItsOwnExecution) {
  const auto run_unnamed_task = [this](std::int64_t operand) {
    get_task().task_name.clear();
    run_task_update(Opcode::update_min, operand);
  };
  run_unnamed_task(60);
  commit_task();
  run_call(0, Opcode::write, encode(70L));
  run_unnamed_task(80);
  crash_task_node();
  run_unnamed_task(80);
  commit_task();
  EXPECT_TRUE(is_waiting(start_call(0, Opcode::write, encode(100L))));
}

TEST_P(UncommittedUpdate, R222UpdateOfARolledBackTaskIsCancelled) {
  NamedTaskAccess old_task(get_task_process().get_objects().get_gateway());
  old_task.begin_phase({.index = get_view().phase.index});
  roll_back_task();
  run_task_update(Opcode::update_min, 3);
  commit_task();
  run_call(0, Opcode::write, encode(100L));
  const CallPointer late_update = make_integer_call(0, Opcode::update_min, encode(3L));
  old_task.start_call(late_update, false);
  wait_until([&] { return late_update->is_done != 0; });
  EXPECT_EQ(late_update->status, CallStatus::cancelled);
  EXPECT_EQ(run_call(0, Opcode::read), encode(100L));
}

class UncommittedUpdateStore : public testing::Test {
 protected:
  template <typename Value = std::int64_t>
  static Operation make_register_operation(Opcode opcode, BytesView argument) {
    return {{.key = get_key(), .type = get_type_id<Register<Value>>(), .opcode = opcode}, argument};
  }

  static ObjectKey get_key() { return {.address = make_address("x")}; }

  CallStatus run_client_call(Opcode opcode, ClientId client, std::int64_t operand = 50) {
    return store_.execute_client_operation(make_register_operation(opcode, encode(operand)), client).status;
  }

  template <typename Value = std::int64_t>
  CallStatus lower_value(const Value& operand) {
    require_operations<Register<Value>, Value, ArithmeticOperation<Value, Opcode::update_min>>();
    const Bytes argument = encode(ProvisionalUpdate{{}, Opcode::update_min, encode(operand)});
    Operation update = make_register_operation<Value>(Opcode::provisional_update, argument);
    update.origin = UpdateOrigin();
    return store_.execute_task_operation(update, 7, {}).status;
  }

  void TearDown() override { unmark_network_thread(); }

  ObjectStore store_;
};

TEST_F(UncommittedUpdateStore, R220EndOfThePhaseReleasesTheUpdateOfARolledBackTask) {
  run_client_call(Opcode::create, 1);
  lower_value(3L);
  EXPECT_EQ(run_client_call(Opcode::write, 1), CallStatus::uncommitted_update);
  EXPECT_EQ(run_client_call(Opcode::read, 2), CallStatus::still_provisional);
  EXPECT_EQ(store_.find_set_up_phase(UINT64_MAX), 7U);
  store_.advance_set_up_phase(8);
  EXPECT_EQ(store_.find_set_up_phase(UINT64_MAX), std::nullopt);
  EXPECT_EQ(run_client_call(Opcode::write, 2), CallStatus::ok);
}

TEST_F(UncommittedUpdateStore, NetworkThreadDecidesOnNumbersLikeTheExecutor) {
  mark_network_thread();
  run_client_call(Opcode::create, 1);
  for (std::int64_t operand = 1000; operand >= 3; --operand) {
    ASSERT_EQ(lower_value(operand), CallStatus::needs_confirmation);
  }
  EXPECT_EQ(run_client_call(Opcode::write, 1, 2), CallStatus::ok);
  EXPECT_EQ(run_client_call(Opcode::write, 1, 4), CallStatus::uncommitted_update);
}

TEST_F(UncommittedUpdateStore, WriteThatIsComparedByUserCodeIsNotBrief) {
  const Bytes value = encode(std::string("b"));
  Bytes batch;
  append_operation(batch, make_register_operation<std::string>(Opcode::write, value), value);
  store_.execute_operation(make_register_operation<std::string>(Opcode::create, value));
  EXPECT_TRUE(store_.is_brief_batch(batch));
  ASSERT_EQ(lower_value(std::string("a")), CallStatus::needs_confirmation);
  EXPECT_FALSE(store_.is_brief_batch(batch));
}

TEST_F(UncommittedUpdateStore, RetryOfARefusedUpdateRequiresNoFurtherSnapshot) {
  run_client_call(Opcode::create, 1);
  lower_value(3L);
  store_.get_stamps().on_capture(1);
  EXPECT_EQ(run_client_call(Opcode::write, 1), CallStatus::uncommitted_update);
  EXPECT_EQ(run_client_call(Opcode::resume_calls, 1), CallStatus::ok);
  EXPECT_EQ(store_.get_stamps().get_stamps(get_key()).value, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UncommittedUpdate, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
