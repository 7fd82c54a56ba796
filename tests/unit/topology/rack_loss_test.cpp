#include <gtest/gtest.h>

#include "planned_cluster.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {
namespace {

/// The parameter lists the sizes of the racks, whose nodes join one rack after another.
using RackLoss = testing::TestWithParam<std::vector<std::size_t>>;

TEST_P(RackLoss, LeavesAVoterMajorityAndAReplicaOfEveryShard) {
  std::vector<std::string> racks;
  for (std::size_t index = 0; index < GetParam().size(); ++index) {
    racks.insert(racks.end(), GetParam()[index], "rack" + std::to_string(index));
  }
  PlannedCluster cluster([&](std::uint32_t number) { return racks.at(number - 1); });
  cluster.apply_requests({.needs_object_pool = true});
  while (cluster.get_view().members.size() < racks.size()) {
    cluster.join_nodes(1);
    ASSERT_LT(cluster.settle_view(), 50);
  }
  const View& view = cluster.get_view();
  EXPECT_EQ(get_tolerated_crash_count(view), 2U);
  for (const std::string& rack : std::set(racks.begin(), racks.end())) {
    const auto survives = [&](NodeId id) { return view.find_member(id)->process.failure_domain != rack; };
    EXPECT_GT(std::ranges::count_if(view.voters, survives) * 2, std::ssize(view.voters)) << rack;
    for (const ShardConfig& shard : view.shards) {
      EXPECT_TRUE(std::ranges::any_of(shard.replicas, survives)) << rack << ", shard " << to_number(shard.id);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Sizes, RackLoss,
    testing::ValuesIn(std::vector<std::vector<std::size_t>>{
        {2, 2, 1}, {3, 2, 2}, {4, 2, 1}, {1, 2, 6}, {5, 1, 1, 1}, {30, 2, 2}, {2, 60, 1}}));

}  // namespace
}  // namespace lifeline::detail
