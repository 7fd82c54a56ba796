// The named scenarios of rules R92 and R200 to R207: no restart takes back a reply to a client.
#include "client_scenario.hpp"
#include "faults/random_faults.hpp"
#include "lifeline/top_k.hpp"
#include "random_simulation.hpp"
#include "replication/messages.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail::simulator {
namespace {

struct Ticket {
  static constexpr std::string_view name = "ticket";
  int number = 0;
};

/// Its result depends on the build.
struct DrawTicket {
  static constexpr std::string_view name = "draw_ticket";
  static inline int increment = 1;

  static int apply(Ticket& ticket) { return ticket.number += increment; }
};

class ClientLogs : public ClientScenario {
 protected:
  /// Starts a job with one object shard, and creates integer 0 with the value 0.
  void start_single_shard(std::uint32_t node_count, Duration work_time = 60s) {
    get_settings().job.object_shard_count = 1;
    start_run(node_count, work_time);
    run_call(0, Opcode::create, encode(0L));
  }

  CallPointer start_increment() { return start_call(0, Opcode::fetch_add, encode(1L)); }

  /// The client belongs to the current run.
  CallPointer start_call_of_new_client(std::size_t index, Opcode opcode, Bytes argument = {}) {
    CallPointer call = make_integer_call(index, opcode, std::move(argument));
    other_clients_.emplace_back(get_cluster()).submit_call(call);
    return call;
  }

  /// Makes the job write 5 to integer 0, and lets no further snapshot succeed.
  void write_unsaved_value() {
    get_disk().fails_shard_writes = true;
    run_job_call(make_integer_call(0, Opcode::write, encode(5L)));
  }

  /// Each run has a new execution of the set-up code.
  CallStatus run_set_up_call(const CallPointer& call) {
    if (!set_up_access_) {
      set_up_access_.emplace(get_coordinator().get_objects().get_gateway());
      set_up_access_->begin_phase({.index = get_view().phase.index});
    }
    set_up_access_->start_call(call, true);
    wait_until([&] { return call->is_done != 0; });
    EXPECT_TRUE(call->status == CallStatus::ok || call->status == CallStatus::not_found);
    return call->status;
  }

  void kill_all_and_restart(DiskConditions disk = {}) {
    set_up_access_.reset();
    get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
    get_disk() = disk;
    start_nodes(3);
  }

  void reclaim_all_on_slow_storage() {
    get_directory().get_conditions().bytes_per_second = 1;
    get_faults().reclaim_processes(get_cluster().get_live_processes());
    ASSERT_EQ(finish_run(), RunStatus::suspended);
    ASSERT_FALSE(get_view().has_final_snapshot());
    get_directory().get_conditions() = {};
  }

  ProcessList get_first_replica_set() {
    return get_processes(
        std::ranges::find(get_view().shards, ShardKind::objects, &ShardConfig::kind)->replicas);
  }

  /// Pauses the replicas of the first object shard, and reclaims all other nodes after 4 s.
  void reclaim_others_during_pause(Duration pause_duration) {
    const ProcessList holders = get_first_replica_set();
    ProcessList leavers = get_cluster().get_live_processes();
    std::erase_if(leavers, [&](Process* process) { return std::ranges::count(holders, process) > 0; });
    get_faults().pause_processes(holders, pause_duration);
    get_cluster().run_for(4s);
    get_faults().reclaim_processes(leavers);
  }

  void restart_and_increment() {
    ASSERT_FALSE(get_directory().needs_restart_command());
    start_nodes(3);
    increment_counters();
  }

  /// Returns the status of a reply that is still held when `end_job` ends the job.
  CallStatus hold_reply_until_end(const std::function<void()>& end_job) {
    start_single_shard(5, 8s);
    write_unsaved_value();
    const CallPointer call = start_increment();
    EXPECT_TRUE(stays_pending(call));
    end_job();
    wait_until([&] { return call->is_done != 0; }, 30s);
    return call->status;
  }

