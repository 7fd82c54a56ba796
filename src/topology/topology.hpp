// The graphs between the members. Each is a pure function of a view.
#pragma once

#include <vector>

#include "membership/failure_detector.hpp"
#include "membership/job_definition.hpp"
#include "membership/view.hpp"

namespace lifeline::detail {

/// A node's edges in the tree that spans all members. It spreads views, and aggregates waves and reports.
struct TreePosition {
  NodeId parent = NodeId::none;
  std::vector<NodeId> children;
};

NodeId get_tree_root(const View& view);
TreePosition get_tree_position(const View& view, NodeId node);

/// Returns the nodes that get their first tasks of a phase from `node`: its children in the binomial tree of
/// the hypercube. Each has about as many descendants as `node` and all later ones together.
std::vector<NodeId> get_scatter_targets(const View& view, NodeId node);

/// Returns the nodes at which `node` registers when it is idle. The relation is symmetric.
std::vector<NodeId> get_lifelines(const View& view, NodeId node, LifelineGraph graph);

/// Returns the nodes that share a replica set with `node`, in order of id. The voters count as one set.
std::vector<NodeId> get_backup_neighbors(const View& view, NodeId node);

/// Returns the nodes whose failure would block `node`. Its tree edges and the links between the first voter
/// and the others are frequent. The remaining links between voters and its replication links are infrequent.
WatchedNodes get_watched_nodes(const View& view, NodeId node, const TreePosition& tree);

/// Returns the largest number of simultaneous crashes that the run survives, whichever nodes they hit.
std::uint32_t get_tolerated_crash_count(const View& view);

}  // namespace lifeline::detail
