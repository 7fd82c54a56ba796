#include "keys/memory_pause.hpp"

#include <gmock/gmock.h>

namespace lifeline::detail {
namespace {

constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;

/// Node 1 has 200 MiB, and holds the first two of three partitions. The first is being copied to node 3.
View make_view(std::uint64_t partition_mib) {
  View view;
  for (const std::uint32_t id : {1, 2, 3}) {
    view.members.push_back(
        {.id = NodeId{id}, .process = {.memory_limit_bytes = (id == 1 ? 200 : 3000) * mebibyte}});
  }
  for (const std::uint32_t index : {0, 1, 2}) {
    view.shards.push_back({.id = ShardId{index},
                           .kind = ShardKind::keys,
                           .replicas = {NodeId{2}, NodeId{index < 2 ? 1U : 3U}},
                           .memory_bytes = partition_mib * mebibyte});
  }
  view.shards.front().learners.push_back({.node = NodeId{3}});
  return view;
}

TEST(MemoryPause, R145StopsThePartitionsOfAFullMemberOnlyDuringAMove) {
  View view = make_view(50);
  EXPECT_THAT(find_memory_paused_partitions(view), testing::ElementsAre(ShardId{0}, ShardId{1}));
  view.shards.front().learners.clear();
  EXPECT_THAT(find_memory_paused_partitions(view), testing::IsEmpty());
  EXPECT_THAT(find_memory_paused_partitions(make_view(40)), testing::IsEmpty());
}

}  // namespace
}  // namespace lifeline::detail
