// The named scenarios of rules R220 and R221: no repeated task undoes the update of a client.
#include <set>

#include "../unit/known_issue.hpp"
#include "client_scenario.hpp"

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

  /// Discards the previous task, like a rollback.
  void begin_task() {
    process_ = &get_cluster().get_process(get_view().members.back().id);
    task_.emplace(process_->get_objects().get_gateway());
    task_->begin_phase({.index = get_view().phase.index});
  }

  void run_task_call(const CallPointer& call) {
    task_->start_call(call, false);
    wait_for_result(call);
  }

  void run_task_update(Opcode opcode, std::int64_t operand) {
    run_task_call(make_integer_call(0, opcode, encode(operand)));
  }

  /// Delivers the confirmations that the task's checkpoint would carry.
  void commit_task() {
    const Bytes batch = task_->take_deferred_updates();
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

  bool is_waiting(const CallPointer& call) {
    return !get_cluster().run_until([&] { return call->is_done != 0; }, 700ms);
  }

  CallPointer start_client_call(const CallPointer& call) {
    get_objects().get_client().submit_call(call);
    return call;
  }

 private:
  Process* process_ = nullptr;
  std::optional<WorkerAccess> task_;
};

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
  run_task_update(Opcode::update_min, 3);
  commit_task();
  std::int64_t expected_value = 100;
  for (const CallPointer& decrement : decrements) {
    EXPECT_EQ(wait_for_result(decrement), encode(expected_value--));
  }
}

TEST_P(UncommittedUpdate, WriteWaitsForAnUpdateWithoutEffect) {
  run_task_update(Opcode::update_min, 60);
  expect_known_issue(!is_waiting(start_call(0, Opcode::write, encode(100L))),
                     "a repetition of the update would lower the acknowledged value");
}

TEST(UncommittedUpdateExpiry, R220EndOfThePhaseReleasesTheUpdateOfARolledBackTask) {
  const ObjectKey key{.address = make_address("x")};
  const auto make_integer_operation = [&](Opcode opcode, BytesView argument) {
    return Operation{{.key = key, .type = get_type_id<Register<std::int64_t>>(), .opcode = opcode}, argument};
  };
  ObjectStore store;
  const auto run_client_call = [&](Opcode opcode, ClientId client) {
    return store.execute_client_operation(make_integer_operation(opcode, encode(50L)), client).status;
  };
  run_client_call(Opcode::create, 1);
  store.execute_task_operation(
      make_integer_operation(Opcode::provisional_update,
                             encode(ProvisionalUpdate{{}, Opcode::update_min, encode(3L)})),
      7);
  EXPECT_EQ(run_client_call(Opcode::write, 1), CallStatus::uncommitted_update);
  EXPECT_EQ(run_client_call(Opcode::read, 2), CallStatus::still_provisional);
  EXPECT_EQ(store.find_set_up_phase(UINT64_MAX), 7U);
  store.advance_set_up_phase(8);
  EXPECT_EQ(store.find_set_up_phase(UINT64_MAX), std::nullopt);
  EXPECT_EQ(run_client_call(Opcode::write, 2), CallStatus::ok);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UncommittedUpdate, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
