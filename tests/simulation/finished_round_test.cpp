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

  Process* find_finisher() {
    for (Process* process : get_cluster().get_live_processes()) {
      const auto& replicas = process->get_node().get_replicas();
      if (const auto entry = replicas.find(get_task_shard(*process));
          entry != replicas.end() &&
          dynamic_cast<const TaskMachine&>(entry->second->get_machine()).has_finished_round(0)) {
        return process;
      }
    }
    return nullptr;
  }
};

TEST_P(FinishRules, EndsWithoutThePendingTasks) {
  start_nodes(6);
  wait_for_branch("chunks_dropped");
  wait_until([&] { return get_view().has_ended(); }, 1s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(FinishRules, UncommittedFinishDropsNoTask) {
  start_nodes(6);
  wait_until([&] { return find_finisher() != nullptr; });
  Process* const finisher = find_finisher();
  block_packets(
      [source = finisher->get_endpoint()](const Packet& packet) {
        return packet.source == source && packet.get_type() == MessageType::append;
      },
      1s);
  get_cluster().run_for(50ms);
  get_faults().crash_processes({finisher}, CloseMode::reset);
  wait_for_branch("chunks_dropped");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FinishRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
