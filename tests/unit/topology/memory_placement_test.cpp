#include <gtest/gtest.h>

#include "planned_cluster.hpp"
#include "topology/memory_usage.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint64_t mebibyte = 1U << 20U;

class MemoryPlacement : public testing::Test {
 protected:
  void join_nodes(int count, std::uint64_t limit_mib) {
    ViewRequests requests{.needs_object_pool = true};
    for (int index = 0; index < count; ++index) {
      ProcessInfo process = cluster_.make_process();
      process.memory_limit_bytes = limit_mib * mebibyte;
      requests.joins[process.nonce] = process;
    }
    apply_requests(requests);
  }

  void resize_object_shards(std::uint64_t size_mib) {
    ViewRequests requests;
    for (const ShardConfig& shard : cluster_.get_view().shards) {
      requests.shard_usages[shard.id].memory_bytes =
          shard.kind == ShardKind::objects ? size_mib * mebibyte : 0;
    }
    apply_requests(requests);
  }

  void apply_requests(const ViewRequests& requests) {
    cluster_.apply_requests(requests);
    ASSERT_LT(cluster_.settle_view(), 20);
  }

  [[nodiscard]] std::uint64_t count_replica_bytes(NodeId node) const {
    std::uint64_t byte_count = 0;
    for (const ShardConfig& shard : cluster_.get_view().shards) {
      byte_count += shard.has_replica(node) ? shard.memory_bytes : 0;
    }
    return byte_count;
  }

  void expect_placement(std::size_t min_replica_count) const {
    for (const Member& member : cluster_.get_view().members) {
      EXPECT_LE(count_replica_bytes(member.id), make_memory_usage(member.process).limit_bytes);
    }
    for (const ShardConfig& shard : cluster_.get_view().shards) {
      EXPECT_GE(shard.replicas.size(), min_replica_count);
    }
  }

  PlannedCluster cluster_;  ///< Its founder has unlimited memory.
};

TEST_F(MemoryPlacement, SmallJoinersGetOnlyWhatFits) {
  join_nodes(2, 4096);
  resize_object_shards(10);
  join_nodes(3, 100);
  expect_placement(3);
  EXPECT_GT(count_replica_bytes(cluster_.get_view().last_node_id), 0);
}

TEST_F(MemoryPlacement, GrowingShardsMoveOffSmallNodes) {
  join_nodes(2, 16384);
  join_nodes(5, 200);
  for (const std::uint64_t size_mib : {1, 4, 16, 150}) {
    resize_object_shards(size_mib);
    expect_placement(3);
  }
}

TEST_F(MemoryPlacement, SmallNodesAreNotSacrificedForRedundancy) {
  join_nodes(2, 100);
  resize_object_shards(10);
  expect_placement(1);
  join_nodes(2, 4096);
  expect_placement(3);
}

TEST_F(MemoryPlacement, EqualNodesKeepTheirReplicasAboveTheCapacity) {
  join_nodes(3, 660);
  apply_requests({.leaves = {NodeId{1}}});
  resize_object_shards(10);
  for (const ShardConfig& shard : cluster_.get_view().shards) {
    EXPECT_EQ(shard.replicas.size(), 3);
  }
}

TEST_F(MemoryPlacement, LastLargeNodeCanLeave) {
  resize_object_shards(10);
  join_nodes(2, 100);
  resize_object_shards(10);
  apply_requests({.leaves = {NodeId{1}}});
  EXPECT_EQ(cluster_.get_view().find_member(NodeId{1}), nullptr);
}

TEST_F(MemoryPlacement, NewSizeAloneKeepsTheVersion) {
  join_nodes(2, 4096);
  const ShardConfig previous = cluster_.get_view().shards.back();
  resize_object_shards(1);
  EXPECT_EQ(cluster_.get_view().shards.back().memory_bytes, mebibyte);
  EXPECT_EQ(cluster_.get_view().shards.back().version, previous.version);
}

}  // namespace
}  // namespace lifeline::detail
