// How a phase begins and ends in few messages.
#include "scenario.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail::simulator {
namespace {

class ShortRounds : public Scenario {
 protected:
  static constexpr std::uint32_t node_count = 12;

  /// Each phase has about 100 ms of work for each worker.
  void start_short_phases() {
    get_settings().workload = {
        .phase_task_counts = std::vector<std::uint64_t>(50, 100 * node_count * ProcessSpec().worker_count),
        .task_duration = 1ms};
    start_nodes(node_count);
    wait_for_phases(1);
  }

  void wait_for_phases(std::uint64_t phase_count) {
    const std::uint64_t phase_index = get_view().phase.index + phase_count;
    wait_until([&] { return get_view().phase.index >= phase_index; });
  }
};

TEST_P(ShortRounds, R37OnlyTheLastPhaseNeedsAWave) {
  get_settings().workload = {.phase_task_counts = std::vector<std::uint64_t>(40, 1), .task_duration = 200ms};
  start_nodes(12);
  const std::uint64_t phase_index = get_view().phase.index + 2;
  wait_until([&] { return get_view().phase.index == phase_index; });
  wait_for_packet([](const Packet& packet) { return packet.get_type() == MessageType::wave_reply; }, 20s);
  EXPECT_EQ(get_view().phase.index, 39);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ShortRounds, R37PhaseWaitsForATaskThatHasLeftTheRoot) {
  get_settings().workload = {.phase_task_counts = std::vector<std::uint64_t>(12, 1), .task_duration = 3s};
  start_nodes(12);
  for (int crash_count = 0; crash_count < 3; ++crash_count) {
    wait_for_branch("phase_ended_without_wave");
    get_cluster().run_for(1s);
    get_faults().crash_processes(get_processes({get_view().slots.front()}), CloseMode::reset);
    const std::uint64_t phase_index = get_view().phase.index;
    wait_until([&] { return get_view().phase.index > phase_index; });
  }
  EXPECT_GT(count_branch("single_task_not_at_root"), 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ShortRounds, PhaseBeginsWithAnUnrequestedTransferToTheLargestSubtree) {
  start_short_phases();
  for (int count = 0; count < 5; ++count) {
    wait_for_phases(1);
    const Packet packet = wait_for_packet([epoch = get_view().epoch](const Packet& other) {
      return read_header(other).epoch >= epoch && (other.get_type() == MessageType::speculative_transfer ||
                                                   other.get_type() == MessageType::steal_request);
    });
    EXPECT_EQ(packet.get_type(), MessageType::speculative_transfer);
    EXPECT_EQ(read_header(packet).recipient,
              get_scatter_targets(get_view(), get_tree_root(get_view())).front());
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ShortRounds, R290OneWaveConfirmsTheReportsOfIdleNodes) {
  constexpr std::uint64_t phase_count = 10;
  start_short_phases();
  const auto reply_count = std::make_shared<std::uint64_t>();
  get_cluster().get_network().add_interceptor([reply_count](const Packet& packet) {
    *reply_count += packet.get_type() == MessageType::wave_reply ? 1 : 0;
  });
  wait_for_phases(phase_count);
  EXPECT_GE(*reply_count, phase_count * (node_count - 1));
  EXPECT_LT(*reply_count, phase_count * node_count * 3 / 2);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ShortRounds, ReportsOfIdleNodesAreMergedOnTheirWayToTheRoot) {
  constexpr std::uint32_t large_node_count = 48;
  constexpr std::uint64_t phase_count = 5;
  get_settings().workload = {.phase_task_counts = std::vector<std::uint64_t>(
                                 24, 100 * large_node_count * ProcessSpec().worker_count),
                             .task_duration = 1ms};
  start_nodes(large_node_count);
  wait_for_phases(2);
  const auto report_count = std::make_shared<std::uint64_t>();
  get_cluster().get_network().add_interceptor(
      [report_count, root = get_tree_root(get_view())](const Packet& packet) {
        *report_count +=
            packet.get_type() == MessageType::idle_report && read_header(packet).recipient == root ? 1 : 0;
      });
  wait_for_phases(phase_count);
  EXPECT_LT(*report_count, phase_count * large_node_count / 2);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ShortRounds, R290PhasesEndAlthoughAllReportsAreLost) {
  start_short_phases();
  get_cluster().get_network().add_interceptor(
      [](Packet& packet) { packet.is_dropped |= packet.get_type() == MessageType::idle_report; });
  wait_for_phases(3);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShortRounds, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
