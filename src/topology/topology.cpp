#include "topology/topology.hpp"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint64_t ring_count = 4;

/// Members without work are leaves of the tree while there are at most this many for each working member.
constexpr std::size_t max_leaves_per_slot = 4;

bool has_leaf_members(const View& view) {
  return view.members.size() <= view.slots.size() * (1 + max_leaves_per_slot);
}

/// The members of the binomial tree: the working ones by slot, whose edges are hypercube edges, and then the
/// others unless they are leaves.
std::vector<NodeId> get_tree_order(const View& view) {
  std::vector<NodeId> order = view.slots;
  if (!has_leaf_members(view)) {
    for (const Member& member : view.members) {
      if (!member.is_working()) {
        order.push_back(member.id);
      }
    }
  }
  return order;
}

/// Returns the parent of each member without work: the primary of a shard that it backs up, if possible. That
/// connection exists anyway, whereas an index in the tree order would change in every view of a large leave.
std::map<NodeId, NodeId> get_leaf_parents(const View& view) {
  std::map<NodeId, NodeId> parents;
  if (view.members.size() == view.slots.size() || !has_leaf_members(view)) {
    return parents;
  }
  for (const Member& member : view.members) {
    if (!member.is_working()) {
      parents.emplace_hint(parents.end(), member.id, NodeId::none);
    }
  }
  for (const ShardConfig& shard : view.shards) {
    for (const NodeId replica : shard.replicas) {
      const auto leaf = parents.find(replica);
      if (leaf != parents.end() && leaf->second == NodeId::none && !parents.contains(shard.get_primary())) {
        leaf->second = shard.get_primary();
      }
    }
  }
  for (auto& [leaf, parent] : parents) {
    if (parent == NodeId::none) {
      parent = view.slots[hash_pair(to_number(leaf), 0) % std::bit_floor(view.slots.size())];
    }
  }
  return parents;
}

std::size_t find_index(const std::vector<NodeId>& nodes, NodeId node) {
  return static_cast<std::size_t>(std::ranges::find(nodes, node) - nodes.begin());
}

std::vector<NodeId> list_binomial_children(const std::vector<NodeId>& nodes, std::size_t index) {
  std::vector<NodeId> children;
  for (std::size_t bit = std::bit_ceil(index + 1); index + bit < nodes.size(); bit <<= 1U) {
    children.push_back(nodes[index + bit]);
  }
  return children;
}

std::vector<NodeId> get_hypercube_neighbors(const std::vector<NodeId>& slots, std::size_t index) {
  std::vector<NodeId> neighbors;
  for (std::size_t bit = std::bit_floor(slots.size()); bit > 0; bit >>= 1U) {
    if ((index ^ bit) < slots.size()) {
      neighbors.push_back(slots[index ^ bit]);
    }
  }
  return neighbors;
}

std::vector<NodeId> get_ring_neighbors(std::vector<NodeId> others, NodeId node) {
  std::erase(others, node);
  std::set<NodeId> neighbors;
  for (std::uint64_t ring = 0; ring < ring_count && !others.empty(); ++ring) {
    const std::uint64_t origin = hash_pair(to_number(node), ring);
    const auto [successor, predecessor] = std::ranges::minmax(
        others, {}, [&](NodeId other) { return hash_pair(to_number(other), ring) - origin; });
    neighbors.insert({successor, predecessor});
  }
  return {neighbors.begin(), neighbors.end()};
}

}  // namespace

NodeId get_tree_root(const View& view) {
  return view.slots.empty() ? view.members.front().id : view.slots.front();
}

TreePosition get_tree_position(const View& view, NodeId node) {
  const std::vector<NodeId> order = get_tree_order(view);
  const std::size_t index = find_index(order, node);
  TreePosition position;
  for (const auto& [leaf, parent] : get_leaf_parents(view)) {
    if (leaf == node) {
      position.parent = parent;
    } else if (parent == node) {
      position.children.push_back(leaf);
    }
  }
  if (index == order.size()) {
    return position;
  }
  if (index > 0) {
    position.parent = order[index - std::bit_floor(index)];
  }
  std::ranges::copy(list_binomial_children(order, index), std::back_inserter(position.children));
  return position;
}

std::vector<NodeId> get_scatter_targets(const View& view, NodeId node) {
  return list_binomial_children(view.slots, find_index(view.slots, node));
}

std::vector<NodeId> get_lifelines(const View& view, NodeId node, LifelineGraph graph) {
  const std::size_t index = find_index(view.slots, node);
  if (index == view.slots.size() || graph == LifelineGraph::none) {
    return {};
  }
  return graph == LifelineGraph::hypercube ? get_hypercube_neighbors(view.slots, index)
                                           : get_ring_neighbors(view.slots, node);
}

std::vector<NodeId> get_backup_neighbors(const View& view, NodeId node) {
  std::set<NodeId> neighbors;
  if (view.is_voter(node)) {
    neighbors.insert(view.voters.begin(), view.voters.end());
  }
  for (const ShardConfig& shard : view.shards) {
    if (shard.has_replica(node)) {
      neighbors.insert(shard.replicas.begin(), shard.replicas.end());
    }
  }
  neighbors.erase(node);
  return {neighbors.begin(), neighbors.end()};
}

WatchedNodes get_watched_nodes(const View& view, NodeId node, const TreePosition& tree) {
  std::vector<NodeId> frequent = tree.children;
  std::vector<NodeId> nodes;
  frequent.push_back(tree.parent);
  if (view.is_voter(node)) {
    frequent.insert(frequent.end(), view.voters.begin(), view.voters.end());
  }
  for (const ShardConfig& shard : view.shards) {
    if (shard.get_primary() == node) {
      nodes.insert(nodes.end(), shard.replicas.begin(), shard.replicas.end());
      for (const Learner& learner : shard.learners) {
        nodes.push_back(learner.node);
      }
    } else if (shard.has_replica(node)) {
      nodes.push_back(shard.get_primary());
    }
  }
  return {.frequent = std::move(frequent), .infrequent = std::move(nodes)};
}

std::uint32_t get_tolerated_crash_count(const View& view) {
  std::size_t count = view.voters.empty() ? 0 : (view.voters.size() - 1) / 2;
  for (const ShardConfig& shard : view.shards) {
    count = std::min(count, std::max<std::size_t>(shard.replicas.size(), 1) - 1);
  }
  return static_cast<std::uint32_t>(count);
}

}  // namespace lifeline::detail
