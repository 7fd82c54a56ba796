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

TEST_P(EndlessMoves, R94FluctuatingTaskShardKeepsItsPeakSize) {
  get_settings().workload.uses_objects = true;
  start_run(5, 30s);
  // Beside a member with so little memory, a change of a few bytes is reported.
  get_cluster().start_process({.memory_limit_bytes = (std::uint64_t{64} << 20U) + 3000});
  std::map<ShardId, std::uint64_t> peak_sizes;
  EXPECT_FALSE(get_cluster().run_until(
      [&] {
        return std::ranges::any_of(get_view().shards, [&](const ShardConfig& shard) {
          return shard.kind == ShardKind::tasks &&
                 std::exchange(peak_sizes[shard.id], shard.memory_bytes) > shard.memory_bytes;
        });
      },
      8s));
  EXPECT_GT(count_branch("size_decrease_deferred"), 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EndlessMoves, testing::Values(1));

TEST(SplitObjectShards, StopMovingAmongTwentyNodes) {
  EXPECT_EQ(run_random_simulation(1920).failure, "");
}

}  // namespace
}  // namespace lifeline::detail::simulator
