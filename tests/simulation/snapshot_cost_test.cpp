// Snapshots need few syncs, and do not write the unchanged parts of a large state again (R215).
#include "client_scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class SnapshotCost : public ClientScenario {
 protected:
  static constexpr std::size_t entry_count = 600;

  void take_snapshot() {
    wait_until([&] { return !get_view().recovery.has_running_snapshot(); });
    const SnapshotId snapshot = get_view().recovery.started_snapshot + 1;
    get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
    wait_until([&] { return get_view().recovery.settled_snapshot >= snapshot; }, 30s);
  }

  /// Returns the number of pieces that a further snapshot reuses.
  std::uint64_t count_reused_pieces() {
    const std::uint64_t previous_count = count_branch("stored_piece_reused");
    take_snapshot();
    return count_branch("stored_piece_reused") - previous_count;
  }

  static Bytes make_value(std::size_t index, char filler) { return encode(index) + Bytes(4000, filler); }

  Bytes insert_entry(std::size_t index, char filler) {
    const CallPointer call =
        make_call(make_entry_key(make_address("table"), encode(index)), get_type_id<Register<std::int64_t>>(),
                  Opcode::get_or_insert, make_value(index, filler));
    get_objects().get_client().submit_call(call);
    return wait_for_result(call);
  }

  /// One shard holds a table of 2.4 MB, and counters. The next snapshot can reuse pieces.
  void start_job_with_table() {
    get_settings().job.object_shard_count = 1;
    get_settings().job.min_split_bytes = UINT64_MAX / 16;
    start_run(3, 60s);
    for (std::size_t index = 0; index < entry_count; ++index) {
      insert_entry(index, 'a');
    }
    take_snapshot();
    take_snapshot();
  }
};

TEST_P(SnapshotCost, R215UnchangedTableIsWrittenOnceForEachKeptSnapshot) {
  start_job_with_table();
  for (std::size_t index = 0; index < 5; ++index) {
    run_call(index, Opcode::create, encode(0L));
    EXPECT_GE(count_reused_pieces(), 9U);
  }
  get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
  start_nodes(3);
  for (std::size_t index = 0; index < entry_count; index += 10) {
    EXPECT_EQ(insert_entry(index, 'b'), make_value(index, 'a'));
  }
}

TEST_P(SnapshotCost, R215SnapshotsAfterAFailedOneAreComplete) {
  start_job_with_table();
  get_disk().fails_shard_writes = true;
  take_snapshot();
  ASSERT_TRUE(get_view().recovery.is_snapshot_failing());
  get_disk() = {};
  EXPECT_EQ(count_reused_pieces(), 0U);
  EXPECT_EQ(count_reused_pieces(), 0U);
  EXPECT_GT(count_reused_pieces(), 0U);
}

TEST_P(SnapshotCost, EachGroupOf16NodesSyncsOnce) {
  get_settings().workload = {.task_duration = 100ms};
  start_run(130, 20s);
  get_cluster().run_for(3s);
  const std::uint64_t sync_count = count_branch("sections_synced");
  take_snapshot();
  EXPECT_FALSE(get_view().recovery.is_snapshot_failing());
  EXPECT_EQ(count_branch("sections_synced") - sync_count, 9U);
}

TEST_P(SnapshotCost, SendersSaveTheirSectionsAfterTheCrashOfTheirSegmentWriter) {
  get_settings().job.max_direct_reporter_count = 0;
  start_run(9);
  get_disk().maximum_write_time = 1s;
  get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
  wait_for_branch("remote_sections_written");
  get_faults().crash_processes(
      {&get_cluster().get_process(
          std::ranges::find_if_not(get_view().members,
                                   [&](const Member& member) { return get_view().is_voter(member.id); })
              ->id)},
      CloseMode::silent);
  wait_until([&] { return !get_view().recovery.has_running_snapshot(); }, 30s);
  EXPECT_FALSE(get_view().recovery.is_snapshot_failing());
  EXPECT_GT(count_branch("storage_request_redirected"), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotCost, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
