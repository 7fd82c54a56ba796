// Phases with a single task, which end without a wave.
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

using ShortRounds = Scenario;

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

INSTANTIATE_TEST_SUITE_P(Seeds, ShortRounds, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
