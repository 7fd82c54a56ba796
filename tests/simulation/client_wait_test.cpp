// What makes a client wait delays neither tasks nor other clients.
#include "client_scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

using RecordReference = GlobalRef<MinimumRecord<std::int64_t, std::string>>;

void start_record_updates(AsyncCaller& caller, int record_count, std::int64_t value,
                          std::size_t witness_size) {
  for (int index = 0; index < record_count; ++index) {
    std::ignore =
        RecordReference("record", index).update_async(caller, value, std::string(witness_size, 'x'));
  }
}

class ClientWaits : public ClientScenario {
 protected:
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
  /// other shards are suspended. With `has_small_update`, an update of the small record follows those.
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
    start_record_updates(client, record_count, 0, 1);
    get_cluster().run_for(100ms);
    executor.resume_new_jobs();
    if (has_small_update) {
      std::ignore = small_record.update_async(client, 0, "x");
    }
    get_cluster().run_for(100ms);
    EXPECT_EQ(client.count_acknowledged_calls(), has_small_update ? 2 : 1);
    AsyncCaller task(get_coordinator());
    std::ignore = small_record.read_async(task);
    const bool is_read = get_cluster().run_until([&] { return task.count_acknowledged_calls() == 1; }, 2s);
    executor.set_suspended(false);
    wait_until([&] { return task.count_acknowledged_calls() == 1; });
    return is_read;
  }

  /// Returns how many snapshots start while one of 16 nodes becomes the chosen home of 8 MiB, beside
  /// `idle_home_count` homes of one small object.
  std::uint64_t count_snapshots_of_busy_home(std::size_t idle_home_count) {
    const Bytes value(std::size_t{1} << 20U, 'x');
    get_settings().job.snapshot_interval = 3600s;
    get_settings().job.object_shard_count = 16;
    start_run(3, 600s);
    for (int count = 3; count < 16; ++count) {
      get_cluster().start_process();
    }
    wait_until([&] { return get_view().members.size() == 16; });
    for (std::size_t index = 0; index < idle_home_count; ++index) {
      run_call(8 + index, Opcode::create, "x", get_view().members.at(index).id);
    }
    run_call(100, Opcode::create, "x", get_view().members.back().id);  // R202: a new home needs a snapshot.
    const SnapshotId snapshot = get_view().recovery.started_snapshot;
    for (std::size_t index = 0; index < 8; ++index) {
      run_call(index, Opcode::create, value, get_view().members.back().id);
    }
    get_cluster().run_for(1s);
    return get_view().recovery.started_snapshot - snapshot;
  }
};

TEST_P(ClientWaits, ClientThatAwaitsASnapshotDelaysNoOtherClientOfItsShard) {
  get_settings().job.object_shard_count = 1;
  start_run(3, 60s);
  run_call(0, Opcode::create, encode(0L));
  get_disk().fails_shard_writes = true;
  run_job_call(make_integer_call(0, Opcode::write, encode(5L)));
  const CallPointer read = start_call(0, Opcode::read);
  ASSERT_TRUE(stays_pending(read));
  ModelClient other_client(get_cluster());
  const CallPointer creation = make_integer_call(1, Opcode::create, encode(0L));
  other_client.submit_call(creation);
  wait_until([&] { return creation->is_done != 0; }, 100ms);
  EXPECT_EQ(run_job_call(make_integer_call(0, Opcode::read)), encode(5L));
  // The delay between failed snapshots grows, but only up to a lease while a client waits.
  get_cluster().run_for(35s);
  get_disk() = {};
  wait_until([&] { return read->is_done != 0; }, get_settings().job.lease + 200ms);
  EXPECT_EQ(read->result, encode(5L));
}

TEST_P(ClientWaits, SessionWhoseOpeningWaitsForTheDiskDoesNotExpire) {
  get_settings().job.lease = 200ms;
  get_settings().job.object_shard_count = 1;
  start_run(1, 600s);
  get_disk().fails_shard_writes = true;
  const CallPointer creation = start_call(0, Opcode::create, encode(0L));
  get_cluster().run_for(200 * get_settings().job.lease);
  ASSERT_EQ(creation->is_done, 0U);
  get_disk() = {};
  wait_for_result(creation);
}

TEST_P(ClientWaits, SessionDoesNotExpireWhileAShardIsUnloaded) {
  get_settings().job.lease = 200ms;
  start_run(1, 600s);
  create_counters();
  save_snapshot();
  get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
  std::vector<CallPointer> calls;
  for (std::size_t index = 0; index < counter_count; ++index) {
    calls.push_back(start_call(index, Opcode::fetch_add, encode(1L)));
  }
  get_disk().bytes_per_second = 40;
  start_nodes(1);
  wait_until([&] { return !get_view().has_unloaded_shard(); }, 600s);
  ASSERT_GT(get_cluster().get_time(), 200 * get_settings().job.lease);
  get_disk() = {};
  for (const CallPointer& call : calls) {
    EXPECT_EQ(wait_for_result(call), encode(1L));
  }
}

TEST_P(ClientWaits, SnapshotsForWaitingClientsRunForAtMostHalfOfTheTime) {
  start_run(3, 60s);
  get_disk().bytes_per_second = 1e4;
  get_objects().start_traffic(15ms);
  int busy_count = 0;
  for (int count = 0; count < 2000; ++count) {
    get_cluster().run_for(10ms);
    busy_count += get_view().recovery.has_running_snapshot() ? 1 : 0;
  }
  EXPECT_GT(busy_count, 800);
  EXPECT_LT(busy_count, 1100);
}

