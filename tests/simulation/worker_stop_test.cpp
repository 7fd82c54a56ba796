// R34: a suspension and a leave commit the workers' progress before they capture or hand over their shards.
// R243: a finish drops the pending tasks where they are.
#include "keys/key_machine.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class WorkerStop : public Scenario {
 protected:
  WorkerStop() { get_settings().job.checkpoint_interval = 5s; }

  std::uint64_t count_executed_tasks() { return get_cluster().get_work_context().executed_task_count; }

  /// Expects that the suspended run has saved every task that it has executed.
  void expect_complete_snapshot() {
    ASSERT_EQ(finish_run(), RunStatus::suspended);
    const Workload& workload = get_settings().workload;
    const StoredSnapshot snapshot = get_directory().read_latest_snapshot();
    const TaskSum saved = check_conservation(read_snapshot_states(snapshot, workload), workload, 0,
                                             snapshot.state.starting_shard, "snapshot");
    EXPECT_GT(saved.count, 0U);
    EXPECT_EQ(saved.count, count_executed_tasks());
  }

  /// The final checkpoint of the returned node is staged in many parts.
  Process& start_run_with_large_checkpoints() {
    get_settings().workload.padding_size = 4 * piece_bytes;
    start_run(5);
    get_cluster().run_for(2s);
    return get_cluster().get_process(get_view().voters.back());
  }

  Process& get_backup(const Process& owner) {
    return get_cluster().get_process(get_config(get_task_shard(owner)).replicas.back());
  }
};

TEST_P(WorkerStop, SuspensionSavesEveryTask) {
  start_run(20);
  get_cluster().run_for(2s);
  get_faults().suspend_run(get_coordinator());
  expect_complete_snapshot();
}

TEST_P(WorkerStop, SuspensionAwaitsTasksOfUnderASecond) {
  get_settings().workload = {.phase_task_counts = {2000}, .task_duration = 400ms};
  start_nodes(5);
  get_cluster().run_for(3s);
  get_faults().suspend_run(get_coordinator());
  expect_complete_snapshot();
}

TEST_P(WorkerStop, SuspensionAwaitsLongTasksOnAllNodesAtOnce) {
  get_settings().workload = {
      .phase_task_counts = {40'000}, .task_duration = 1ms, .long_task_period = 10, .long_task_duration = 60s};
  start_nodes(40);
  get_cluster().run_for(5s);
  get_faults().suspend_run(get_coordinator());
  wait_until([&] { return get_view().has_started_final_snapshot(); }, 1200ms);
  EXPECT_EQ(finish_run(), RunStatus::suspended);
}

TEST_P(WorkerStop, SuspensionContinuesAfterTheCrashOfItsCoordinator) {
  get_settings().workload = {.phase_task_counts = {2000}, .task_duration = 400ms};
  start_nodes(5);
  get_faults().suspend_run(get_coordinator());
  wait_for_packet(
      [](const Packet& packet) { return packet.get_type() == MessageType::snapshot_wave_request; });
  get_faults().crash_processes({&get_coordinator()}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  EXPECT_TRUE(get_view().has_final_snapshot());
}

TEST_P(WorkerStop, WorkersContinueWithoutARollbackWhileTheFinalSnapshotFails) {
  start_run(5, 60s);
  get_directory().get_conditions().failure_probability = 1;
  get_faults().suspend_run(get_coordinator());
  wait_for_branch("workers_restarted");
  const std::uint64_t task_count = count_executed_tasks();
  get_cluster().run_for(10s);
  const std::uint64_t half_capacity = 5 * ProcessSpec().worker_count * (5s / 1ms);
  EXPECT_GT(count_executed_tasks(), task_count + half_capacity);
  get_directory().get_conditions().failure_probability = 0;
  expect_complete_snapshot();
}

TEST_P(WorkerStop, RetriesOfAFailingFinalSnapshotStopNoWorker) {
  start_run(5, 60s);
  get_directory().get_conditions().failure_probability = 1;
  get_faults().suspend_run(get_coordinator());
  wait_for_branch("workers_restarted");
  const SnapshotId failed_snapshot = get_view().recovery.started_snapshot;
  get_cluster().run_for(10s);
  EXPECT_GT(get_view().recovery.started_snapshot, failed_snapshot + 2);
  EXPECT_EQ(count_branch("workers_stopped_for_snapshot"), 1U);
  get_directory().get_conditions().failure_probability = 0;
  expect_complete_snapshot();
}

TEST_P(WorkerStop, LeaverCommitsALargeFinalCheckpoint) {
  Process& leaver = start_run_with_large_checkpoints();
  block_packets(
      [&](const Packet& packet) {
        return packet.get_type() == Append::type && packet.source == leaver.get_endpoint();
      },
      300ms, true);
  get_faults().announce_leaves({&leaver});
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(leaver.get_history().exit.value_or(NodeExit{}).reason, ExitReason::left);
  EXPECT_EQ(count_executed_tasks(), get_settings().workload.count_tasks());
}

TEST_P(WorkerStop, LeaverWithALargeFinalCheckpointKeepsItsNoticeDespiteASilentBackup) {
  Process& leaver = start_run_with_large_checkpoints();
  get_faults().crash_processes({&get_backup(leaver)}, CloseMode::silent);
  get_faults().announce_leaves({&leaver});
  wait_until([&] { return !leaver.is_alive(); }, 5s);
  EXPECT_EQ(leaver.get_history().exit.value_or(NodeExit{}).reason, ExitReason::left);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(WorkerStop, FinishMakesPartitionsDropTheirPendingTasksWithoutReleasingThem) {
  Workload& workload = get_settings().workload;
  workload = {.phase_task_counts = {100}, .task_duration = 1ms};
  workload.key_count = 5000;
  workload.key_fanout = 100;
  workload.tasks_per_key = 1000;
  workload.record_padding_size = 20'000;
  workload.finishing_task = workload.get_key_range(0).begin + 500;
  get_settings().job.initial_node_count = 4;
  start_nodes(4);
  const auto count_released_chunks = [&] {
    std::uint64_t count = 0;
    for (const ShardConfig& shard : get_view().shards) {
      const auto& replicas = get_cluster().get_process(shard.get_primary()).get_node().get_replicas();
      const auto* machine = dynamic_cast<const KeyMachine*>(&replicas.at(shard.id)->get_machine());
      count += machine != nullptr ? machine->get_summary().chunk_count : 0;
    }
    return count;
  };
  wait_until([&] { return get_view().is_round_finished; }, 600s);
  const std::uint64_t chunk_count = count_released_chunks();
  wait_until([&] { return get_view().has_ended(); }, 1s);
  EXPECT_GT(count_branch("keyed_tasks_dropped"), 0U);
  EXPECT_EQ(count_released_chunks(), chunk_count);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WorkerStop, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
