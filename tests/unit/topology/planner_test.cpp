#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>
#include <set>

#include "planned_cluster.hpp"
#include "topology/shard_loading.hpp"
#include "topology/topology.hpp"
#include "topology/view_invariants.hpp"
#include "wire/invariant.hpp"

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

TEST(Planner, R125RetainedLeaverInheritsNoPrimary) {
  PlannedCluster cluster;
  cluster.join_nodes(7);
  cluster.settle_view();
  const ShardId shard = cluster.get_view().members.back().task_shard;
  const auto get_config = [&] { return cluster.get_view().get_shard(shard); };
  const std::vector<NodeId> replicas = get_config().replicas;
  ViewRequests requests{.leaves = {replicas[0], replicas[1]}, .retained_leavers = {replicas[0], replicas[1]}};
  cluster.apply_requests(requests);
  const ShardConfig config = get_config();
  for (const Learner& learner : config.learners) {
    requests.promotions.insert({.shard = shard, .version = config.version, .learner = learner.node});
  }
  cluster.apply_requests(requests);
  ASSERT_TRUE(get_config().learners.empty());
  ASSERT_EQ(get_config().get_primary(), replicas[0]);
  cluster.apply_requests({.retained_leavers = {replicas[1]}});
  EXPECT_TRUE(get_config().has_replica(replicas[1]));
  EXPECT_EQ(get_config().get_primary(), replicas[2]);
}

