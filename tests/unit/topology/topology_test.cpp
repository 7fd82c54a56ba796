#include "topology/topology.hpp"

#include <gtest/gtest.h>

#include <set>

#include "planned_cluster.hpp"

namespace lifeline::detail {
namespace {

/// Returns a view of `node_count` members, of which every fifth is leaving.
View make_view(std::size_t node_count) {
  PlannedCluster cluster;
  cluster.join_nodes(node_count - 1);
  ViewRequests requests;
  for (std::uint32_t number = 5; number <= node_count; number += 5) {
    requests.leaves.insert(NodeId{number});
  }
  cluster.apply_requests(requests);
  return cluster.get_view();
}

template <typename GetNeighbors>
std::size_t count_reachable_nodes(NodeId start, const GetNeighbors& get_neighbors) {
  std::set<NodeId> visited{start};
  for (std::vector<NodeId> pending{start}; !pending.empty();) {
    const NodeId node = pending.back();
    pending.pop_back();
    for (const NodeId neighbor : get_neighbors(node)) {
      if (visited.insert(neighbor).second) {
        pending.push_back(neighbor);
      }
    }
  }
  return visited.size();
}

class TopologyTest : public testing::TestWithParam<std::size_t> {};

TEST_P(TopologyTest, TreeSpansAllMembers) {
  const View view = make_view(GetParam());
  const auto get_children = [&](NodeId node) {
    const std::vector<NodeId> children = get_tree_position(view, node).children;
    for (const NodeId child : children) {
      EXPECT_EQ(get_tree_position(view, child).parent, node);
    }
    return children;
  };
  EXPECT_EQ(count_reachable_nodes(get_tree_root(view), get_children), view.members.size());
}

TEST_P(TopologyTest, LifelinesAreSymmetricAndConnectTheWorkingMembers) {
  const View view = make_view(GetParam());
  for (const LifelineGraph graph : {LifelineGraph::hypercube, LifelineGraph::hashed_rings}) {
    const auto get_neighbors = [&](NodeId node) {
      const std::vector<NodeId> lifelines = get_lifelines(view, node, graph);
      EXPECT_LE(lifelines.size(), 9U);
      for (const NodeId lifeline : lifelines) {
        EXPECT_TRUE(view.find_member(lifeline)->is_working());
        EXPECT_EQ(std::ranges::count(get_lifelines(view, lifeline, graph), node), 1);
      }
      return lifelines;
    };
    EXPECT_EQ(count_reachable_nodes(view.slots.front(), get_neighbors), view.slots.size());
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, TopologyTest, testing::Values(1, 2, 3, 8, 9, 100, 333));

}  // namespace
}  // namespace lifeline::detail