TEST_P(ClientWaits, PauseOfOver30SecondsBetweenSlowSnapshotsPassesTheChecker) {
  get_settings().workload.uses_objects = true;
  get_settings().workload.task_duration = 1s;
  start_run(3, 600s);
  get_disk().bytes_per_second = 100;
  get_objects().start_traffic(30ms);
  const auto has_running_snapshot = [&] { return get_view().recovery.has_running_snapshot(); };
  Duration longest_pause{};
  for (int count = 0; count < 4; ++count) {
    const Time start_time = get_cluster().get_time();
    wait_until(has_running_snapshot, 200s);
    longest_pause = std::max(longest_pause, get_cluster().get_time() - start_time);
    wait_until(std::not_fn(has_running_snapshot), 200s);
  }
  EXPECT_GT(longest_pause, 40s);
}

TEST_P(ClientWaits, LongLogStartsASnapshot) {
  get_settings().job.snapshot_interval = 3600s;
  start_run(1, 600s);
  run_call(0, Opcode::create, "x");
  const SnapshotId snapshot = get_view().recovery.started_snapshot;
  for (int count = 0; count < 40; ++count) {
    run_call(0, Opcode::write, Bytes(std::size_t{1} << 20U, 'x'));
  }
  EXPECT_EQ(get_view().recovery.started_snapshot, snapshot + 1);
}

TEST_P(ClientWaits, OnlyChosenHomeOfALargeJobStartsNoEarlySnapshot) {
  EXPECT_EQ(count_snapshots_of_busy_home(0), 0U);
}

TEST_P(ClientWaits, BusyHomeAmongManyChosenHomesStartsNoEarlySnapshot) {
  EXPECT_EQ(count_snapshots_of_busy_home(7), 0U);
}

TEST_P(ClientWaits, R140HeldClientRequestsDelayNoTask) {
  constexpr std::size_t witness_size = std::size_t{4} << 20U;
  constexpr int record_count = 40;
  get_settings().job.object_shard_count = 8;
  start_run(1, 600s);
  create_counters();
  get_disk().fails_log_writes = true;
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
  ASSERT_GT(count_branch("client_request_held"), 0U);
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

// The requests exceed what the log and the queue accept. Each sync takes 3.4 s for 16 of them, and admits at
// least the four oldest of the other 16. So a request is answered within six syncs and a probe.
TEST_P(ClientWaits, R140BusyClientsStarveNoDroppedRequest) {
  constexpr std::size_t client_count = 32;
  constexpr Duration max_wait = 22s;
  const Bytes value(std::size_t{4} << 20U, 'x');
  start_run(1, 600s);
  run_call(0, Opcode::create, value);
  get_disk().log_bytes_per_second = 20'000'000;
  std::deque<ModelClient> clients;
  for (std::size_t index = 0; index < client_count; ++index) {
    clients.emplace_back(get_cluster()).submit_call(make_integer_call(0, Opcode::write, "x"));
  }
  get_cluster().run_for(1s);  // They open their sessions.
  std::vector<CallPointer> calls(client_count);
  std::vector<Time> start_times(client_count);
  Duration longest_wait{};
  for (; get_cluster().get_time() < 2 * max_wait; get_cluster().run_for(10ms)) {
    for (std::size_t index = 0; index < client_count; ++index) {
      if (!calls[index] || calls[index]->is_done != 0) {
        calls[index] = make_integer_call(0, Opcode::write, value);
        start_times[index] = get_cluster().get_time();
        clients[index].submit_call(calls[index]);
        get_cluster().run_for(10ms);
      }
    }
    longest_wait = std::max(longest_wait, get_cluster().get_time() - std::ranges::min(start_times));
  }
  EXPECT_LT(longest_wait, max_wait);
  EXPECT_GT(count_branch("client_request_held"), 0U);
}

TEST_P(ClientWaits, TrialsOfTasksStarveNoClient) {
  constexpr int record_count = 96;
  get_settings().job.object_shard_count = 32;
  get_settings().maximum_job_delay = 20ms;
  start_run(1, 600s);
  create_large_records(record_count);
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

TEST_P(ClientWaits, TransientWriteErrorsInManySnapshotsPassTheChecker) {
  get_settings().workload.uses_objects = true;
  get_settings().job.snapshot_interval = 700ms;
  get_directory().get_conditions().failure_probability = 0.9;
  start_run(3, 70s);
  get_objects().start_traffic(100ms);
  get_cluster().run_for(60s);
  ASSERT_EQ(get_objects().get_reply_count(), 0);
  ASSERT_GT(get_view().recovery.failure.snapshot, 12);
  get_directory().get_conditions() = {};
  wait_until([&] { return get_objects().get_reply_count() > 0; });
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ClientWaits, SlowUpdatesOfOtherShardsDelayNoTask) {
  EXPECT_TRUE(read_beside_slow_updates(false));
}

TEST_P(ClientWaits, SlowUpdatesOfOtherShardsDelayNoClient) {
  EXPECT_TRUE(read_beside_slow_updates(true));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientWaits, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
