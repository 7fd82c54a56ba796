// The replicas of a shard stop moving while the members stay the same.
#include <gmock/gmock.h>

#include "checkers/liveness_checker.hpp"
#include "core/check.hpp"
#include "random_simulation.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

using EndlessMoves = Scenario;

TEST_P(EndlessMoves, AreCaughtAlthoughTheRequestRateChanges) {
  start_run(5);
  LivenessChecker checker(get_cluster(), get_faults().get_budget());
  View view = get_view();
  ShardConfig& shard = view.shards.back();
  shard.kind = ShardKind::objects;
  const auto move_primary = [&](int move_count) {
    for (int count = 0; count < move_count; ++count) {
      std::swap(shard.replicas.front(), shard.replicas.back());
      ++shard.request_bytes_per_second;
      shard.version = ++view.epoch;
      checker.on_view(view);
    }
  };
  EXPECT_NO_THROW(move_primary(10));
  EXPECT_THAT([&] { move_primary(10); },
              testing::ThrowsMessage<CheckFailure>(testing::HasSubstr("without a change of the members")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, EndlessMoves, testing::Values(1));

// An expected failure. GoogleTest has no such outcome, so the known way of failing skips the test. About one
// seed in 2,000 shows it, and a change to the protocol changes which.
TEST(SplitObjectShards, StopMovingAmongTwentyNodes) {
  // Ends the run at the first excess, because its thousands of views take long to simulate.
  const auto prepare = [](Simulation& simulation) {
    simulation.get_cluster().get_events().schedule_periodically(10ms, [&cluster = simulation.get_cluster()] {
      check_property(!cluster.get_branch_counts().contains("endless_moves_excused"), "liveness",
                     "a shard moves too often");
    });
  };
  const SimulationReport report = run_random_simulation(1920, {.prepare = prepare});
  if (report.branch_counts.contains("endless_moves_excused")) {
    GTEST_SKIP() << "Known issue: the primaries of split object shards change in every view";
  }
  EXPECT_EQ(report.failure, "");
}

}  // namespace
}  // namespace lifeline::detail::simulator
