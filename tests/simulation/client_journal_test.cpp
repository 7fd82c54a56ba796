// The named scenarios of rules R88 to R90, R92, R135 to R141 and R156: a run that ends without a final
// snapshot keeps the clients' updates.
#include "../unit/known_issue.hpp"
#include "faults/random_faults.hpp"
#include "lifeline/global_ref.hpp"
#include "random_simulation.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail::simulator {
namespace {

/// Submits the asynchronous operations of typed references as a client, or as a task of a process.
class AsyncCaller final : public CallExecutor {
 public:
  explicit AsyncCaller(ModelClient& client)
      : submit_call_([&client](const CallPointer& call) { client.submit_call(call); }) {}
  explicit AsyncCaller(Process& process)
      : submit_call_([&process](const CallPointer& call) {
          process.get_objects().get_access().start_call(call, false);
        }) {}

  void start_call(const CallPointer& call, bool /*is_set_up*/) override {
    submit_call_(calls_.emplace_back(call));
  }

  void wait_for_call(const Call& /*call*/) override {}
  CallExecutor& get_executor() { return *this; }

  [[nodiscard]] std::ptrdiff_t count_acknowledged_calls() const {
    return std::ranges::count_if(
        calls_, [](const CallPointer& call) { return call->is_done != 0 && is_success(call->status); });
  }

 private:
  std::function<void(const CallPointer&)> submit_call_;
  std::vector<CallPointer> calls_;
};

using RecordReference = GlobalRef<MinimumRecord<std::int64_t, std::string>>;

void start_record_updates(AsyncCaller& caller, int record_count, std::int64_t value,
                          std::size_t witness_size) {
  for (int index = 0; index < record_count; ++index) {
    std::ignore =
        RecordReference("record", index).update_async(caller, value, std::string(witness_size, 'x'));
  }
}

class ClientJournals : public Scenario {
 protected:
  static constexpr std::size_t counter_count = 32;

  ClientJournals() {
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = 4;
  }

  Bytes run_call(std::size_t index, Opcode opcode, Bytes argument = {}, NodeId home = NodeId::none) {
    const CallPointer call = make_call({.address = make_address(encode(index))},
                                       get_type_id<Register<std::int64_t>>(), opcode, std::move(argument));
    call->home_node_id = to_number(home);
    get_objects().get_client().submit_call(call);
    wait_until([&] { return call->is_done != 0; });
    EXPECT_EQ(call->status, CallStatus::ok);
    return call->result;
  }

  /// Every fourth counter has a chosen home.
  void create_counters() {
    for (std::size_t index = 0; index < counter_count; ++index) {
      run_call(index, Opcode::create, encode(count_),
               index % 4 == 0 ? get_view().members.back().id : NodeId::none);
    }
  }

  /// Fails unless each counter holds every earlier increment once.
  void increment_counters() {
    for (std::size_t index = 0; index < counter_count; ++index) {
      ASSERT_EQ(run_call(index, Opcode::fetch_add, encode(std::int64_t{1})), encode(count_));
    }
    ++count_;
  }

  void save_snapshot() {
    const SnapshotId previous = get_view().recovery.saved_snapshot;
    get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
    increment_counters();
    wait_until([&] { return get_view().recovery.saved_snapshot > previous; });
  }

  /// Creates the counters and `record_count` records of `witness_size` bytes, and saves a snapshot.
  void create_large_records(int record_count, std::size_t witness_size = std::size_t{1} << 20U) {
    create_counters();
    AsyncCaller creator(get_objects().get_client());
    start_record_updates(creator, record_count, 0, witness_size);
    wait_until([&] { return creator.count_acknowledged_calls() == record_count; }, 30s);
    wait_until([&] { return !get_view().recovery.has_running_snapshot(); });
    save_snapshot();
  }

