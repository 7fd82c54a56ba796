#include <gtest/gtest.h>

#include <random>

#include "../known_issue.hpp"
#include "planned_cluster.hpp"
#include "topology/copy_order.hpp"
#include "topology/pool_directory.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint64_t mebibyte = 1U << 20U;

class PoolPlacement : public testing::Test {
 protected:
  PoolPlacement() { apply_requests({.needs_object_pool = true}); }

  void apply_requests(const ViewRequests& requests) {
    cluster_.apply_requests(requests);
    settle_view();
  }

  /// Copies end in any order.
  void settle_view() {
    int view_count = 0;
    while (cluster_.complete_moves([&] { return random_() % 2 == 0; })) {
      ASSERT_LT(++view_count, 200);
    }
  }

  auto get_pool() const {
    return cluster_.get_view().shards |
           std::views::filter([](const ShardConfig& shard) { return shard.kind == ShardKind::objects; });
  }

  void set_usages(const std::function<ShardUsage(int index)>& get_usage) {
    ViewRequests requests;
    for (int index = 0; const ShardConfig& shard : get_pool()) {
      requests.shard_usages[shard.id] = get_usage(index++);
    }
    apply_requests(requests);
  }

  /// Joins nodes, or lets random ones leave, and splits the shards as their primaries would.
  void resize_cluster(std::size_t node_count) {
    cluster_.join_nodes(node_count - std::min(node_count, cluster_.get_view().members.size()));
    ViewRequests requests;
    while (cluster_.get_view().members.size() - requests.leaves.size() > node_count) {
      requests.leaves.insert(cluster_.get_view().members[random_() % cluster_.get_view().members.size()].id);
    }
    cluster_.apply_requests(requests);
    while (std::cmp_less(std::ranges::distance(get_pool()), 4 * node_count)) {
      ViewRequests splits;
      for (const ShardConfig& shard : get_pool()) {
        splits.sealed_shards.insert({.shard = shard.id, .depth = shard.range.depth});
      }
      cluster_.apply_requests(splits);
    }
    settle_view();
  }

  /// Returns the highest sum of `field` on a member against the mean, over the first `replica_count`
  /// replicas.
  [[nodiscard]] double get_imbalance(std::uint64_t ShardConfig::* field, std::ptrdiff_t replica_count) const {
    std::map<NodeId, std::uint64_t> sums;
    std::uint64_t total = 0;
    for (const ShardConfig& shard : get_pool()) {
      for (const NodeId node : shard.replicas | std::views::take(replica_count)) {
        sums[node] += shard.*field;
        total += shard.*field;
      }
    }
    return static_cast<double>(std::ranges::max(std::views::values(sums)) *
                               cluster_.get_view().members.size()) /
           static_cast<double>(total);
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc51-cpp, cert-msc32-c)
  PlannedCluster cluster_;
};

TEST_F(PoolPlacement, BytesAndPrimariesStayEvenThroughGrowthAndChurn) {
  set_usages([&](int /*index*/) { return ShardUsage{(90 + (random_() % 21)) * mebibyte, 10 * mebibyte}; });
  for (const std::size_t node_count :
       {4U, 8U, 9U, 12U, 7U, 16U, 40U, 30U, 33U, 100U, 400U, 300U, 340U, 100U, 30U}) {
    resize_cluster(node_count);
    EXPECT_LE(get_imbalance(&ShardConfig::memory_bytes, 3), 1.2) << node_count << " nodes";
    EXPECT_LE(get_imbalance(&ShardConfig::request_bytes_per_second, 1), 1.25) << node_count << " nodes";
  }
}

TEST_F(PoolPlacement, TaskShardsAreSpreadEvenlyBesideKeyPartitions) {
  for (const std::size_t node_count : {2U, 9U, 64U}) {
    resize_cluster(node_count);
  }
  apply_requests({.needs_key_pool = true});
  for (const std::size_t node_count : {64U, 50U, 70U}) {
    resize_cluster(node_count);
    std::map<NodeId, int> replica_counts;
    for (const ShardConfig& shard : cluster_.get_view().shards) {
      for (const NodeId node : shard.replicas) {
        replica_counts[node] += shard.kind == ShardKind::tasks ? 1 : 0;
      }
    }
    EXPECT_LE(std::ranges::max(std::views::values(replica_counts)), 4) << node_count << " nodes";
  }
}

