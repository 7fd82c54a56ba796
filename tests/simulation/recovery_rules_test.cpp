// The named scenarios of rules R12 to R14, and the ends of a run that a later run continues.
#include "membership/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class RecoveryRules : public Scenario {
 protected:
  void request_snapshot() {
    for (Process* process : get_cluster().get_live_processes()) {
      process->apply_input([](Node& node) { node.request_snapshot(); });
    }
  }

  /// Expects that a new run finishes the job, and executes only a part of its tasks.
  void expect_resumption(std::uint32_t node_count) {
    start_nodes(node_count);
    EXPECT_EQ(finish_run(), RunStatus::finished);
    EXPECT_LT(get_cluster().get_work_context().executed_task_count,
              get_settings().workload.get_all_tasks().get_size());
  }
};

TEST_P(RecoveryRules, R12EvictedBackupReturnsAsOnlyReplica) {
  // Every node is a voter, so the coordinator watches all three replicas.
  start_run(7);
  const ShardId shard = get_view().shards.back().id;
  const ProcessList replicas = get_processes(get_config(shard).replicas);
  // The primary commits an entry, and the backup does not learn that.
  const auto get_replica = [&](std::size_t index) -> const Replica& {
    return *replicas.at(index)->get_node().get_replicas().at(shard);
  };
  wait_until([&] { return get_replica(0).get_commit_index() > get_replica(2).get_commit_index(); });
  get_faults().isolate_processes({replicas.at(2)}, 6s);
  get_faults().crash_processes({replicas.at(0), replicas.at(1)}, CloseMode::silent);
  // All three are evicted in one view, since the accusations arrive together.
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::accepted; }, 3s, true);
  request_snapshot();

  wait_until([&] { return get_config(shard).replicas.empty(); });
  wait_for_branch("frozen_replica_resumed");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(RecoveryRules, WaveCompletesWithinALeaseAfterManyLostReplies) {
  start_run(3, 30s);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::snapshot_wave_reply; },
                8s);
  request_snapshot();
  wait_until([&] { return get_view().recovery.saved_snapshot == 1; }, 10500ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(RecoveryRules, RequestedSnapshotWaitsForTheRunningOne) {
  start_run(5);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::snapshot_wave_reply; },
                1s);
  request_snapshot();
  wait_until([&] { return get_view().recovery.started_snapshot == 1; });
  request_snapshot();
  wait_until([&] { return get_view().recovery.started_snapshot == 2; });
  EXPECT_EQ(get_view().recovery.saved_snapshot, 1);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(RecoveryRules, SnapshotIsNotConfirmedAfterItsSuccessorHasStarted) {
  start_run(5);
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::snapshot_wave_reply; },
                1s);
  Process& reporter = *get_cluster().get_live_processes().back();
  const Report late_report{.recovery = RecoveryState{.saved_snapshot = 1}};
  inject_message(reporter, get_coordinator(),
                 Report{.recovery = RecoveryState{.started_snapshot = 2, .settled_snapshot = 1}});
  wait_for_packet([](const Packet& packet) { return packet.get_type() == MessageType::accept; });
  inject_message(reporter, get_coordinator(), late_report);
  wait_until([&] { return get_view().recovery.started_snapshot == 2; });
  inject_message(reporter, get_coordinator(), late_report);
  get_cluster().run_for(200ms);
  EXPECT_EQ(get_view().recovery.saved_snapshot, 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(RecoveryRules, R14NodeThatSkipsSnapshotEpochCapturesBeforeLaterTransfers) {
  start_run(8);
  const EndpointIndex lagging = get_non_voters().front()->get_endpoint();
  block_packets(
      [=](const Packet& packet) {
        return packet.destination == lagging && packet.get_type() == MessageType::view_update;
      },
      600ms);
  request_snapshot();
  wait_until([&] { return get_view().recovery.started_snapshot == 1; });
  get_cluster().start_process();
  wait_for_branch("captured_after_snapshot_epoch");
  wait_until([&] { return get_view().recovery.saved_snapshot == 1; });

  get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
  EXPECT_EQ(finish_run(), RunStatus::abandoned);
  expect_resumption(3);
}

TEST_P(RecoveryRules, R19PrimaryChangeBeforeTheCaptureCommitsContinuesTheSnapshot) {
  start_run(8);
  Process& primary = *get_non_voters().front();
  block_packets(
      [&primary](const Packet& packet) {
        return packet.destination == primary.get_endpoint() && packet.get_type() == MessageType::append_reply;
      },
      1200ms);
  request_snapshot();
  wait_until([&] { return primary.get_node().get_view()->recovery.started_snapshot == 1; });
  get_faults().reclaim_processes({&primary});
  wait_until([&] { return get_view().recovery.settled_snapshot == 1; });
  EXPECT_EQ(get_view().recovery.saved_snapshot, 1);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(RecoveryRules, CrashOfWholeReplicaSetEndsRunAsLost) {
  get_settings().job.snapshot_interval = 1s;
  start_run(12);
  const ShardId shard = get_task_shard(*get_non_voters().front());
  get_faults().crash_processes(get_processes(get_config(shard).replicas), CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::lost);
  expect_resumption(9);
}

TEST_P(RecoveryRules, CrashOfVoterMajorityEndsEveryProcessWithQuorumLost) {
  start_run(12, 100s);
  ProcessList voters = get_processes(get_view().voters);
  voters.resize(4);
  get_faults().crash_processes(voters, CloseMode::silent);
  EXPECT_EQ(finish_run(), RunStatus::abandoned);
  for (const Process& process : get_cluster().get_processes()) {
    const std::optional<NodeExit>& exit = process.get_history().exit;
    EXPECT_TRUE(process.get_state() == ProcessState::crashed ||
                (exit && exit->reason == ExitReason::quorum_lost));
  }
}

TEST_P(RecoveryRules, LastNodesToLeaveSaveTheJob) {
  start_run(6);
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  expect_resumption(2);
}

TEST_P(RecoveryRules, RequestedSuspensionSavesTheJob) {
  start_run(6);
  get_faults().suspend_run(*get_non_voters().front());
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  expect_resumption(11);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
