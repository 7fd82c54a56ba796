#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>
#include <set>

#include "planned_cluster.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {
namespace {

std::size_t count_racks(const View& view, const std::vector<NodeId>& nodes) {
  std::set<std::string> racks;
  for (const NodeId id : nodes) {
    racks.insert(view.find_member(id)->process.failure_domain);
  }
  return racks.size();
}

std::size_t get_max_replica_count_per_node(const View& view) {
  std::map<NodeId, std::size_t> counts;
  std::size_t max_count = 0;
  for (const ShardConfig& shard : view.shards) {
    for (const NodeId id : shard.replicas) {
      max_count = std::max(max_count, ++counts[id]);
    }
  }
  return max_count;
}

void expect_complete_placement(const View& view) {
  for (const ShardConfig& shard : view.shards) {
    EXPECT_EQ(std::set(shard.replicas.begin(), shard.replicas.end()).size(),
              std::min<std::size_t>(3, view.members.size()));
    EXPECT_TRUE(shard.learners.empty());
  }
  for (const Member& member : view.members) {
    ASSERT_FALSE(member.is_leaving);
    EXPECT_EQ(view.find_shard(member.task_shard)->get_primary(), member.id);
  }
  EXPECT_EQ(view.voters.size() % 2, 1U);
}

TEST(Planner, RandomChurnSettlesWithCompleteSetsAndReusesShards) {
  std::mt19937 random(1);
  PlannedCluster cluster([](std::uint32_t number) { return "rack" + std::to_string(number / 7 % 5); });
  std::size_t peak_node_count = 1;
  for (int step = 0; step < 200; ++step) {
    ViewRequests requests;
    for (const Member& member : std::views::drop(cluster.get_view().members, 1)) {
      if (random() % 4 == 0) {
        requests.leaves.insert(member.id);
      }
    }
    cluster.apply_requests(requests);
    cluster.join_nodes(random() % 30);
    EXPECT_LT(cluster.settle_view(), 12);
    expect_complete_placement(cluster.get_view());
    peak_node_count = std::max(peak_node_count, cluster.get_view().members.size());
    EXPECT_EQ(cluster.get_view().shards.size(), peak_node_count);
  }
}

TEST(Planner, SpreadsReplicasAndVotersWhenRacksArriveOneByOne) {
  PlannedCluster cluster([](std::uint32_t number) { return "rack" + std::to_string((number - 1) / 8); });
  for (int number = 2; number <= 24; ++number) {
    cluster.join_nodes(1);
    cluster.settle_view();
  }
  const View& view = cluster.get_view();
  for (const ShardConfig& shard : view.shards) {
    EXPECT_EQ(count_racks(view, shard.replicas), 3U);
  }
  std::map<std::string, int> voter_counts;
  for (const NodeId id : view.voters) {
    EXPECT_LE(++voter_counts[view.find_member(id)->process.failure_domain], 3);
  }
  EXPECT_EQ(get_tolerated_crash_count(view), 2U);
}

TEST(Planner, BalancesReplicasAfterShrinkingToOneNodeAndGrowing) {
  PlannedCluster cluster;
  cluster.join_nodes(199);
  cluster.settle_view();
  ViewRequests requests;
  for (const Member& member : std::views::drop(cluster.get_view().members, 1)) {
    requests.leaves.insert(member.id);
  }
  cluster.apply_requests(requests);
  cluster.settle_view();
  ASSERT_EQ(cluster.get_view().members.size(), 1U);
  cluster.join_nodes(199);
  cluster.settle_view();
  expect_complete_placement(cluster.get_view());
  EXPECT_LE(get_max_replica_count_per_node(cluster.get_view()), 9U);
}

TEST(Planner, DoesNotBackUpEveryShardOnTheOnlyNodeOfARack) {
  PlannedCluster cluster([](std::uint32_t number) { return number == 50 ? "small" : "large"; });
  cluster.join_nodes(99);
  cluster.settle_view();
  EXPECT_LE(get_max_replica_count_per_node(cluster.get_view()), 9U);
}

TEST(Planner, NewShardsHaveAnEstablishedReplica) {
  PlannedCluster cluster;
  cluster.join_nodes(39);
  cluster.settle_view();
  cluster.join_nodes(20);
  for (const ShardConfig& shard : cluster.get_view().shards) {
    EXPECT_LE(std::ranges::min(shard.replicas), NodeId{40});
  }
}

TEST(Planner, IgnoresAPromotionForAnEarlierVersion) {
  PlannedCluster cluster;
  cluster.join_nodes(1);
  const Promotion promotion{
      .shard = root_shard, .version = cluster.get_view().shards[0].version, .learner = NodeId{2}};
  cluster.join_nodes(1);
  cluster.apply_requests({.promotions = {promotion}});
  EXPECT_FALSE(cluster.get_view().shards[0].has_replica(NodeId{2}));
}

TEST(Planner, OnlyALiveProcessOfTheLastInSyncSetRevivesAShard) {
  PlannedCluster cluster;
  cluster.join_nodes(19);
  cluster.settle_view();
  const View before = cluster.get_view();
  const std::vector<NodeId>& replicas = before.shards[0].replicas;
  cluster.apply_requests({.evictions = {{.node = replicas[0]}}});
  cluster.apply_requests({.evictions = {{.node = replicas[1]}, {.node = replicas[2], .is_dead = true}}});
  const auto rejoin_node = [&](NodeId id) {
    const ProcessInfo& process = before.find_member(id)->process;
    cluster.apply_requests({.joins = {{process.nonce, process}}});
  };
  rejoin_node(replicas[0]);
  EXPECT_TRUE(cluster.get_view().shards[0].replicas.empty());
  rejoin_node(replicas[1]);
  EXPECT_EQ(cluster.get_view().shards[0].replicas, std::vector{cluster.get_view().last_node_id});
}

TEST(Planner, DemotesSilentBackupsOnlyWhileTwoReplicasRemain) {
  PlannedCluster cluster;
  cluster.join_nodes(7);
  cluster.settle_view();
  const View previous = cluster.get_view();
  const std::vector<NodeId>& replicas = previous.shards.back().replicas;
  const std::set<NodeId> silent_nodes{replicas[1], replicas[2]};
  cluster.apply_requests({.silent_nodes = silent_nodes});

  std::size_t demoted_count = 0;
  for (const ShardConfig& shard : previous.shards) {
    std::vector<NodeId> expected = shard.replicas;
    std::erase_if(expected, [&](NodeId id) { return silent_nodes.contains(id); });
    const bool is_demoted = expected.size() == 2 && !silent_nodes.contains(shard.owner);
    demoted_count += is_demoted ? 1 : 0;
    EXPECT_EQ(cluster.get_view().find_shard(shard.id)->replicas, is_demoted ? expected : shard.replicas);
  }
  EXPECT_GT(demoted_count, 0U);
  cluster.settle_view();
  expect_complete_placement(cluster.get_view());
}

TEST(Planner, JoinerDoesNotAlternateBetweenBlockedSpareShards) {
  PlannedCluster cluster;
  cluster.join_nodes(39);
  cluster.settle_view();
  ViewRequests leaves;
  for (const Member& member : std::views::drop(cluster.get_view().members, 12)) {
    leaves.leaves.insert(member.id);
  }
  cluster.apply_requests(leaves);
  cluster.settle_view();

  // Every replica is silent, and the bound on the shard count allows no new shard.
  ViewRequests silence;
  for (const Member& member : cluster.get_view().members) {
    silence.silent_nodes.insert(member.id);
  }
  cluster.join_nodes(1);
  cluster.apply_requests(silence);
  const ShardId shard = cluster.get_view().members.back().task_shard;
  cluster.apply_requests(silence);
  EXPECT_EQ(cluster.get_view().members.back().task_shard, shard);
}

TEST(Planner, JoinerGetsASpareShardThatSharesAnAnsweringReplicaWithItsBlockedOne) {
  PlannedCluster cluster;
  cluster.join_nodes(39);
  cluster.settle_view();
  ViewRequests leaves;
  for (const Member& member : std::views::drop(cluster.get_view().members, 5)) {
    leaves.leaves.insert(member.id);
  }
  cluster.apply_requests(leaves);
  cluster.settle_view();

  // Any two sets of three among five nodes overlap, and the bound on the shard count allows no new shard.
  cluster.join_nodes(1);
  const ShardConfig blocked = *cluster.get_view().find_shard(cluster.get_view().members.back().task_shard);
  cluster.apply_requests({.silent_nodes = {blocked.replicas[1], blocked.replicas[2]}});
  EXPECT_NE(cluster.get_view().members.back().task_shard, blocked.id);
}

}  // namespace
}  // namespace lifeline::detail
