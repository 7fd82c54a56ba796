// R243: a task's `finish` ends its round, which would otherwise take an hour. ShardChecker verifies that
// tasks are dropped only after the finish has committed, also in snapshots.
#include "object_store/object_machine.hpp"
#include "scenario.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail::simulator {
namespace {

class FinishRules : public Scenario {
 protected:
  /// The first worker reaches the finishing task after 3 s.
  FinishRules() {
    get_settings().workload.phase_task_counts = {20'000'000};
    get_settings().workload.finishing_task = 3000;
  }

  static bool has_finish(const Process& process) {
    return std::ranges::any_of(process.get_node().get_replicas(), [](const auto& entry) {
      const auto* machine = dynamic_cast<const TaskMachine*>(&entry.second->get_machine());
      return machine != nullptr && machine->has_finished_round(0);
    });
  }
};

TEST_P(FinishRules, EndsWithoutThePendingTasks) {
  start_nodes(6);
  wait_for_branch("chunks_dropped");
  wait_until([&] { return get_view().has_ended(); }, 1s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(FinishRules, KeepsTheResultsInChunksOfRelease04) {
  get_settings().workload.has_chunks_of_release_04 = true;
  start_nodes(6);
  wait_for_branch("old_results_extracted");
  get_faults().crash_processes({get_non_voters().back()}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(FinishRules, UncommittedFinishDropsNoTask) {
  get_settings().workload.phase_task_counts = {1'000'000};
  start_nodes(6);
  const auto find_finisher = [&]() -> Process* {
    const auto finisher = std::ranges::find_if(get_cluster().get_live_processes(),
                                               [](const Process* process) { return has_finish(*process); });
    return finisher == get_cluster().get_live_processes().end() ? nullptr : *finisher;
  };
  block_packets(
      [&](const Packet& packet) {
        const Process* finisher = packet.get_type() == MessageType::append ? find_finisher() : nullptr;
        return finisher != nullptr && packet.source == finisher->get_endpoint();
      },
      5s);
  wait_until([&] { return find_finisher() != nullptr; });
  get_cluster().run_for(200ms);
  EXPECT_FALSE(get_view().is_round_finished);
  get_faults().crash_processes({find_finisher()}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(FinishRules, UpdatesOfAbandonedTasksLeaveNoProvisionalValue) {
  get_settings().job.object_shard_count = 1;
  start_nodes(6);
  Process& process = *get_non_voters().back();
  WorkerAccess task(process.get_objects().get_gateway());
  task.begin_phase({.index = get_view().phase.index});
  std::vector<CallPointer> calls;
  for (std::int64_t value = 0; !get_view().has_ended(); ++value) {
    ASSERT_LT(get_cluster().get_time(), 20s);
    task.start_call(
        calls.emplace_back(make_call({.address = make_address("record")}, get_type_id<ModelRecord>(),
                                     Opcode::combine, encode(ModelRecord{value, value}))),
        false);
    get_cluster().run_for(200us);
  }
  EXPECT_EQ(calls.front()->is_done, 1U);
  const ShardConfig& shard = *std::ranges::find(get_view().shards, ShardKind::objects, &ShardConfig::kind);
  Process& home = get_cluster().get_process(shard.get_primary());
  home.get_executor().run_jobs();
  EXPECT_FALSE(dynamic_cast<ObjectMachine&>(home.get_node().get_replicas().at(shard.id)->get_machine())
                   .get_state()
                   .get_store()
                   .has_marks());
  for (const CallPointer& call : calls) {
    call->on_provisional = nullptr;  // It refers to `task`.
  }
}

TEST_P(FinishRules, NextRoundReadsNoValueOfAnAbandonedTask) {
  get_settings().workload.phase_task_counts.push_back(20'000'000);
  get_settings().job.object_shard_count = 1;
  start_nodes(6);
  const auto find_home = [this] {
    const ShardConfig& shard = *std::ranges::find(get_view().shards, ShardKind::objects, &ShardConfig::kind);
    return &get_cluster().get_process(shard.get_primary());
  };
  Process& writer = *get_non_voters().back();
  std::optional<WorkerAccess> task(writer.get_objects().get_gateway());
  const auto run_call = [&](Opcode opcode, Bytes argument, bool is_guarded_read) {
    CallPointer call = make_call({.address = make_address("record")}, get_type_id<ModelRecord>(), opcode,
                                 std::move(argument));
    call->is_guarded_read = is_guarded_read;
    task->start_call(call, false);
    wait_until([&] { return call->is_done != 0; });
    return call;
  };
  const Bytes abandoned_record = encode(ModelRecord{100, 1});
  const Bytes later_record = encode(ModelRecord{50, 2});
  task->begin_phase({.index = 0});
  run_call(Opcode::combine, abandoned_record, false);
  wait_until([&] { return get_view().phase.index == 1; });
  get_cluster().run_for(100ms);

  Process& reader = &writer != find_home() ? writer : *get_non_voters().front();
  task.emplace(reader.get_objects().get_gateway());
  task->begin_phase({.index = 1});
  EXPECT_EQ(run_call(Opcode::read, {}, true)->status, CallStatus::not_found);
  run_call(Opcode::combine, later_record, false);
  ASSERT_NE(find_home(), &reader);
  get_faults().crash_processes({find_home()}, CloseMode::reset);
  EXPECT_EQ(run_call(Opcode::read, {}, true)->result, later_record);
  EXPECT_EQ(run_call(Opcode::read, {}, false)->result, abandoned_record);
  // The checkers know the result of a finish only in the last round, so this one does not run to its end.
  get_cluster().run_for(3s);
  EXPECT_FALSE(get_view().has_ended());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FinishRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
