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

INSTANTIATE_TEST_SUITE_P(Seeds, StarvedCoordinator, testing::Range<std::uint64_t>(1, 21));

}  // namespace
}  // namespace lifeline::detail::simulator
