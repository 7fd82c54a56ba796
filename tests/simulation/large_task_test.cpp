// Tasks whose bytes are splices of log entries, payloads and captures.
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr std::size_t task_size = min_zero_copy_size + 1000;

class LargeTasks : public Scenario {
 protected:
  void save_snapshot() {
    const SnapshotId previous_id = get_view().recovery.started_snapshot;
    get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
    wait_until([&] { return get_view().recovery.saved_snapshot > previous_id; });
  }

  void finish_with_snapshot_and_faults() {
    save_snapshot();
    get_cluster().start_process();
    get_faults().reclaim_processes({get_cluster().get_live_processes().at(1)});
    save_snapshot();
    get_faults().crash_processes({&get_coordinator()}, CloseMode::reset);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
};

TEST_P(LargeTasks, SurviveSnapshotsALeaveAndACrash) {
  get_settings().workload = {.phase_task_counts = {60}, .task_duration = 1s, .padding_size = task_size};
  start_nodes(4);
  finish_with_snapshot_and_faults();
}

TEST_P(LargeTasks, WithKeysSurviveSnapshotsALeaveAndACrash) {
  get_settings().workload = {
      .phase_task_counts = {1}, .task_duration = 1s, .key_count = 40, .record_padding_size = task_size};
  start_nodes(4);
  wait_for_branch("local_payload_joined");
  finish_with_snapshot_and_faults();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeTasks, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