  /// Returns whether a task reads a small record within 2 s, while a client's updates of large records on
  /// other shards are suspended. With `has_small_update`, an update of the small record precedes those.
  bool read_beside_slow_updates(bool has_small_update) {
    constexpr int record_count = 4;
    get_settings().job.object_shard_count = 64;
    start_run(1, 600s);
    const RecordReference small_record("small");
    AsyncCaller client(get_objects().get_client());
    std::ignore = small_record.update_async(client, 1, "x");
    create_large_records(record_count, std::size_t{12} << 20U);
    ModelExecutor& executor = get_coordinator().get_executor();
    executor.set_suspended(true);
    if (has_small_update) {
      std::ignore = small_record.update_async(client, 0, "x");
    }
    get_cluster().run_for(100ms);
    // This job follows the trial of the small update, and precedes the others.
    executor.post_job([&executor] { executor.set_suspended(true); });
    start_record_updates(client, record_count, 0, 1);
    get_cluster().run_for(100ms);
    executor.set_suspended(false);
    get_cluster().run_for(100ms);
    AsyncCaller task(get_coordinator());
    std::ignore = small_record.read_async(task);
    const bool is_read = get_cluster().run_until([&] { return task.count_acknowledged_calls() == 1; }, 2s);
    executor.set_suspended(false);
    wait_until([&] { return task.count_acknowledged_calls() == 1; });
    return is_read;
  }

  void reclaim_all_on_slow_storage() {
    get_directory().get_conditions().bytes_per_second = 1;
    get_faults().reclaim_processes(get_cluster().get_live_processes());
    ASSERT_EQ(finish_run(), RunStatus::suspended);
    ASSERT_FALSE(get_view().has_final_snapshot());
    get_directory().get_conditions() = {};
  }

  /// Creates an object of `value_size` bytes while a member lacks the job directory, and ends the run without
  /// a snapshot. Returns whether `lifeline restart` finds the journals complete.
  bool restart_after_update_beside_seed_member(std::size_t value_size) {
    get_settings().job.snapshot_interval = 3600s;
    start_run(3, 30s);
    Process& seed_member = get_cluster().start_process({.has_shared_directory = false});
    get_cluster().run_for(1s);
    EXPECT_FALSE(get_view().has_shared_directory());
    run_call(0, Opcode::create, Bytes(value_size, 'x'));
    get_directory().get_conditions().bytes_per_second = 1;
    get_faults().reclaim_processes({&seed_member});
    wait_until([&] { return !seed_member.is_alive() && get_view().has_shared_directory(); });
    reclaim_all_on_slow_storage();
    return get_directory().adopt_client_journals();
  }