TEST(Planner, RandomChurnSettlesWithCompleteSetsAndOneShardPerNode) {
  std::mt19937 random(1);
  PlannedCluster cluster([](std::uint32_t number) { return "rack" + std::to_string(number / 7 % 5); });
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
    EXPECT_EQ(cluster.get_view().shards.size(), cluster.get_view().members.size());
    EXPECT_EQ(to_number(cluster.get_view().next_shard_id), to_number(cluster.get_view().last_node_id));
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
  cluster.resize_through_peak(200, 1);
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

TEST(Planner, NewShardsHaveAnEstablishedReplicaThatIsNotSilent) {
  PlannedCluster cluster;
  cluster.join_nodes(4);
  cluster.settle_view();
  cluster.join_nodes(20, {NodeId{4}, NodeId{5}});
  for (const ShardConfig& shard : std::views::drop(cluster.get_view().shards, 5)) {
    EXPECT_LE(std::ranges::min(shard.replicas), NodeId{3});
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

TEST(Planner, OnlyALiveProcessWithAllCommittedEntriesRevivesAShard) {
  for (const bool has_resumed_commits : {false, true}) {
    PlannedCluster cluster;
    cluster.join_nodes(19);
    cluster.settle_view();
    const View before = cluster.get_view();
    const std::vector<NodeId>& replicas = before.shards[0].replicas;
    cluster.apply_requests({.evictions = {{.node = replicas[0]}}});
    if (has_resumed_commits) {
      ViewRequests requests;
      requests.promotions.insert({.shard = root_shard, .version = cluster.get_view().shards[0].version});
      cluster.apply_requests(requests);
    }
    cluster.apply_requests({.evictions = {{.node = replicas[1]}, {.node = replicas[2], .is_dead = true}}});
    const auto is_replica_after_join = [&](NodeId id) {
      const ProcessInfo& process = before.find_member(id)->process;
      cluster.apply_requests({.joins = {{process.nonce, process}}});
      return cluster.get_view().shards[0].has_replica(cluster.get_view().last_node_id);
    };
    EXPECT_FALSE(is_replica_after_join(replicas[2]));
    EXPECT_EQ(is_replica_after_join(replicas[0]), !has_resumed_commits);
    EXPECT_TRUE(is_replica_after_join(replicas[1]));
  }
}

class SilentBackups : public testing::Test {
 protected:
  SilentBackups() {
    cluster_.join_nodes(7);
    cluster_.settle_view();
    initial_replicas_ = get_shard().replicas;
    apply_requests({});
  }

  [[nodiscard]] const ShardConfig& get_shard() const { return cluster_.get_view().shards.back(); }
  [[nodiscard]] const std::vector<NodeId>& get_initial_replicas() const { return initial_replicas_; }

  [[nodiscard]] Promotion make_promotion(std::size_t learner_index) const {
    return {.shard = get_shard().id,
            .version = get_shard().version,
            .learner = get_shard().learners.at(learner_index).node,
            .lagging_holders = {initial_replicas_[1], initial_replicas_[2]}};
  }

  void apply_requests(ViewRequests requests, std::ptrdiff_t silent_count = 2) {
    requests.silent_nodes = {initial_replicas_.end() - silent_count, initial_replicas_.end()};
    cluster_.apply_requests(std::move(requests));
  }

 private:
  PlannedCluster cluster_;
  std::vector<NodeId> initial_replicas_;
};

TEST_F(SilentBackups, AreRemovedOnlyWithAsManyPromotions) {
  const Promotion first = make_promotion(0);
  const Promotion second = make_promotion(1);
  apply_requests({.promotions = {first}});
  EXPECT_EQ(get_shard().replicas, get_initial_replicas());
  apply_requests({.promotions = {first, second}});
  EXPECT_EQ(get_shard().replicas, (std::vector{get_shard().owner, first.learner, second.learner}));
}

TEST_F(SilentBackups, StayIfOneAnswersAgain) {
  apply_requests({.promotions = {make_promotion(0), make_promotion(1)}}, 1);
  EXPECT_EQ(get_shard().replicas, get_initial_replicas());
}

TEST_F(SilentBackups, StayIfTheSameViewEvictsAReplacement) {
  apply_requests({.evictions = {{.node = make_promotion(0).learner}},
                  .promotions = {make_promotion(0), make_promotion(1)}});
  EXPECT_EQ(get_shard().replicas, get_initial_replicas());
}

TEST(Planner, ReplacesSilentRacksWhileEachSetSpansTwo) {
  for (const std::uint32_t silent_rack_count : {1, 2}) {
    PlannedCluster cluster([](std::uint32_t number) { return "rack" + std::to_string(number % 3); });
    cluster.join_nodes(11);
    cluster.settle_view();
    std::set<NodeId> silent_nodes;
    for (const Member& member : cluster.get_view().members) {
      if (to_number(member.id) % 3 < silent_rack_count) {
        silent_nodes.insert(member.id);
      }
    }
    EXPECT_LT(cluster.settle_view(silent_nodes), 5);
    for (const ShardConfig& shard : cluster.get_view().shards) {
      if (!silent_nodes.contains(shard.owner)) {
        EXPECT_EQ(count_racks(cluster.get_view(), shard.replicas), 2U);
        EXPECT_EQ(std::ranges::count_if(shard.replicas, [&](NodeId id) { return silent_nodes.contains(id); }),
                  silent_rack_count - 1);
      }
    }
  }
}

/// Returns a view of four members, in which the shard of a fifth one retires.
View make_view_with_retiring_shard() {
  PlannedCluster cluster;
  cluster.join_nodes(4);
  cluster.settle_view();
  cluster.apply_requests({.evictions = {{.node = NodeId{3}}}});
  return cluster.get_view();
}

constexpr ShardId retiring_shard{2};

View plan_view(const View& view, ViewRequests requests) {
  requests.voters = view.voters;
  return apply_delta(view, Planner(3).plan_delta(view, requests));
}

TEST(Planner, JoinerIsThePrimaryOfANewShardInOneViewWhileAnotherRetires) {
  const View view = make_view_with_retiring_shard();
  const ProcessInfo process{.nonce = ProcessNonce{100}, .worker_count = 1};
  const View next = plan_view(view, {.joins = {{process.nonce, process}}});
  const ShardConfig& shard = next.get_shard(next.members.back().task_shard);
  EXPECT_EQ(shard.id, view.next_shard_id);
  EXPECT_EQ(shard.get_primary(), next.last_node_id);
  EXPECT_TRUE(shard.is_first_term);
  EXPECT_EQ(shard.replicas.size(), 3U);
  EXPECT_TRUE(next.get_shard(retiring_shard).is_retiring());
}

TEST(Planner, DeletionAddsTheTotalsOnceAndWaitsForARunningSnapshot) {
  const ViewRequests requests{.deletions = {{retiring_shard, {.statistics = {.task_count = 7}}}}};
  View view = make_view_with_retiring_shard();
  view.recovery.started_snapshot = 1;
  view.snapshot_origin.next_shard_id = view.next_shard_id;
  view = plan_view(view, requests);
  EXPECT_FALSE(view.is_shard_deleted(retiring_shard));
  view.recovery.settled_snapshot = 1;
  view = plan_view(plan_view(view, requests), requests);
  EXPECT_TRUE(view.is_shard_deleted(retiring_shard));
  EXPECT_EQ(view.deleted_totals.statistics.task_count, 7U);
}

TEST(Planner, FounderOwnsTheRootOfRestoredShardsWithSparseIds) {
  const View view = Planner(3).make_first_view(
      RunId{1}, {.worker_count = 1},
      {.shards = {{.id = root_shard}, {.id = ShardId{70}}}, .next_shard_id = ShardId{90}});
  EXPECT_EQ(view.members.front().task_shard, root_shard);
  EXPECT_EQ(view.get_shard(ShardId{70}).owner, NodeId::none);
  EXPECT_EQ(view.count_unloaded_shards(), 2U);
  EXPECT_TRUE(view.is_shard_deleted(ShardId{89}));
  EXPECT_FALSE(view.is_shard_deleted(ShardId{90}));
}

constexpr std::uint64_t gigabyte = 1'000'000'000;

/// Returns a run on nodes with 1 GB each. It restores 20 small task shards, and 4 GB of objects.
PlannedCluster start_restore(std::uint32_t node_count) {
  RestoredShards restored{.next_shard_id = ShardId{20 + default_object_shard_count}};
  for (std::uint32_t id = 0; id < to_number(restored.next_shard_id); ++id) {
    restored.shards.push_back({.id = ShardId{id},
                               .kind = id < 20 ? ShardKind::tasks : ShardKind::objects,
                               .memory_bytes = id < 20 ? 1000 : 4 * gigabyte / default_object_shard_count});
  }
  PlannedCluster cluster(restored, gigabyte);
  cluster.join_nodes(node_count - 1);
  return cluster;
}

/// Returns the highest share of a member's memory limit that its replicas fill.
double find_highest_memory_share(const View& view) {
  std::map<NodeId, double> shares;
  for (const ShardConfig& shard : view.shards) {
    for (const NodeId replica : shard.replicas) {
      shares[replica] += static_cast<double>(shard.memory_bytes) /
                         static_cast<double>(view.find_member(replica)->process.memory_limit_bytes);
    }
  }
  return std::ranges::max(std::views::values(shares));
}

TEST(Planner, EachJoinerLoadsAnUnloadedTaskShardAsItsOwn) {
  const View view = start_restore(20).get_view();
  EXPECT_EQ(view.shards.size(), 20 + default_object_shard_count);
  for (const Member& member : view.members) {
    EXPECT_EQ(view.get_shard(member.task_shard).loader, member.id);
  }
  EXPECT_EQ(find_memory_shortage(view, 3), std::nullopt);
}

TEST(Planner, NothingIsLoadedUntilAllObjectsFit) {
  const MemoryDemand demand = find_memory_shortage(start_restore(15).get_view(), 3).value_or(MemoryDemand{});
  EXPECT_EQ(demand.available_bytes, 15 * gigabyte);
  EXPECT_EQ(demand.required_bytes / gigabyte, 16U);
}

TEST(Planner, RestoredReplicasFillTheMemoryLimitsEvenly) {
  for (const std::uint32_t node_count : {17U, 20U, 24U, 48U}) {
    PlannedCluster cluster = start_restore(node_count);
    EXPECT_LT(cluster.settle_view(), 20);
    EXPECT_FALSE(cluster.get_view().has_unloaded_shard());
    EXPECT_LE(find_highest_memory_share(cluster.get_view()), std::max(12.0 / node_count, 0.5) + 0.07);
  }
}

TEST(Planner, MovesForMemoryEndInWhicheverOrderTheCopiesComplete) {
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    PlannedCluster cluster = start_restore(17 + (seed % 6));
    int view_count = 0;
    while (view_count < 1000 && cluster.complete_moves([&random] { return random() % 8 == 0; })) {
      ++view_count;
    }
    EXPECT_LT(view_count, 1000) << "seed " << seed;
  }
}

TEST(Planner, NodeWithLittleMemoryGetsFewReplicas) {
  PlannedCluster cluster = start_restore(30);
  cluster.settle_view();
  cluster.set_memory_limit(gigabyte / 10);
  cluster.join_nodes(10);
  cluster.apply_requests({.leaves = {NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}}});
  EXPECT_LT(cluster.settle_view(), 20);
  EXPECT_LE(find_highest_memory_share(cluster.get_view()), 0.57);
}

TEST(ViewInvariants, RefuseEachFaultyPlan) {
  const View view = make_view_with_retiring_shard();
  check_planned_view(view, view);
  const std::vector<std::function<void(View&)>> faults{
      [](View& next) { next.voters.push_back(NodeId{3}); },
      [](View& next) { next.members.back().task_shard = ShardId::none; },
      [](View& next) { next.shards.front().replicas.push_back(NodeId{3}); },
      [](View& next) { next.shards.front().learners.push_back({.node = NodeId{1}}); },
      [](View& next) { next.shards.front().evicted_replicas.push_back(next.members.front().process.nonce); },
      [](View& next) { std::ranges::reverse(next.shards.front().replicas); },
      [](View& next) { next.get_shard(retiring_shard).kind = ShardKind::objects; },
      [](View& next) {
        next.get_shard(retiring_shard).replicas = next.slots;
        next.get_shard(retiring_shard).learners.clear();
      },
      [](View& next) {
        next.shards.pop_back();
        next.members.back() = {.id = next.members.back().id, .is_leaving = true};
      }};
  for (std::size_t index = 0; index < faults.size(); ++index) {
    View next = view;
    faults[index](next);
    EXPECT_THROW(check_planned_view(view, next), InvariantViolation) << "fault " << index;
  }
}

}  // namespace
}  // namespace lifeline::detail