TEST_F(PoolPlacement, SizeReportsOfKeyPartitionsMoveNoReplica) {
  resize_cluster(16);
  apply_requests({.needs_key_pool = true});
  for (const ShardConfig& shard : std::vector(cluster_.get_view().shards)) {
    if (shard.kind == ShardKind::keys) {
      cluster_.apply_requests({.shard_usages = {{shard.id, {.memory_bytes = mebibyte}}}});
      ASSERT_TRUE(
          std::ranges::all_of(cluster_.get_view().shards, std::ranges::empty, &ShardConfig::learners));
    }
  }
}

TEST_F(PoolPlacement, AStorageNodeBesideAWorkingNodeOwnsNoKeyPartition) {
  resize_cluster(8);
  ProcessInfo storage_node = cluster_.make_process();
  ProcessInfo memory_server = cluster_.make_process();
  storage_node.worker_count = memory_server.worker_count = 0;
  storage_node.host = cluster_.get_view().members.front().process.host;
  apply_requests({.joins = {{storage_node.nonce, storage_node}, {memory_server.nonce, memory_server}}});
  apply_requests({.needs_key_pool = true});
  const auto count_partitions = [this](const ProcessInfo& process) {
    const View& view = cluster_.get_view();
    return std::ranges::count_if(view.shards, [&](const ShardConfig& shard) {
      return shard.kind == ShardKind::keys && shard.get_primary() == view.find_process(process.nonce)->id;
    });
  };
  EXPECT_EQ(count_partitions(storage_node), 0);
  EXPECT_GE(count_partitions(memory_server), 4);
}

TEST_F(PoolPlacement, ZipfSizesAndRatesAreEvenedOut) {
  resize_cluster(4);
  set_usages(
      [](int index) { return ShardUsage{1000 * mebibyte / (index + 1), 1000 * mebibyte / (64 - index)}; });
  EXPECT_LE(get_imbalance(&ShardConfig::request_bytes_per_second, 1), 1.2);
  resize_cluster(12);
  EXPECT_LE(get_imbalance(&ShardConfig::memory_bytes, 3), 1.25);
}

TEST_F(PoolPlacement, MovesEndWithUnevenRacksSizesAndMemory) {
  for (int trial = 0; trial < 150 && !HasFailure(); ++trial) {
    SCOPED_TRACE(trial);
    const std::uint64_t rack_count = 2 + (random_() % 4);
    cluster_ = PlannedCluster([this, rack_count](std::uint32_t /*number*/) {
      return std::to_string(std::min(random_() % rack_count, random_() % rack_count));
    });
    apply_requests({.needs_object_pool = true});
    for (int step = 0; step < 3; ++step) {
      cluster_.set_memory_limit(random_() % 4 == 0 ? 600 * mebibyte : unlimited_memory_bytes);
      resize_cluster(3 + (random_() % 14));
      set_usages([&](int /*index*/) {
        return ShardUsage{random_() % (trial % 3 * 20 * mebibyte + 1),
                          random_() % (trial % 2 * mebibyte + 1)};
      });
    }
  }
}

TEST_F(PoolPlacement, FirstUsageReportsMoveAShardAtMost16Times) {
  cluster_.set_memory_limit(300 * mebibyte);
  resize_cluster(40);
  const View initial_view = cluster_.get_view();
  std::map<ShardId, int> move_counts;
  View previous = initial_view;
  const auto count_moves = [&] {
    for (const ShardConfig& shard : get_pool()) {
      const bool has_moved =
          shard.get_primary() != previous.get_shard(shard.id).get_primary() ||
          std::ranges::count(shard.learners, cluster_.get_view().epoch, &Learner::since) > 0;
      move_counts[shard.id] += has_moved ? 1 : 0;
    }
    previous = cluster_.get_view();
  };
  for (const ShardConfig& reporter : initial_view.shards) {
    cluster_.apply_requests({.shard_usages = {{reporter.id,
                                               {.memory_bytes = random_() % (24 * mebibyte),
                                                .request_bytes_per_second = random_() % mebibyte}}}});
    count_moves();
    cluster_.complete_moves([&] { return random_() % 2 == 0; });
    count_moves();
  }
  const int max_move_count = std::ranges::max(std::views::values(move_counts));
  ASSERT_GT(max_move_count, 0);
  expect_known_issue(max_move_count > 16, "a shard moves over 16 times");
}

