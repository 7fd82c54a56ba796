// R243: a task's `finish` ends its round, which would otherwise take an hour. ShardChecker verifies that
// tasks are dropped only after the finish has committed, also in snapshots.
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

  /// Returns whether the first task shard, on which the first worker starts, has the finish on `process`.
  static bool has_finish(const Process& process) {
    const auto& machine = process.get_node().get_replicas().at(root_shard)->get_machine();
    return dynamic_cast<const TaskMachine&>(machine).has_finished_round(0);
  }
};

TEST_P(FinishRules, EndsWithoutThePendingTasks) {
  start_nodes(6);
  wait_for_branch("chunks_dropped");
  wait_until([&] { return get_view().has_ended(); }, 1s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(FinishRules, UncommittedFinishDropsNoTask) {
  get_settings().workload.phase_task_counts = {1'000'000};
  start_nodes(6);
  Process& founder = get_cluster().get_process(NodeId{1});
  block_packets(
      [&](const Packet& packet) {
        return packet.source == founder.get_endpoint() && packet.get_type() == MessageType::append &&
               has_finish(founder);
      },
      5s);
  wait_until([&] { return has_finish(founder); });
  get_cluster().run_for(200ms);
  EXPECT_FALSE(get_view().is_round_finished);
  get_faults().crash_processes({&founder}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FinishRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
