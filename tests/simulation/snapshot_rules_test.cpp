// The named scenarios of rules R19 to R21, R31, R32, R93 and R165 to R167: snapshots on slow or failing
// storage, and final ones.
#include "../unit/known_issue.hpp"
#include "core/check.hpp"
#include "object_store/messages.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"
#include "snapshots/shard_saver.hpp"

namespace lifeline::detail::simulator {
namespace {

class SnapshotRules : public Scenario {
 protected:
  static constexpr std::size_t shard_bytes = 100'000;

  /// Starts a run in which writing the shard of one node takes about `shard_write_time`.
  void start_slow_run(std::uint32_t node_count, Duration shard_write_time, Duration work_time = 20s) {
    get_settings().workload.padding_size = shard_bytes / 4;
    start_run(node_count, work_time);
    wait_for_snapshot(request_snapshot());
    get_directory().get_conditions().bytes_per_second =
        static_cast<double>(get_directory().get_latest_snapshot_size()) / node_count /
        to_seconds(shard_write_time);
  }

  /// Starts a run with four object shards, which move to joiners. Each takes several seconds to write.
  void start_slow_object_run(std::uint32_t node_count) {
    get_settings().workload.uses_objects = true;
    get_settings().workload.task_duration = 20ms;
    get_settings().job.object_shard_count = 4;
    start_run(node_count, 200s);
    wait_until([&] { return get_view().shards.size() >= node_count + 4; });
    wait_for_snapshot(request_snapshot());
    get_directory().get_conditions().bytes_per_second = 50;
  }

  /// Returns once the snapshot has started.
  SnapshotId request_snapshot() {
    const SnapshotId snapshot = get_view().recovery.started_snapshot + 1;
    get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
    wait_until([&] { return get_view().recovery.started_snapshot == snapshot; });
    return snapshot;
  }

  /// Expects that the snapshot is saved.
  void wait_for_snapshot(SnapshotId snapshot, Duration timeout = 30s) {
    wait_until([&] { return get_view().recovery.settled_snapshot >= snapshot; }, timeout);
    EXPECT_EQ(get_view().recovery.saved_snapshot, snapshot) << get_view().recovery.failure.cause;
  }

  /// Returns once `leaver` has exited.
  void replace_node(Process& leaver) {
    get_cluster().start_process();
    get_faults().reclaim_processes({&leaver});
    wait_until([&] { return !leaver.is_alive(); });
  }

  /// Replaces a node in each `notice_interval`: the next primary of the previous leaver's task shard. Returns
  /// the message of the first failed check, or an empty string.
  std::string replace_successors(Duration notice_interval) {
    start_slow_run(4, 6s, 120s);
    request_snapshot();
    try {
      Process* leaver = &get_coordinator();
      for (int count = 0; count < 40; ++count) {
        const ShardId shard = get_task_shard(*leaver);
        get_faults().reclaim_processes({leaver});
        get_cluster().start_process();
        get_cluster().run_for(100ms);
        const ProcessList replicas = get_processes(get_config(shard).replicas);
        leaver = *std::ranges::find_if_not(replicas, &Process::is_leaving);
        get_cluster().run_for(notice_interval - 100ms);
      }
    } catch (const CheckFailure& failure) {
      return failure.what();
    }
    return {};
  }

  void reclaim_all_nodes(Duration notice_interval) {
    for (Process* process : ProcessList(get_cluster().get_live_processes())) {
      get_faults().reclaim_processes({process});
      get_cluster().run_for(notice_interval);
    }
  }

  void expect_final_snapshot() {
    EXPECT_EQ(finish_run(), RunStatus::suspended);
    EXPECT_TRUE(get_view().has_final_snapshot());
    expect_resumption(2);
  }

  void expect_resumption(std::uint32_t node_count) {
    get_directory().get_conditions() = {};
    start_nodes(node_count);
    EXPECT_EQ(finish_run(), RunStatus::finished);
    EXPECT_LT(get_cluster().get_work_context().executed_task_count,
              get_settings().workload.get_all_tasks().get_size());
  }