TEST_F(PoolPlacement, R59MovesForBalanceDelayNoLeaver) {
  set_usages([](int /*index*/) { return ShardUsage{mebibyte / 2}; });
  resize_cluster(32);
  for (int step = 0; step < 200; ++step) {
    const View previous = cluster_.get_view();
    if (step % 4 == 0) {
      cluster_.join_nodes(4);
    } else if (step % 4 == 1) {
      ViewRequests requests;
      while (requests.leaves.size() < 4) {
        requests.leaves.insert(previous.slots[random_() % previous.slots.size()]);
      }
      cluster_.apply_requests(requests);
      continue;
    } else {
      cluster_.complete_moves([&] { return random_() % 2 == 0; });
    }
    const View& view = cluster_.get_view();
    for (const ShardConfig& shard : get_pool()) {
      const ShardConfig& previous_shard = previous.get_shard(shard.id);
      ASSERT_FALSE(count_staying_replicas(view, shard) >= 3 &&
                   count_staying_replicas(view, shard) < shard.replicas.size())
          << "a leaver stays beside three staying replicas in step " << step;
      for (const Learner& learner : previous_shard.learners) {
        const Learner* successor = shard.find_learner(learner.node);
        const bool has_staying_primary = count_staying_replicas(previous, previous_shard) > 0;
        ASSERT_TRUE(shard.has_replica(learner.node) ||
                    (successor != nullptr && *successor == learner &&
                     (shard.term == previous_shard.term || !has_staying_primary)))
            << "a copy restarts in step " << step;
      }
    }
  }
}

TEST_F(PoolPlacement, OneJoinerMovesFewReplicas) {
  set_usages([](int /*index*/) { return ShardUsage{100 * mebibyte}; });
  resize_cluster(100);
  const View previous = cluster_.get_view();
  resize_cluster(101);
  EXPECT_LE(std::ranges::count_if(
                get_pool(), [&](const ShardConfig& shard) { return shard != previous.get_shard(shard.id); }),
            16);
}

TEST_F(PoolPlacement, DirectoryFindsTheOneShardOfAHashAfterUnevenSplits) {
  for (int count = 0; count < 300; ++count) {
    auto pool = get_pool();
    const ShardConfig& shard = *std::ranges::next(pool.begin(), count % 2 == 0 ? count % 7 : count / 2);
    const SealedShard sealed{.shard = shard.id, .depth = std::min(shard.range.depth, HashRange::max_depth)};
    cluster_.apply_requests({.sealed_shards = {sealed}});
  }
  const PoolDirectory directory =
      make_pool_directory(cluster_.get_view(), ShardKind::objects, default_object_shard_count);
  for (int count = 0; count < 10'000; ++count) {
    const std::uint64_t root_hash = random_();
    const std::uint64_t hash = random_() >> (random_() % 20);
    const auto is_match = [&](const PoolDirectory::Entry& entry) {
      return entry.root_index == root_hash % default_object_shard_count && entry.range.contains(hash);
    };
    ASSERT_EQ(std::ranges::count_if(directory.entries, is_match), 1);
    ASSERT_EQ(directory.find_shard_index(root_hash, hash),
              std::ranges::find_if(directory.entries, is_match)->shard_index);
  }
}

TEST(LeaverExit, R52LeaverWhoseCopyAwaitsMoreUrgentOnesCanBeRemoved) {
  const NodeId primary{1};
  const NodeId leaver{2};
  const View view{.members = {{.id = primary}, {.id = leaver, .is_leaving = true}},
                  .voters = {primary},
                  .shards = {{.replicas = {primary, leaver}, .memory_bytes = std::uint64_t{4} << 20U}}};
  EXPECT_TRUE(can_remove_node(view, leaver, [](NodeId /*node*/) { return true; }));
  EXPECT_FALSE(can_remove_node(view, leaver, [](NodeId /*node*/) { return false; }));
}

}  // namespace
}  // namespace lifeline::detail