 private:
  std::deque<ModelClient> other_clients_;
  std::optional<WorkerAccess> set_up_access_;
};

TEST_P(ClientLogs, R200KillOfAllNodesKeepsEveryAcknowledgedUpdate) {
  start_run(3);
  create_counters();
  for (int count = 0; count < 3; ++count) {
    increment_counters();
    const SnapshotId snapshot = get_view().recovery.started_snapshot;
    increment_counters();
    EXPECT_EQ(get_view().recovery.started_snapshot, snapshot);
    kill_all_and_restart();
  }
  increment_counters();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientLogs, R200HeldRequestLeavesNoGapBeforeAnAnsweredOne) {
  start_single_shard(3);
  run_call(1, Opcode::create, encode(0L));
  write_unsaved_value();
  const CallPointer increment = start_increment();
  const CallPointer write = start_call(1, Opcode::write, encode(7L));
  ASSERT_TRUE(stays_pending(increment));
  EXPECT_EQ(wait_for_result(start_call_of_new_client(1, Opcode::fetch_add, encode(1L))), encode(7L));
  kill_all_and_restart();
  EXPECT_EQ(wait_for_result(increment), encode(0L));
  wait_for_result(write);
  EXPECT_EQ(run_call(0, Opcode::read), encode(1L));
  EXPECT_EQ(run_call(1, Opcode::read), encode(8L));
}

TEST_P(ClientLogs, R201ReadOfATasksUpdateSurvivesWithThatTasksEarlierUpdates) {
  start_run(3, 60s);
  run_call(0, Opcode::create, encode(0L));
  run_job_call(make_integer_call(1, Opcode::create, encode(3L)));
  run_job_call(make_integer_call(0, Opcode::write, encode(5L)));
  EXPECT_EQ(run_call(0, Opcode::read), encode(5L));
  kill_all_and_restart();
  EXPECT_EQ(run_call(0, Opcode::read), encode(5L));
  EXPECT_EQ(run_call(1, Opcode::read), encode(3L));
}

TEST_P(ClientLogs, R201AccumulatorOfTasksNeverFalls) {
  const auto read_task_count = [&] {
    AsyncCaller client(get_objects().get_client());
    auto future = ModelReferences::get_total(0).read_async(client);
    wait_until([&] { return client.count_acknowledged_calls() == 1; });
    return future.get_result().sum.count;
  };
  start_run(3, 60s);
  const std::uint64_t early_count = read_task_count();
  get_cluster().run_for(20s);
  const std::uint64_t late_count = read_task_count();
  EXPECT_GT(late_count, early_count);
  kill_all_and_restart();
  EXPECT_GE(read_task_count(), late_count);
}

TEST_P(ClientLogs, R201AddAwaitsTheCreationByTheJobButNoAddOfATask) {
  const GlobalRef<Accumulator<std::int64_t>> sum("sum");
  start_single_shard(3);
  AsyncCaller client(get_objects().get_client());
  AsyncCaller job(get_coordinator());
  get_disk().fails_shard_writes = true;
  std::ignore = sum.add_async(job, 100);
  wait_until([&] { return job.count_acknowledged_calls() == 1; });
  std::ignore = sum.add_async(client, 1);
  get_cluster().run_for(2s);
  EXPECT_EQ(client.count_acknowledged_calls(), 0);
  get_disk() = {};
  wait_until([&] { return client.count_acknowledged_calls() == 1; });
  get_disk().fails_shard_writes = true;
  std::ignore = sum.add_async(job, 10);
  wait_until([&] { return job.count_acknowledged_calls() == 2; });
  std::ignore = sum.add_async(client, 1);
  wait_until([&] { return client.count_acknowledged_calls() == 2; });
  kill_all_and_restart();
  auto total = sum.read_async(client);
  wait_until([&] { return client.count_acknowledged_calls() == 3; });
  EXPECT_EQ(total.get_result(), 102);
}

TEST_P(ClientLogs, R201CreationAwaitsTheDestructionByTheJob) {
  start_single_shard(3);
  get_disk().fails_shard_writes = true;
  run_job_call(make_integer_call(0, Opcode::destroy));
  const CallPointer creation = start_call(0, Opcode::create, encode(7L));
  EXPECT_TRUE(stays_pending(creation));
  kill_all_and_restart();
  wait_until([&] { return creation->is_done != 0; });
  EXPECT_EQ(creation->status, CallStatus::already_exists);
}

TEST_P(ClientLogs, R201RepeatedSetUpStepWithoutAnEffectUndoesNoUpdate) {
  require_operations<Accumulator<std::int64_t>, std::int64_t, CombineOperation<std::int64_t>>();
  const auto make_sum_call = [](std::size_t index, Opcode opcode, Bytes argument = {}) {
    return make_call({.address = make_address(encode(index))}, get_type_id<Accumulator<std::int64_t>>(),
                     opcode, std::move(argument));
  };
  // Each resets the object with its index. The first three are registers, and the others accumulators.
  const std::vector<std::function<void()>> resets{
      [&] { run_set_up_call(make_integer_call(0, Opcode::write, encode(0L))); },
      [&] { run_set_up_call(make_integer_call(1, Opcode::update_min, encode(0L))); },
      [&] { run_set_up_call(make_integer_call(2, Opcode::compare_exchange, encode(encode(7L), 0L))); },
      [&] { run_set_up_call(make_sum_call(3, Opcode::destroy)); },
      [&] {
        if (run_set_up_call(make_sum_call(4, Opcode::read)) == CallStatus::ok) {
          run_set_up_call(make_sum_call(4, Opcode::destroy));
        }
      }};
  start_single_shard(3, 600s);
  run_call(1, Opcode::create, encode(0L));
  run_call(2, Opcode::create, encode(0L));
  for (std::size_t index = 0; index < resets.size(); ++index) {
    resets[index]();
    const CallPointer update = index < 3 ? make_integer_call(index, Opcode::write, encode(7L))
                                         : make_sum_call(index, Opcode::combine, encode(7L));
    get_objects().get_client().submit_call(update);
    wait_for_result(update);
    kill_all_and_restart();
    for (const auto& reset : std::span(resets).first(index + 1)) {
      reset();
    }
    const CallPointer read = make_call(update->key, update->type, Opcode::read);
    get_objects().get_client().submit_call(read);
    EXPECT_EQ(wait_for_result(read), encode(7L)) << "object " << index;
  }
}

TEST_P(ClientLogs, ReadsOfALargeTopKLeaveItsReplicasAndItsReplayEqual) {
  using Item = std::pair<int, int>;
  struct ByScore {
    bool operator()(const Item& left, const Item& right) const { return left.first > right.first; }
  };
  using Top = TopK<Item, 1100, ByScore>;
  const GlobalRef<Accumulator<Top>> top("top");
  start_single_shard(3);
  AsyncCaller client(get_objects().get_client());
  AsyncCaller task(get_coordinator());
  for (int count = 0; count < 20; ++count) {
    Top operand;
    for (int index = 0; index < 150; ++index) {
      operand.add({index % 3, (150 * count) + index});
    }
    std::ignore = top.add_async(client, operand);
    wait_until([&] { return client.count_acknowledged_calls() > count; });
    std::ignore = top.read_async(task);
    wait_until([&] { return task.count_acknowledged_calls() > count; });
  }
  const auto first_read = top.read_async(client);
  wait_until([&] { return first_read.is_ready(); });
  get_objects().check_replica_agreement(get_view());
  kill_all_and_restart();
  const auto second_read = top.read_async(client);
  wait_until([&] { return second_read.is_ready(); });
  EXPECT_TRUE(second_read.get_result() == first_read.get_result());
}

TEST_P(ClientLogs, R201WriteAwaitsASnapshotOfItsRound) {
  get_settings().workload.phase_task_counts = {20'000, 400'000};
  start_nodes(3);
  run_call(0, Opcode::create, encode(0L));
  ASSERT_EQ(get_view().phase.index, 0U);
  wait_until([&] { return get_view().phase.index == 1; });
  get_cluster().run_for(10ms);
  run_call(0, Opcode::write, encode(2L));
  kill_all_and_restart();
  EXPECT_EQ(get_view().restored_snapshot.phase_index, 1U);
}

TEST_P(ClientLogs, R202RunAnswersOnlyAfterItHasSavedASnapshot) {
  start_single_shard(3);
  kill_all_and_restart({.fails_shard_writes = true});
  const CallPointer call = start_increment();
  EXPECT_TRUE(stays_pending(call));
  kill_all_and_restart();
  EXPECT_EQ(wait_for_result(call), encode(0L));
  EXPECT_EQ(run_call(0, Opcode::read), encode(1L));
}

TEST_P(ClientLogs, R202UpdatesOfBothHalvesOfAnUndoneSplitCountOnce) {
  get_settings().job.min_split_bytes = 0;
  start_run(1, 600s);
  create_counters();
  get_disk().fails_shard_writes = true;
  get_cluster().start_process();
  get_cluster().run_for(2s);
  ASSERT_NE(get_view().shards.back().parent, ShardId::none);
  std::vector<CallPointer> calls;
  for (std::size_t index = 0; index < 8 * counter_count; ++index) {
    calls.push_back(start_call(index % counter_count, Opcode::fetch_add, encode(1L)));
    get_disk().fails_log_writes = index > 4 * counter_count;
    get_cluster().run_for(2ms);
  }
  const auto done_count = std::ranges::count_if(calls | std::views::take(counter_count),
                                                [](const CallPointer& call) { return call->is_done != 0; });
  EXPECT_GT(done_count, 0);
  EXPECT_LT(done_count, counter_count);
  kill_all_and_restart();
  for (std::size_t index = 0; index < calls.size(); ++index) {
    ASSERT_EQ(decode<std::size_t>(wait_for_result(calls[index])), index / counter_count);
  }
}

TEST_P(ClientLogs, R202NoNameIsBoundToAHomeThatTheSnapshotLacks) {
  start_single_shard(3);
  get_disk().fails_shard_writes = true;
  // Both homes are new, and the next run creates only the first.
  for (const std::uint32_t node : {1U, 2U}) {
    const CallPointer call = make_integer_call(node, Opcode::create, encode(0L));
    call->home_node_id = node;
    run_job_call(call);
  }
  const CallPointer creation = start_call(3, Opcode::create, encode(7L), NodeId{2});
  const CallPointer increment = start_call(3, Opcode::fetch_add, encode(1L));
  EXPECT_TRUE(stays_pending(creation));
  kill_all_and_restart();
  wait_for_result(creation);
  EXPECT_EQ(wait_for_result(increment), encode(7L));
  EXPECT_EQ(make_routing_table(get_view(), 1).home_shard_indices.size(), 1U);
}

TEST_P(ClientLogs, R86ReferenceFromAnEarlierRunLeadsToTheObjectOfItsName) {
  using Sum = GlobalRef<Accumulator<std::int64_t>>;
  const auto wait_for_future = [this](const auto& future) {
    wait_until([&] { return future.is_ready(); });
    return future.get_result();
  };
  start_single_shard(3);
  get_disk().fails_shard_writes = true;
  std::vector<Sum> references;
  for (const std::uint32_t node : {1U, 2U}) {
    AsyncCaller task(get_coordinator());
    references.push_back(wait_for_future(Sum("sum", node).create_async(task, 0, Home{node})));
  }
  kill_all_and_restart();
  AsyncCaller task(get_coordinator());
  wait_for_future(Sum("other").create_async(task, 0, Home{3}));  // This run has no second home.
  for (const std::uint32_t node : {1U, 2U}) {
    wait_for_future(references.at(node - 1).add_async(task, 5));
    EXPECT_EQ(wait_for_future(Sum("sum", node).read_async(task)), 5);
  }
}

TEST_P(ClientLogs, R203NewPrimaryWritesTheUnsyncedRecordsBeforeItAnswersARetry) {
  start_single_shard(5);
  get_disk().fails_log_writes = true;
  std::vector<CallPointer> calls(4);
  std::ranges::generate(calls, [&] { return start_increment(); });
  ASSERT_TRUE(stays_pending(calls.front()));
  get_faults().crash_processes({get_first_replica_set().front()}, CloseMode::reset);
  EXPECT_TRUE(stays_pending(calls.front()));
  get_disk() = {};
  EXPECT_EQ(wait_for_result(calls.back()), encode(3L));
  kill_all_and_restart();
  EXPECT_EQ(run_call(0, Opcode::read), encode(4L));
}

TEST_P(ClientLogs, R203LearnersKeepTheStampsAndTheUnsyncedRecords) {
  start_single_shard(3);
  run_call(1, Opcode::create, encode(0L));
  write_unsaved_value();
  get_disk().fails_log_writes = true;
  std::vector<CallPointer> calls(4);
  std::ranges::generate(calls, [&] { return start_call(1, Opcode::fetch_add, encode(1L)); });
  const ProcessList first_processes = get_cluster().get_live_processes();
  get_cluster().run_for(100ms);
  for (int count = 0; count < 3; ++count) {
    get_cluster().start_process();
  }
  get_cluster().run_for(1s);
  get_faults().reclaim_processes(first_processes);
  wait_until([&] { return get_view().members.size() == 3; });
  get_disk().fails_log_writes = false;
  EXPECT_EQ(wait_for_result(calls.back()), encode(3L));
  const CallPointer read = start_call(0, Opcode::read);
  EXPECT_TRUE(stays_pending(read));
  kill_all_and_restart();
  EXPECT_EQ(wait_for_result(read), encode(0L));
  EXPECT_EQ(run_call(1, Opcode::read), encode(4L));
}

// The log of a superseded run stops too, so this is what keeps it from returning a stale value.
TEST_P(ClientLogs, R204ReadWaitsForTheLog) {
  start_single_shard(3);
  get_disk().fails_log_writes = true;
  const CallPointer read = start_call(0, Opcode::read);
  EXPECT_TRUE(stays_pending(read));
  get_disk() = {};
  EXPECT_EQ(wait_for_result(read), encode(0L));
}

TEST_P(ClientLogs, R204StoredResultReleasesAHeldReply) {
  get_settings().result_write_time = 5s;
  EXPECT_EQ(hold_reply_until_end([] {}), CallStatus::ok);
  EXPECT_TRUE(get_cluster().is_result_stored());
}

TEST_P(ClientLogs, R204HeldReplyFailsIfTheResultIsNotStored) {
  get_settings().is_result_disk_full = true;
  EXPECT_EQ(hold_reply_until_end([] {}), CallStatus::job_ended);
}

TEST_P(ClientLogs, R204HeldReplyFailsWithTheJob) {
  get_settings().may_fail = true;
  const auto fail_job = [&] {
    get_coordinator().apply_input(
        [](Node& node) { node.request_end(RunState::failed, "a task has thrown"); });
  };
  EXPECT_EQ(hold_reply_until_end(fail_job), CallStatus::job_ended);
  EXPECT_TRUE(get_cluster().is_result_stored());
}

TEST_P(ClientLogs, R204FinalSnapshotReleasesAHeldReply) {
  EXPECT_EQ(hold_reply_until_end([&] {
              get_faults().suspend_run(get_coordinator());
              wait_until([&] { return get_view().is_stopping(); });
              get_disk() = {};
            }),
            CallStatus::ok);
  EXPECT_EQ(finish_run(), RunStatus::suspended);
}

TEST_P(ClientLogs, R205ReplayWithAnotherResultFailsTheJob) {
  require_operations<Ticket, Ticket, DrawTicket>();
  get_settings().may_fail = true;
  start_single_shard(3);
  const CallPointer call =
      make_call({.address = make_address("ticket")}, get_type_id<Ticket>(), get_opcode<DrawTicket>());
  get_objects().get_client().submit_call(call);
  wait_for_result(call);
  ++DrawTicket::increment;
  kill_all_and_restart();
  EXPECT_EQ(get_view().outcome.state, RunState::failed);
  EXPECT_NE(get_view().outcome.text.get_view().find("replay_mismatch"), BytesView::npos);
}

TEST_P(ClientLogs, R205PreviousSnapshotAndItsLogReplaceADamagedOne) {
  start_run(3, 60s);
  create_counters();
  save_snapshot();
  increment_counters();
  get_directory().damage_shard(root_shard);
  kill_all_and_restart();
  ASSERT_EQ(finish_run(), RunStatus::lost);
  restart_and_increment();
}

TEST_P(ClientLogs, R207PendingCallsTakeEffectOnceAndInOrder) {
  start_run(3, 60s);
  create_counters();
  std::vector<CallPointer> calls;
  for (int run_index = 0; run_index < 6; ++run_index) {
    for (std::size_t index = 0; index < 4 * counter_count; ++index) {
      calls.push_back(start_call(index % counter_count, Opcode::fetch_add, encode(1L)));
      get_cluster().run_for(50us);
    }
    // The successor of a run without a snapshot may find more records.
    kill_all_and_restart({.fails_shard_writes = run_index % 2 == 0});
  }
  for (std::size_t index = 0; index < calls.size(); ++index) {
    ASSERT_EQ(decode<std::size_t>(wait_for_result(calls[index])), index / counter_count);
  }
}

TEST_P(ClientLogs, R207PendingCallFailsByNameAfterAnAcceptedLoss) {
  start_single_shard(3);
  get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
  get_cluster().run_for(1s);
  wait_for_result(start_increment());
  const CallPointer call = start_increment();
  get_directory().delete_logs();
  kill_all_and_restart();
  wait_until([&] { return call->is_done != 0; });
  EXPECT_EQ(call->status, CallStatus::unknown_session);
  EXPECT_EQ(run_call(0, Opcode::read), encode(0L));
}

TEST_P(ClientLogs, RunsWithoutAFinalSnapshotKeepTheUpdatesOfAllEarlierRuns) {
  start_run(3);
  create_counters();
  increment_counters();
  for (int count = 0; count < 2; ++count) {
    reclaim_all_on_slow_storage();
    restart_and_increment();
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientLogs, UpdatesAroundASnapshotAndAHandoverCountOnce) {
  start_run(3, 30s);
  create_counters();
  save_snapshot();
  increment_counters();
  const ProcessList first_processes = get_cluster().get_live_processes();
  for (int count = 0; count < 3; ++count) {
    get_cluster().start_process();
  }
  get_cluster().run_for(1s);
  get_faults().reclaim_processes(first_processes);
  increment_counters();
  wait_until([&] { return get_view().members.size() == 3; });
  reclaim_all_on_slow_storage();
  restart_and_increment();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientLogs, UpdatesOfBothHalvesOfASplitShardCountOnce) {
  get_settings().job.min_split_bytes = 0;
  start_run(3, 30s);
  create_counters();
  save_snapshot();
  increment_counters();
  const ShardId first_new_shard = get_view().next_shard_id;
  for (int count = 0; count < 3; ++count) {
    get_cluster().start_process();
  }
  wait_until([&] {
    return get_view().shards.back().parent != ShardId::none && get_view().shards.back().id >= first_new_shard;
  });
  increment_counters();
  reclaim_all_on_slow_storage();
  restart_and_increment();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientLogs, LargeUpdateIsRestored) {
  const Bytes value(std::size_t{1} << 20U, 'x');
  start_run(3, 30s);
  run_call(0, Opcode::create, value);
  reclaim_all_on_slow_storage();
  start_nodes(3);
  EXPECT_TRUE(run_call(0, Opcode::read) == value);
}

TEST_P(ClientLogs, WriteToARestoredShardWithoutBackupsSurvivesACrash) {
  start_run(5, 60s);
  create_counters();
  get_faults().suspend_run(get_coordinator());
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  get_directory().get_conditions().bytes_per_second =
      static_cast<double>(get_directory().get_latest_snapshot_size()) / 6;
  start_nodes(5);
  block_packets([](const Packet& packet) { return packet.get_type() == CopyReply::type; }, 20s);
  run_call(0, Opcode::write, encode(std::int64_t{7}));
  ASSERT_EQ(get_tolerated_crash_count(get_view()), 0U) << "the client must not wait for the backups";
  get_faults().crash_processes({get_first_replica_set().front()}, CloseMode::silent);
  ASSERT_NE(finish_run(), RunStatus::finished);
  get_directory().get_conditions() = {};
  start_nodes(3);
  EXPECT_EQ(run_call(0, Opcode::read), encode(std::int64_t{7}));
}

TEST_P(ClientLogs, LeaversThatCannotCopyTheirShardKeepItsUpdates) {
  start_run(8, 60s);
  create_counters();
  increment_counters();
  block_packets([](const Packet& packet) { return packet.get_type() == CopyReply::type; }, 12s);
  get_faults().reclaim_processes(get_first_replica_set(), 9500ms);
  ASSERT_NE(finish_run(), RunStatus::finished);
  restart_and_increment();
}

TEST_P(ClientLogs, LeaversThatExitWithTheLastCopiesKeepTheirUpdates) {
  start_run(8, 60s);
  create_counters();
  increment_counters();
  block_packets([](const Packet& packet) { return packet.get_type() == CopyReply::type; }, 12s);
  get_faults().announce_leaves(get_first_replica_set());
  ASSERT_EQ(finish_run(), RunStatus::lost);
  restart_and_increment();
}

TEST_P(ClientLogs, EvictedReplicasThatOutlastAllOtherNodesKeepTheUpdates) {
  start_run(7, 60s);
  create_counters();
  increment_counters();
  reclaim_others_during_pause(20s);
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  ASSERT_FALSE(get_view().has_final_snapshot());
  restart_and_increment();
}

TEST_P(ClientLogs, R92LeaversWaitForEvictedReplicasUntilTheEndOfTheNotice) {
  start_run(7, 60s);
  create_counters();
  reclaim_others_during_pause(12200ms);
  wait_until([&] { return get_view().recovery.suspension.has_value(); });
  ASSERT_FALSE(get_view().list_evicted_replicas().empty());
  // R123: the holders return after the leavers' request, and take over.
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientLogs, R92EvictedReplicasThatReturnWithANoticeCompleteTheFinalSnapshot) {
  start_run(7, 60s);
  create_counters();
  const ProcessList holders = get_first_replica_set();
  reclaim_others_during_pause(12200ms);
  wait_until([&] { return get_view().recovery.suspension.has_value(); });
  ASSERT_FALSE(get_view().list_evicted_replicas().empty());
  get_faults().reclaim_processes(holders);
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  ASSERT_TRUE(get_view().has_final_snapshot());
  start_nodes(3);
  increment_counters();
}

TEST_P(ClientLogs, CrashOfAReplacementBeforeTheFinalSnapshotKeepsTheUpdates) {
  start_run(3, 60s);
  create_counters();
  increment_counters();
  get_directory().get_conditions().bytes_per_second = 1;
  block_packets([](const Packet& packet) { return packet.get_type() == CopyReply::type; }, 12s);
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  get_cluster().run_for(1s);
  Process& replacement = get_cluster().start_process();
  get_cluster().run_for(8s);
  get_faults().crash_processes({&replacement}, CloseMode::silent);
  ASSERT_NE(finish_run(), RunStatus::finished);
  get_directory().get_conditions() = {};
  restart_and_increment();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientLogs, get_scenario_seeds());

/// A client increments the counters throughout overlapping faults.
class RandomClientLogs : public ClientLogs {
 protected:
  void start_increments() {
    for (std::size_t index = 0; index < counter_count; index += 3) {
      const CallPointer call =
          make_call({.address = make_address(encode(index))}, get_type_id<Register<std::int64_t>>(),
                    Opcode::fetch_add, encode(std::int64_t{1}));
      call->on_done = [this, index](const Call& completed) {
        acknowledged_counts_.at(index) += completed.status == CallStatus::ok ? 1 : 0;
      };
      get_objects().get_client().submit_call(call);
    }
    if (++sent_count_ < max_sent_count) {
      get_cluster().get_events().schedule_after(100ms, [this] { start_increments(); });
    }
  }

  /// Returns when the run has ended.
  void run_faulty_job(std::uint32_t node_count) {
    start_run(node_count, 200s);
    create_counters();
    start_increments();
    RandomFaults faults(get_cluster(), get_faults(), ProcessMix());
    faults.inject_overlapping_faults(3s);
    get_directory().get_conditions().bytes_per_second = 1;
    faults.inject_overlapping_faults(4s);
    get_faults().reclaim_processes(get_cluster().get_live_processes());
    finish_run();
    get_directory().get_conditions() = {};
  }

  void expect_increments() {
    for (std::size_t index = 0; index < counter_count; index += 3) {
      const auto value = decode<std::int64_t>(run_call(index, Opcode::read));
      EXPECT_GE(value, acknowledged_counts_.at(index));
      EXPECT_LE(value, sent_count_);
    }
  }

 private:
  static constexpr std::int64_t max_sent_count = 300;
  std::array<std::int64_t, counter_count> acknowledged_counts_{};
  std::int64_t sent_count_ = 0;
};

TEST_P(RandomClientLogs, NextRunHasEveryAcknowledgedUpdateOnce) {
  get_settings().job.snapshot_interval = 3s;
  get_settings().job.min_split_bytes = 0;
  get_settings().maximum_job_delay = 1ms;
  run_faulty_job(3 + (GetParam() % 5));
  start_nodes(3);
  expect_increments();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomClientLogs, testing::Range<std::uint64_t>(1, 31));

// The neighbors and voters of two isolated nodes leave. Their old view has all remaining members.
TEST(IsolatedHolders, LearnOfTheirEvictionFromMembersThatAreNoNeighbors) {
  EXPECT_EQ(run_random_simulation(52002793, {.has_overlaps = true}).failure, "");
}

}  // namespace
}  // namespace lifeline::detail::simulator
