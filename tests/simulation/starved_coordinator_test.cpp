// A coordinator that gets little CPU time must not keep a crashed node in the view.
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

using StarvedCoordinator = Scenario;

TEST_P(StarvedCoordinator, EvictsWithinTwoLeasesDespiteStallsBelowTheTakeoverTimeout) {
  start_run(9, 20s);
  ProcessList others = get_cluster().get_live_processes();
  std::erase(others, &get_coordinator());
  const ProcessList crashed = Random(GetParam()).draw_sample(others, 1);
  const NodeId id = crashed.front()->get_id();
  get_faults().starve_processes({&get_coordinator()}, 10s, 700ms);
  get_faults().crash_processes(crashed, CloseMode::silent);
  wait_until([&] { return get_view().find_member(id) == nullptr; }, 4s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(StarvedCoordinator, R95EvictsWithinTwoLeasesDespiteStallsNearTheTakeoverTimeout) {
  for (const auto& [stall_duration, run_duration] :
       {std::pair(700ms, 50ms), std::pair(770ms, 300ms), std::pair(850ms, 600ms)}) {
    get_directory() = JobDirectory();
    start_run(7, 10s);
    Process& coordinator = get_coordinator();
    const NodeId id = get_view().voters.at(1 + (GetParam() % 6));
    get_faults().crash_processes({&get_cluster().get_process(id)}, CloseMode::silent);
    const Time deadline = get_cluster().get_time() + 4s;
    const auto run_for = [&](Duration duration) {
      get_cluster().run_for(std::min(duration, deadline - get_cluster().get_time()));
    };
    run_for(GetParam() * 50ms);
    while (get_cluster().get_time() < deadline) {
      get_faults().pause_processes({&coordinator}, stall_duration);
      run_for(stall_duration + run_duration);
    }
    EXPECT_EQ(get_view().find_member(id), nullptr);
    EXPECT_EQ(finish_run(), RunStatus::finished);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StarvedCoordinator, testing::Range<std::uint64_t>(1, 21));

}  // namespace
}  // namespace lifeline::detail::simulator
