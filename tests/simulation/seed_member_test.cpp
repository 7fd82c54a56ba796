// The named scenarios of rules R212 to R214: members without the job directory save through one that has it.
#include "client_scenario.hpp"
#include "snapshots/storage_messages.hpp"

namespace lifeline::detail::simulator {
namespace {

class SeedMembers : public ClientScenario {
 protected:
  /// Only the founder has the directory. It has no workers, and so no task shard.
  void start_seed_job(Duration work_time = 60s) {
    start_run(1, work_time * 4, {.worker_count = 0});
    start_seed_members();
  }

  void start_seed_members() {
    for (int count = 0; count < 6; ++count) {
      get_cluster().start_process({.has_shared_directory = false});
    }
    get_cluster().run_for(2s);
  }

  Process& get_writer() { return get_cluster().get_process(get_view().find_directory_holder()->id); }

  /// Returns how many of 30 members without the directory store the result of a job with clients.
  std::size_t count_result_copies(const std::function<void()>& inject_fault) {
    get_settings().result_write_time = 3s;
    start_seed_job();
    for (int count = 0; count < 4; ++count) {
      start_seed_members();
    }
    create_counters();
    inject_fault();
    EXPECT_EQ(finish_run(), RunStatus::finished);
    wait_until([this] { return get_cluster().get_live_processes().empty(); }, 20s);
    return std::ranges::count_if(get_cluster().get_processes(), [](const Process& process) {
      return !process.get_spec().has_shared_directory && process.get_history().has_begun_result_write;
    });
  }

  void kill_all_and_restart() {
    get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
    get_disk() = {};
    start_nodes(1, {.worker_count = 0});
    start_seed_members();
  }

  /// Returns the index of a counter whose primary lacks the directory. Requires create_counters().
  std::size_t find_remote_counter() {
    for (std::size_t index = 0; index < counter_count; ++index) {
      const std::uint64_t write_count = count_branch("remote_records_written");
      run_call(index, Opcode::read);
      if (count_branch("remote_records_written") > write_count) {
        return index;
      }
    }
    throw std::runtime_error("the writer is the primary of all counters");
  }

