#include "topology/pool_shares.hpp"

#include <gtest/gtest.h>

#include "planned_cluster.hpp"

namespace lifeline::detail {
namespace {

class PoolShares : public testing::Test {
 protected:
  using Shares = std::map<NodeId, std::uint32_t>;

  void start_cluster(std::size_t node_count) {
    cluster_.join_nodes(node_count - 1);
    apply_requests({.needs_object_pool = true, .needs_key_pool = true});
  }

  void apply_requests(const ViewRequests& requests) {
    cluster_.apply_requests(requests);
    ASSERT_LT(cluster_.settle_view(), 50);
  }

  [[nodiscard]] std::ptrdiff_t count_pool_replicas(NodeId node) const {
    return std::ranges::count_if(cluster_.get_view().shards, [node](const ShardConfig& shard) {
      return shard.kind != ShardKind::tasks && shard.has_replica(node);
    });
  }

  /// The first members have `first_loads`, and the others wait for three quarters of the time.
  [[nodiscard]] Shares find_shares(std::vector<MemberLoad> first_loads, float utilization = 0.25F) const {
    const View& view = cluster_.get_view();
    first_loads.resize(
        view.members.size(),
        {.utilization = utilization, .min_utilization = utilization, .bytes_per_second = 1e6F});
    for (std::size_t index = 0; index < first_loads.size(); ++index) {
      first_loads[index].node = view.members[index].id;
    }
    return find_reduced_shares(view, first_loads);
  }

  static constexpr MemberLoad saturated_load{
      .utilization = 1, .min_utilization = 1, .bytes_per_second = 1e6F};
  PlannedCluster cluster_;
};

TEST_F(PoolShares, SaturatedMemberGetsTheShareOfItsSpeed) {
  start_cluster(8);
  const Shares shares = find_shares({saturated_load});
  ASSERT_EQ(shares, (Shares{{NodeId{1}, full_pool_share / 4}}));
  const std::ptrdiff_t previous_count = count_pool_replicas(NodeId{1});
  apply_requests({.pool_shares = shares});
  const std::ptrdiff_t reduced_count = count_pool_replicas(NodeId{1});
  EXPECT_LE(reduced_count * 5, previous_count * 2);
  EXPECT_TRUE(find_shares({saturated_load}).empty());
  apply_requests({.pool_shares = {{NodeId{1}, full_pool_share}}});
  EXPECT_GT(count_pool_replicas(NodeId{1}), reduced_count);
}

TEST_F(PoolShares, NoShareFallsForAStallABusyObjectOrABusyCluster) {
  start_cluster(8);
  EXPECT_TRUE(
      find_shares({{.utilization = 0.9F, .min_utilization = 0.7F, .bytes_per_second = 1e6F}}).empty());
  EXPECT_TRUE(find_shares({{.utilization = 1, .min_utilization = 1, .bytes_per_second = 2e6F}}).empty());
  EXPECT_TRUE(find_shares({saturated_load}, 0.7F).empty());
}

TEST_F(PoolShares, AtMostAQuarterOfTheMembersHasAReducedShare) {
  start_cluster(8);
  const Shares shares = find_shares({saturated_load, saturated_load, saturated_load});
  EXPECT_EQ(shares.size(), 2);
  apply_requests({.pool_shares = shares});
  EXPECT_TRUE(find_shares({saturated_load, saturated_load, saturated_load}).empty());
}

TEST_F(PoolShares, CoordinatorOfALargeJobHoldsNextToNoReplicaOfAPool) {
  start_cluster(100);
  EXPECT_LE(count_pool_replicas(cluster_.get_view().voters.front()), 1);
}

TEST_F(PoolShares, MovesEndWithAnyShares) {
  start_cluster(24);
  for (std::uint32_t step = 0; step < 24; ++step) {
    apply_requests({.pool_shares = {{NodeId{1 + (step * 5 % 6)}, 1 + (step * 3 % full_pool_share)}}});
  }
}

}  // namespace
}  // namespace lifeline::detail
