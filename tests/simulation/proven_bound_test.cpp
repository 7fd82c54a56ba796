// R242: the proven bound covers chunks that move during its waves. BoundChecker verifies every report.
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class ProvenBound : public Scenario {
 protected:
  ProvenBound() { get_settings().workload.has_bounds = get_settings().workload.is_ordered = true; }

  BoundRank wait_for_bound() {
    wait_for_branch("progress_reported");
    const Process& initiator = get_cluster().get_process(get_view().find_directory_holder()->id);
    return initiator.get_node().get_status().search_report.value().progress.bound;
  }
};

TEST_P(ProvenBound, CoversTransfersThatAreDelayed) {
  start_run(5, 60s);
  for (int index = 0; index < 30; ++index) {
    block_packets([](const Packet& packet) { return packet.get_type() == MessageType::channel_data; }, 300ms,
                  true);
    get_cluster().start_process();
    get_cluster().run_for(400ms);
  }
  EXPECT_GT(count_branch("progress_reported"), 20U);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ProvenBound, ImprovesAfterTheCrashOfItsInitiator) {
  start_run(5);
  const BoundRank bound = wait_for_bound();
  const NodeId initiator = get_view().find_directory_holder()->id;
  get_faults().crash_processes(get_processes({initiator}), CloseMode::reset);
  wait_until([&] { return get_view().find_member(initiator) == nullptr; });
  get_cluster().run_for(3s);
  EXPECT_GT(wait_for_bound(), bound);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ProvenBound, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