  /// Starts a run whose only process with the directory reads slowly, and returns once it reads for another.
  void start_slow_restore() {
    get_settings().job.object_shard_count = 128;  // The founder takes only the first few for itself.
    start_seed_job();
    create_counters();
    save_snapshot();
    increment_counters();
    get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
    get_disk() = {.maximum_write_time = 500ms};
    start_nodes(1, {.worker_count = 0});
    for (int count = 0; count < 6; ++count) {
      get_cluster().start_process({.has_shared_directory = false});
    }
    wait_for_branch("remote_shard_read");
  }
};

TEST_P(SeedMembers, R212KillOfAllNodesKeepsEveryAcknowledgedUpdate) {
  start_seed_job();
  create_counters();
  for (int count = 0; count < 3; ++count) {
    increment_counters();
    EXPECT_GT(count_branch("remote_records_written"), 0U);
    kill_all_and_restart();
  }
  increment_counters();
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SeedMembers, R212ReplyWaitsForTheSyncOfItsWriter) {
  start_seed_job();
  create_counters();
  const std::size_t index = find_remote_counter();
  get_disk().fails_log_writes = true;
  const CallPointer call = start_call(index, Opcode::fetch_add, encode(1L));
  EXPECT_TRUE(stays_pending(call));
  kill_all_and_restart();
  EXPECT_EQ(wait_for_result(call), encode(0L));
  EXPECT_EQ(run_call(index, Opcode::read), encode(1L));
}

TEST_P(SeedMembers, R212ClientsWaitForTheNextWriterWhileTheSearchGoesOn) {
  start_seed_job();
  create_counters();
  const std::size_t index = find_remote_counter();
  get_disk().fails_log_writes = true;
  const CallPointer call = start_call(index, Opcode::fetch_add, encode(1L));
  wait_for_branch("remote_records_written");
  get_faults().crash_processes({&get_writer()}, CloseMode::reset);
  get_disk() = {};
  get_cluster().run_for(5s);
  const Process& worker = *get_cluster().get_live_processes().front();
  const std::uint64_t task_count = worker.get_node().get_status().task_count;
  EXPECT_TRUE(stays_pending(call));
  EXPECT_GT(worker.get_node().get_status().task_count, task_count);
  get_cluster().start_process({.worker_count = 0});
  EXPECT_EQ(wait_for_result(call), encode(0L));
  kill_all_and_restart();
  EXPECT_EQ(run_call(index, Opcode::read), encode(1L));
}

TEST_P(SeedMembers, R212SnapshotOutlivesItsWriter) {
  start_seed_job();
  get_cluster().start_process({.worker_count = 0});
  get_cluster().run_for(2s);
  get_disk().maximum_write_time = 1s;
  get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
  wait_for_branch("remote_sections_written");
  const SnapshotId snapshot = get_view().recovery.started_snapshot;
  get_cluster().run_for(2ms);
  get_faults().crash_processes({&get_writer()}, CloseMode::silent);
  wait_until([&] { return !get_view().recovery.has_running_snapshot(); }, 30s);
  EXPECT_EQ(get_view().recovery.saved_snapshot, snapshot);
  EXPECT_GT(count_branch("storage_request_redirected"), 0U);
}

TEST_P(SeedMembers, FewMembersSendLargeSectionsAtOnce) {
  get_settings().workload.padding_size = 2 * piece_bytes;
  start_seed_job();
  get_disk().bytes_per_second = 5e6;
  std::set<NodeId> holders;
  std::size_t max_holder_count = 0;
  get_cluster().get_network().add_interceptor([&](const Packet& packet) {
    if (const auto request = read_message<StorageRequest>(packet)) {
      if (std::holds_alternative<SectionWrite>(request->operation) && packet.message.size() >= piece_bytes) {
        holders.insert(read_header(packet).sender);
      } else if (std::holds_alternative<PermitChange>(request->operation)) {
        holders.erase(read_header(packet).sender);
      }
      max_holder_count = std::max(max_holder_count, holders.size());
    }
  });
  get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
  wait_until([&] { return get_view().recovery.saved_snapshot > 0; }, 30s);
  EXPECT_GE(count_branch("storage_permit_requested"), 6U);
  EXPECT_LE(max_holder_count, 4U);
}

TEST_P(SeedMembers, R212LostRequestsAndRepliesAreRepeated) {
  start_seed_job();
  create_counters();
  const std::size_t index = find_remote_counter();
  std::int64_t value = 0;
  for (const auto& [type, branch] : {std::pair(StorageRequest::type, "storage_request_repeated"),
                                     std::pair(StorageReply::type, "storage_reply_repeated")}) {
    block_packets([type](const Packet& packet) { return packet.get_type() == type; }, 50ms);
    EXPECT_EQ(run_call(index, Opcode::fetch_add, encode(1L)), encode(value++));
    EXPECT_GT(count_branch(branch), 0U);
  }
  EXPECT_EQ(count_fencings(), 0U);
}

TEST_P(SeedMembers, R212LoadContinuesThroughTheNextWriter) {
  start_slow_restore();
  Process& writer = get_writer();
  get_cluster().start_process({.worker_count = 0});
  wait_until([&] { return get_view().voters.size() == 7; });
  ASSERT_TRUE(get_view().has_unloaded_shard());
  get_faults().pause_processes({&writer}, 5s);
  get_disk() = {};
  wait_until([&] { return !get_view().has_unloaded_shard(); }, 30s);
  EXPECT_GT(count_branch("shard_load_interrupted"), 0U);
  increment_counters();
}

TEST_P(SeedMembers, R213WriterStaysForTheFinalSnapshot) {
  start_seed_job();
  for (int count = 0; count < 8; ++count) {  // The writer may then hold no vote and no replica.
    get_cluster().start_process({.worker_count = 0, .has_shared_directory = false});
  }
  get_cluster().run_for(2s);
  get_faults().reclaim_processes(get_cluster().get_live_processes());
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  EXPECT_TRUE(get_view().has_final_snapshot());
}

TEST_P(SeedMembers, R213LastWriterSavesASnapshotBeforeItLeaves) {
  start_seed_job();
  get_disk().maximum_write_time = 200ms;
  const SnapshotId snapshot = get_view().recovery.started_snapshot;
  Process& writer = get_writer();
  get_faults().reclaim_processes({&writer});
  wait_until([&] { return !writer.is_alive(); });
  EXPECT_GT(get_view().recovery.saved_snapshot, snapshot);
  EXPECT_EQ(writer.get_history().exit.value_or(NodeExit{}).reason, ExitReason::left);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SeedMembers, R204OnlyTheResultInTheSharedDirectoryReleasesAReply) {
  for (const bool has_writer : {true, false}) {
    get_directory() = JobDirectory();
    start_seed_job(12s);
    create_counters();
    const std::size_t index = find_remote_counter();
    get_disk().fails_log_writes = true;
    const CallPointer call = start_call(index, Opcode::fetch_add, encode(1L));
    if (!has_writer) {
      get_faults().crash_processes({&get_writer()}, CloseMode::reset);
    }
    wait_until([&] { return call->is_done != 0; }, 60s);
    EXPECT_EQ(call->status == CallStatus::ok, has_writer);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
}

TEST_P(SeedMembers, R214RunWithoutAnyDirectoryAnswersNoClient) {
  start_run(1, 60s, {.has_shared_directory = false});
  start_seed_members();
  const CallPointer call = start_call(0, Opcode::create, encode(0L));
  EXPECT_TRUE(stays_pending(call));
  EXPECT_EQ(get_view().recovery.started_snapshot, 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_TRUE(call->is_done == 0 || call->status == CallStatus::job_ended);
}

TEST_P(SeedMembers, R133AllMembersStoreTheResultAfterTheWriter) {
  EXPECT_EQ(count_result_copies([] {}), 30U);
}

TEST_P(SeedMembers, R133NoMemberStoresTheResultWithoutAWriter) {
  EXPECT_EQ(count_result_copies([this] { get_faults().crash_processes({&get_writer()}, CloseMode::reset); }),
            0U);
}

TEST_P(SeedMembers, R133NoMemberStoresTheResultIfItsWriterCrashes) {
  const auto crash_writer_at_end = [this] {
    wait_until([this] { return get_view().has_ended(); }, 60s);
    get_faults().crash_processes({&get_writer()}, CloseMode::silent);
  };
  EXPECT_EQ(count_result_copies(crash_writer_at_end), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeedMembers, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