  void crash_and_resume(std::uint32_t node_count) {
    get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
    EXPECT_EQ(finish_run(), RunStatus::abandoned);
    expect_resumption(node_count);
  }
};

TEST_P(SnapshotRules, R19BackupWritesTheCaptureOfACrashedPrimary) {
  start_slow_run(8, 2s);
  const SnapshotId snapshot = request_snapshot();
  get_cluster().run_for(200ms);
  get_faults().crash_processes({get_non_voters().front(), &get_coordinator()}, CloseMode::reset);
  wait_for_snapshot(snapshot);
  crash_and_resume(3);
}

TEST_P(SnapshotRules, R19CaptureOutlivesEveryNodeThatTookIt) {
  start_slow_run(4, 3s);
  const ProcessList old_processes = get_cluster().get_live_processes();
  const SnapshotId snapshot = request_snapshot();
  for (Process* process : old_processes) {
    replace_node(*process);
  }
  ASSERT_TRUE(get_view().recovery.has_running_snapshot());
  EXPECT_GT(count_branch("held_capture_copied"), 0U);
  wait_for_snapshot(snapshot);
  crash_and_resume(2);
}

TEST_P(SnapshotRules, R19SuccessorCapturesIfItsPredecessorNeverKnewTheSnapshot) {
  start_run(8);
  Process& primary = *get_non_voters().front();
  get_faults().crash_processes({&primary}, CloseMode::silent);
  const SnapshotId snapshot = request_snapshot();
  wait_for_branch("captured_in_later_term");
  wait_for_snapshot(snapshot);
  crash_and_resume(3);
}

TEST_P(SnapshotRules, SlowStorageStretchesTheIntervalAndFailsNoSnapshot) {
  get_settings().job.snapshot_interval = 5s;
  get_settings().workload.task_duration = 20ms;
  start_slow_run(3, 45s, 200s);
  const SnapshotId snapshot = request_snapshot();
  const Time start_time = get_cluster().get_time();
  wait_for_snapshot(snapshot, 90s);
  const Duration write_time = get_cluster().get_time() - start_time;
  wait_until([&] { return get_view().recovery.started_snapshot > snapshot; }, 90s);
  EXPECT_NEAR(to_seconds(get_cluster().get_time() - start_time), 2 * to_seconds(write_time), 1);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SnapshotRules, StalledStoreFailsTheSnapshot) {
  get_settings().workload.task_duration = 20ms;
  start_slow_run(3, 1000s, 100s);
  const SnapshotId snapshot = request_snapshot();
  wait_until([&] { return get_view().recovery.settled_snapshot == snapshot; }, 70s);
  EXPECT_GT(count_branch("snapshot_store_stalled"), 0U);
  EXPECT_EQ(get_view().recovery.failure.snapshot, snapshot);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SnapshotRules, R20NoOperationIsExecutedAfterTheFinalCapture) {
  get_settings().workload.uses_objects = true;
  get_settings().job.object_shard_count = 2;
  start_slow_run(5, 2s);
  get_objects().start_traffic(2ms);
  wait_until([&] { return get_objects().get_reply_count() > 100; });
  ModelClient client(get_cluster());
  const auto start_reads = [&] {
    std::vector<CallPointer> reads;
    for (std::uint32_t index = 0; index < ObjectChecker::object_count; ++index) {
      client.submit_call(reads.emplace_back(get_objects().make_integer_call(index, Opcode::read)));
    }
    return reads;
  };
  const auto is_answered = [](const CallPointer& call) {
    return call->is_done != 0 && call->status == CallStatus::ok;
  };
  wait_until([&, reads = start_reads()] { return std::ranges::all_of(reads, is_answered); }, 60s);
  get_faults().suspend_run(get_coordinator());
  wait_until([&] { return get_view().has_started_final_snapshot(); });
  get_cluster().run_for(100ms);  // All nodes get that view.
  // The client has its sessions, and no earlier call that could delay these.
  std::vector<CallPointer> calls = start_reads();
  for (Process* process : get_cluster().get_live_processes()) {
    process->get_objects().get_access().start_call(
        calls.emplace_back(get_objects().make_integer_call(0, Opcode::read)), false);
  }
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  EXPECT_TRUE(std::ranges::none_of(calls, is_answered));
}

TEST_P(SnapshotRules, R20RunGoesOnUntilAFinalSnapshotIsSaved) {
  get_settings().workload.uses_objects = true;
  start_run(5, 30s);
  get_objects().start_traffic(10ms);
  wait_until([&] { return get_objects().get_reply_count() > 100; });
  get_directory().get_conditions().failure_probability = 1;
  get_faults().suspend_run(get_coordinator());
  get_cluster().run_for(8s);
  const std::uint64_t reply_count = get_objects().get_reply_count();
  get_cluster().run_for(4s);
  EXPECT_FALSE(get_view().has_ended());
  EXPECT_GT(get_objects().get_reply_count(), reply_count);
  get_directory().get_conditions().failure_probability = 0;
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  EXPECT_EQ(get_view().recovery.saved_snapshot, get_view().recovery.started_snapshot);
}

TEST_P(SnapshotRules, R20ReplacementContinuesTheRunAfterAFinalSnapshot) {
  get_settings().workload.uses_objects = true;
  start_run(3, 5s);
  get_objects().start_traffic(10ms);
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  wait_until(
      [&] { return get_view().has_started_final_snapshot() && !get_view().recovery.has_running_snapshot(); });
  get_cluster().start_process();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// One node would need 16 s for the snapshot.
TEST_P(SnapshotRules, R21LeaversWriteTheirShardsAlthoughTheLastNoticeIsLate) {
  start_slow_run(8, 2s);
  const SnapshotId previous_snapshot = get_view().recovery.saved_snapshot;
  ProcessList leavers = get_cluster().get_live_processes();
  Process* const last_leaver = leavers.back();
  leavers.pop_back();
  get_faults().reclaim_processes(leavers);
  get_cluster().run_for(500ms);
  get_faults().reclaim_processes({last_leaver});
  EXPECT_EQ(finish_run(), RunStatus::suspended);
  EXPECT_GT(get_view().recovery.saved_snapshot, previous_snapshot);
  expect_resumption(2);
}

TEST_P(SnapshotRules, R21LeaversHandOverInTimeIfTheirSnapshotIsTooSlow) {
  start_slow_run(8, 30s, 5s);
  ProcessList leavers = get_cluster().get_live_processes();
  leavers.pop_back();
  get_faults().reclaim_processes(leavers);
  wait_until([&] { return get_cluster().get_live_processes().size() == 1; });
  for (const Process* leaver : leavers) {
    EXPECT_EQ(leaver->get_history().exit.value_or(NodeExit{}).reason, ExitReason::left);
  }
  EXPECT_GT(get_view().recovery.overdue_snapshot, 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// One node would need 12 s for the snapshot.
TEST_P(SnapshotRules, R31EarlyLeaversShareTheFinalSnapshot) {
  start_slow_run(3, 4s);
  wait_for_snapshot(request_snapshot());
  reclaim_all_nodes(300ms);
  EXPECT_EQ(get_view().members.size(), 3U);
  expect_final_snapshot();
}

TEST_P(SnapshotRules, R31LeaverExitsAfterASecondIfNoFurtherNoticeComes) {
  start_slow_run(5, 4s);
  wait_for_snapshot(request_snapshot());
  Process& leaver = get_coordinator();
  get_faults().reclaim_processes({&leaver});
  get_cluster().run_for(900ms);
  EXPECT_TRUE(leaver.is_alive());
  wait_until([&] { return !leaver.is_alive(); }, 300ms);
  EXPECT_EQ(leaver.get_history().exit.value_or(NodeExit{}).reason, ExitReason::left);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SnapshotRules, R32FinalSnapshotReplacesThatOfTheLeavers) {
  start_slow_run(8, 3s);
  wait_for_snapshot(request_snapshot());
  reclaim_all_nodes(50ms);
  EXPECT_TRUE(get_view().has_started_final_snapshot());
  EXPECT_EQ(get_view().recovery.started_snapshot, get_view().recovery.settled_snapshot + 2);
  expect_final_snapshot();
}

TEST_P(SnapshotRules, R32FinalSnapshotReplacesAPeriodicOne) {
  start_slow_run(4, 3s);
  request_snapshot();
  reclaim_all_nodes(0ms);
  wait_until([&] { return get_view().has_started_final_snapshot(); }, 200ms);
  expect_final_snapshot();
}

TEST_P(SnapshotRules, R32RunningSnapshotContinuesIfANewOneMayNotFinish) {
  start_slow_run(4, 7s, 60s);
  const SnapshotId snapshot = request_snapshot();
  get_cluster().run_for(6s);
  reclaim_all_nodes(0ms);
  wait_for_snapshot(snapshot);
  EXPECT_EQ(finish_run(), RunStatus::suspended);
}

TEST_P(SnapshotRules, R32FinalSnapshotWaitsForNoRunningTask) {
  get_settings().workload = {
      .phase_task_counts = {4000}, .task_duration = 1ms, .long_task_period = 100, .long_task_duration = 20s};
  start_nodes(3);
  reclaim_all_nodes(0ms);
  wait_until([&] { return get_view().has_final_snapshot(); }, 500ms);
  EXPECT_TRUE(get_view().has_finishing_leaver());
  // The second snapshot, for the tasks that have finished meanwhile, is optional.
  get_directory().get_conditions().failure_probability = 1;
  wait_for_branch("finished_tasks_saved");
  expect_final_snapshot();
}

TEST_P(SnapshotRules, R93EarlierLeaverDoesNotEndTheFinalSnapshotOfTheOthers) {
  start_slow_run(4, 2s, 40s);
  Process& leaver = get_coordinator();
  block_packets([](const Packet& packet) { return packet.get_type() == CopyReply::type; }, 8500ms);
  get_faults().reclaim_processes({&leaver});
  get_cluster().run_for(8500ms);
  ASSERT_TRUE(leaver.is_alive());
  reclaim_all_nodes(0s);
  wait_for_branch("left_before_final_snapshot");
  expect_final_snapshot();
}

// With one replica, the founder deletes the shard that it is writing.
TEST_P(SnapshotRules, R165FormerPrimaryFinishesItsWrite) {
  get_settings().job.replica_count = 1;
  start_slow_object_run(1);
  const SnapshotId snapshot = request_snapshot();
  for (int count = 0; count < 40 && get_view().recovery.settled_snapshot < snapshot; ++count) {
    Process& joiner = get_cluster().start_process();
    get_cluster().run_for(1s);
    get_faults().reclaim_processes({&joiner});
    wait_until([&] { return !joiner.is_alive(); });
  }
  ASSERT_EQ(get_view().recovery.saved_snapshot, snapshot);
  crash_and_resume(2);
}

TEST_P(SnapshotRules, R166BackupWritesAShardThatMovesFromJoinerToJoiner) {
  start_slow_object_run(4);
  const SnapshotId snapshot = request_snapshot();
  for (int count = 0; count < 80 && get_view().recovery.settled_snapshot < snapshot; ++count) {
    replace_node(get_cluster().get_process(get_view().members.back().id));
  }
  ASSERT_EQ(get_view().recovery.saved_snapshot, snapshot);
  EXPECT_GT(count_branch("backup_writes_shard"), 0U);
  EXPECT_GT(count_branch("remote_capture_receipt_accepted"), 0U);
  crash_and_resume(2);
}

// The job directory rejects a manifest with the section of one of these receipts.
TEST_P(SnapshotRules, R167ReceiptOfAnotherCaptureIsIgnored) {
  start_slow_run(4, 2s);
  const SnapshotId snapshot = request_snapshot();
  get_cluster().run_for(200ms);
  const ProcessList replicas = get_processes(get_config(root_shard).replicas);
  const LogIndex index =
      replicas[0]->get_node().get_replicas().at(root_shard)->get_held_capture()->record.index;
  inject_message(*replicas[1], *replicas[0],
                 CaptureReceipt{.snapshot = snapshot, .shard = root_shard, .index = index + 1});
  inject_message(*replicas[1], *replicas[0],
                 CaptureReceipt{.snapshot = snapshot - 1, .shard = root_shard, .index = index});
  wait_for_snapshot(snapshot);
  crash_and_resume(2);
}

TEST_P(SnapshotRules, NodesThatStayShorterThanTheWriteTimeOfAShardSaveASnapshot) {
  start_slow_run(4, 6s, 120s);
  const SnapshotId snapshot = request_snapshot();
  for (int count = 0; count < 40 && get_view().recovery.saved_snapshot < snapshot; ++count) {
    replace_node(get_cluster().get_process(get_view().members.front().id));
  }
  const bool is_unsaved = get_view().recovery.saved_snapshot < snapshot;
  wait_for_snapshot(snapshot, 120s);
  expect_known_issue(is_unsaved, "each new primary writes its shard from the start");
}

TEST_P(SnapshotRules, NoticeAfterTheRetentionPeriodDelaysNoRetirement) {
  EXPECT_EQ(replace_successors(1050ms), "");
}

TEST_P(SnapshotRules, NoticeAtTheEndOfTheRetentionPeriodDelaysNoRetirement) {
  // The notice reaches the coordinator just after the view that ends the previous leaver's retention of 1 s.
  EXPECT_EQ(replace_successors(1s + 200us), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