  /// Returns how many snapshots start while one of 16 nodes becomes the chosen home of 8 MiB, beside
  /// `idle_home_count` homes of one small object.
  SnapshotId count_snapshots_of_busy_home(std::size_t idle_home_count) {
    const Bytes value(std::size_t{1} << 20U, 'x');
    get_settings().job.snapshot_interval = 3600s;
    get_settings().job.object_shard_count = 16;
    start_run(3, 600s);
    for (int count = 3; count < 16; ++count) {
      get_cluster().start_process();
    }
    wait_until([&] { return get_view().members.size() == 16; });
    const SnapshotId snapshot = get_view().recovery.started_snapshot;
    for (std::size_t index = 0; index < idle_home_count; ++index) {
      run_call(8 + index, Opcode::create, "x", get_view().members.at(index).id);
    }
    for (std::size_t index = 0; index < 8; ++index) {
      run_call(index, Opcode::create, value, get_view().members.back().id);
    }
    get_cluster().run_for(1s);
    return get_view().recovery.started_snapshot - snapshot;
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

  /// As after a `lifeline restart` that warns of incomplete journals.
  void restart_without_proof() {
    get_directory().adopt_client_journals();
    start_nodes(3);
    increment_counters();
  }

  void restart_and_increment() {
    ASSERT_TRUE(get_directory().adopt_client_journals());
    start_nodes(3);
    increment_counters();
    EXPECT_EQ(count_branch("client_updates_skipped"), 0);
  }

 private:
  std::int64_t count_ = 0;
};

TEST_P(ClientJournals, R88RunsWithoutAnySnapshotKeepTheUpdatesOfAllEarlierRuns) {
  start_run(3);
  create_counters();
  increment_counters();
  for (int count = 0; count < 2; ++count) {
    reclaim_all_on_slow_storage();
    restart_and_increment();
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientJournals, R88UpdatesAroundASnapshotAndAHandoverCountOnce) {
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

TEST_P(ClientJournals, R88UpdatesOfBothHalvesOfASplitShardCountOnce) {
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

TEST_P(ClientJournals, R88JournalThatHasOverflowedBesideASeedMemberIsIncomplete) {
  EXPECT_FALSE(restart_after_update_beside_seed_member(std::size_t{1} << 20U));
}

TEST_P(ClientJournals, R88SmallJournalBesideASeedMemberIsComplete) {
  constexpr std::size_t value_size = std::size_t{256} << 10U;
  ASSERT_TRUE(restart_after_update_beside_seed_member(value_size));
  start_nodes(3);
  EXPECT_TRUE(run_call(0, Opcode::read) == Bytes(value_size, 'x'));
}

TEST_P(ClientJournals, R136LargeUpdateIsRestored) {
  const Bytes value(std::size_t{1} << 20U, 'x');
  start_run(3, 30s);
  run_call(0, Opcode::create, value);
  reclaim_all_on_slow_storage();
  ASSERT_TRUE(get_directory().adopt_client_journals());
  start_nodes(3);
  EXPECT_TRUE(run_call(0, Opcode::read) == value);
}

TEST_P(ClientJournals, R136FullJournalsHoldClientsUntilAnEarlySnapshotIsSaved) {
  const Bytes value(std::size_t{4} << 20U, 'x');
  get_settings().job.snapshot_interval = 3600s;
  start_run(1, 600s);
  get_directory().get_conditions().fails_shard_writes = true;
  for (std::size_t index = 0; index < 9; ++index) {
    run_call(index, Opcode::create, value);
  }
  const CallPointer call = make_call({.address = make_address("last")}, get_type_id<Register<std::int64_t>>(),
                                     Opcode::create, encode(std::int64_t{1}));
  get_objects().get_client().submit_call(call);
  get_cluster().run_for(5s);
  EXPECT_EQ(call->is_done, 0U);
  get_directory().get_conditions() = {};
  wait_until([&] { return call->is_done != 0; }, 30s);
  EXPECT_EQ(call->status, CallStatus::ok);
  EXPECT_GT(get_view().recovery.saved_snapshot, 0U);
}

// An equal part for each of 16 nodes would start a snapshot at 4 MiB.
TEST_P(ClientJournals, R136OnlyChosenHomeOfALargeJobStartsNoEarlySnapshot) {
  EXPECT_EQ(count_snapshots_of_busy_home(0), 0U);
}

TEST_P(ClientJournals, BusyHomeAmongManyChosenHomesStartsNoEarlySnapshot) {
  expect_known_issue(count_snapshots_of_busy_home(7) > 0, "idle homes get equal parts of the journal limit");
}

TEST_P(ClientJournals, R140HeldClientRequestsDelayNoTask) {
  constexpr std::size_t witness_size = std::size_t{4} << 20U;
  constexpr int record_count = 24;
  start_run(1, 600s);
  create_counters();
  get_directory().get_conditions().fails_shard_writes = true;
  Network& network = get_cluster().get_network();
  const auto request = std::make_shared<Packet>();
  network.add_interceptor([request](const Packet& packet) {
    if (packet.message.size() > witness_size) {
      *request = packet;
    }
  });
  AsyncCaller caller(get_objects().get_client());
  start_record_updates(caller, record_count, 0, witness_size);
  get_cluster().run_for(5s);
  ASSERT_FALSE(request->message.empty());
  // The duplicates stand for the 280 MiB that many clients would send.
  for (int count = 0; count < 70; ++count) {
    network.send_packet(*request);
    get_cluster().run_for(100ms);
  }
  const CallPointer task_call = get_objects().make_integer_call(0, Opcode::read);
  get_coordinator().get_objects().get_access().start_call(task_call, false);
  wait_until([&] { return task_call->is_done != 0; }, 1s);
  EXPECT_LT(caller.count_acknowledged_calls(), record_count);
  get_directory().get_conditions() = {};
  wait_until([&] { return caller.count_acknowledged_calls() == record_count; }, 30s);
}

// Each snapshot admits at least the four oldest requests. An update may need two: the first opens a session.
TEST_P(ClientJournals, R156BusyClientsStarveNoDroppedRequest) {
  constexpr std::size_t client_count = 20;
  constexpr SnapshotId max_snapshot_count = (2 * client_count / 4) + 1;
  const std::string witness(std::size_t{4} << 20U, 'x');
  start_run(1, 600s);
  get_directory().get_conditions().bytes_per_second = 20'000'000;
  std::deque<ModelClient> clients;
  std::deque<AsyncCaller> callers;
  for (std::size_t index = 0; index < client_count; ++index) {
    callers.emplace_back(clients.emplace_back(get_cluster()));
  }
  std::vector<std::ptrdiff_t> call_counts(client_count);
  std::vector<SnapshotId> call_snapshots(client_count);
  std::int64_t value = 0;
  for (SnapshotId snapshot = 0; snapshot < max_snapshot_count + 4;
       snapshot = get_view().recovery.saved_snapshot) {
    for (std::size_t index = 0; index < client_count; ++index) {
      if (callers[index].count_acknowledged_calls() == call_counts[index]) {
        ++call_counts[index];
        call_snapshots[index] = snapshot;
        --value;
        // Together, these records exceed the limit of the journals.
        std::ignore = RecordReference("record", value % 12).update_async(callers[index], value, witness);
      }
    }
    ASSERT_LE(snapshot - std::ranges::min(call_snapshots), max_snapshot_count);
    ASSERT_LT(get_cluster().get_time(), Time(300s));
    get_cluster().run_for(10ms);
  }
}

TEST_P(ClientJournals, R141PipelinedUpdatesOfLargeObjectsStopNearTheJournalLimit) {
  constexpr int record_count = 96;
  get_settings().job.object_shard_count = 32;
  get_settings().maximum_job_delay = 20ms;
  start_run(1, 600s);
  create_large_records(record_count);
  get_directory().get_conditions().fails_shard_writes = true;
  // Each small update adds a stored witness of 1 MiB to the journals, whose limit is 32 MiB.
  AsyncCaller caller(get_objects().get_client());
  start_record_updates(caller, record_count, 0, 1);
  get_cluster().run_for(5s);
  EXPECT_GE(caller.count_acknowledged_calls(), 32);
  EXPECT_LE(caller.count_acknowledged_calls(), 48);
  get_directory().get_conditions() = {};
  wait_until([&] { return caller.count_acknowledged_calls() == record_count; }, 30s);
}

TEST_P(ClientJournals, R141TrialsOfTasksStarveNoClient) {
  constexpr int record_count = 96;
  get_settings().job.object_shard_count = 32;
  get_settings().maximum_job_delay = 20ms;
  start_run(1, 600s);
  create_large_records(record_count);
  // These records are small, so only the reservations reach the limit of the journals.
  const auto start_small_updates = [](AsyncCaller& caller) {
    for (int index = 0; index < record_count; ++index) {
      std::ignore = RecordReference("small", index).update_async(caller, 0, "x");
    }
  };
  AsyncCaller client(get_objects().get_client());
  AsyncCaller task(get_coordinator());
  start_small_updates(client);
  for (int step = 0; step < 600 && client.count_acknowledged_calls() < record_count; ++step) {
    get_cluster().run_for(5ms);
    start_small_updates(task);
  }
  ASSERT_EQ(client.count_acknowledged_calls(), record_count);
  wait_until([&] { return task.count_acknowledged_calls() >= record_count; });
}

TEST_P(ClientJournals, SlowUpdatesOfOtherShardsDelayNoTask) {
  EXPECT_TRUE(read_beside_slow_updates(false));
}

TEST_P(ClientJournals, DeferredClientRequestDelaysNoTask) {
  expect_known_issue(!read_beside_slow_updates(true), "a request that R141 defers blocks its shard");
}

TEST_P(ClientJournals, R135ClientWaitsForTheBackupsOfRestoredShards) {
  start_run(5, 60s);
  create_counters();
  get_faults().suspend_run(get_coordinator());
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  get_directory().get_conditions().bytes_per_second =
      static_cast<double>(get_directory().get_latest_snapshot_size()) / 6;
  block_packets([](const Packet& packet) { return packet.get_type() == CopyReply::type; }, 8s);
  start_nodes(5);
  run_call(0, Opcode::write, encode(std::int64_t{7}));
  get_faults().crash_processes({get_first_replica_set().front()}, CloseMode::silent);
  ASSERT_EQ(get_tolerated_crash_count(get_view()), 2U);
  EXPECT_EQ(run_call(0, Opcode::read), encode(std::int64_t{7}));
}

TEST_P(ClientJournals, R90LeaversThatCannotCopyTheirShardKeepItsUpdates) {
  start_run(8, 60s);
  create_counters();
  increment_counters();
  block_packets([](const Packet& packet) { return packet.get_type() == CopyReply::type; }, 12s);
  get_faults().reclaim_processes(get_first_replica_set(), 9500ms);
  ASSERT_NE(finish_run(), RunStatus::finished);
  restart_without_proof();
}

TEST_P(ClientJournals, R89LeaversThatExitWithTheLastCopiesProveTheirJournals) {
  start_run(8, 60s);
  create_counters();
  increment_counters();
  block_packets([](const Packet& packet) { return packet.get_type() == CopyReply::type; }, 12s);
  get_faults().announce_leaves(get_first_replica_set());
  ASSERT_EQ(finish_run(), RunStatus::lost);
  restart_and_increment();
}

TEST_P(ClientJournals, R89JournalThatPrecedesLaterRepliesIsIncomplete) {
  start_run(3, 60s);
  create_counters();
  get_directory().get_conditions().fails_shard_writes = true;
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  get_cluster().run_for(1s);
  ASSERT_FALSE(get_directory().list_client_records().empty());
  get_cluster().start_process();
  wait_until([&] { return get_view().members.size() == 1; });
  increment_counters();
  get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
  EXPECT_FALSE(get_directory().adopt_client_journals());
}

TEST_P(ClientJournals, R88FrozenHoldersThatOutlastAllOtherNodesKeepTheUpdates) {
  start_run(7, 60s);
  create_counters();
  increment_counters();
  reclaim_others_during_pause(20s);
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  ASSERT_FALSE(get_view().has_final_snapshot());
  restart_and_increment();
}

TEST_P(ClientJournals, R92LeaversWaitForFrozenHoldersUntilTheEndOfTheNotice) {
  start_run(7, 60s);
  create_counters();
  reclaim_others_during_pause(12200ms);
  wait_until([&] { return get_view().recovery.suspension.has_value(); });
  ASSERT_FALSE(get_view().list_frozen_holders().empty());
  // R123: the holders return after the leavers' request, and take over.
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientJournals, R92FrozenHoldersThatReturnWithANoticeCompleteTheFinalSnapshot) {
  start_run(7, 60s);
  create_counters();
  const ProcessList holders = get_first_replica_set();
  reclaim_others_during_pause(12200ms);
  wait_until([&] { return get_view().recovery.suspension.has_value(); });
  ASSERT_FALSE(get_view().list_frozen_holders().empty());
  get_faults().reclaim_processes(holders);
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  ASSERT_TRUE(get_view().has_final_snapshot());
  start_nodes(3);
  increment_counters();
}

TEST_P(ClientJournals, R88CrashOfAReplacementBeforeTheFinalSnapshotKeepsTheUpdates) {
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
  restart_without_proof();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientJournals, get_scenario_seeds());

/// A client increments the counters throughout overlapping faults.
class RandomClientJournals : public ClientJournals {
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

  /// Starts a new job, and returns when its first run has ended.
  void run_faulty_job(std::uint32_t node_count) {
    get_directory() = JobDirectory();
    start_run(node_count, 200s);
    acknowledged_counts_ = {};
    sent_count_ = 0;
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

TEST_P(RandomClientJournals, R89CompleteJournalsHoldEveryAcknowledgedUpdateOnce) {
  get_settings().job.snapshot_interval = 3s;
  get_settings().job.min_split_bytes = 0;
  get_settings().maximum_job_delay = 1ms;
  int replay_count = 0;
  for (std::uint32_t index = 0; index < 10; ++index) {
    run_faulty_job(3 + (index % 5));
    if (get_directory().adopt_client_journals()) {
      ++replay_count;
      start_nodes(3);
      expect_increments();
      EXPECT_EQ(count_branch("client_updates_skipped"), 0);
    }
  }
  EXPECT_GT(replay_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomClientJournals, get_scenario_seeds());

// The neighbors and voters of two isolated nodes leave. Their old view has all remaining members.
TEST(IsolatedHolders, LearnOfTheirEvictionFromMembersThatAreNoNeighbors) {
  EXPECT_EQ(run_random_simulation(52002793, {.has_overlaps = true}).failure, "");
}

}  // namespace
}  // namespace lifeline::detail::simulator
