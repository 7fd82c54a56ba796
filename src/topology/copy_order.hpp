#pragma once

#include <functional>
#include <set>

#include "membership/view.hpp"

namespace lifeline::detail {

/// R52: removes the learners of large shards whose copies must wait for more urgent ones on the same nodes.
/// The fewer staying replicas precede a copy, the more urgent it is.
///
/// A *priority copy* is the first copy of a large shard without a staying replica. A node sends few at a
/// time, and they cancel the other large copies of both of their ends. If `may_change_primaries`, any idle
/// replica becomes the primary to send one. The notices of one reclaim span several views, so if
/// `has_new_leaver`, a running copy can get a less busy sender too.
void order_copies(View& view, std::size_t replica_count, bool may_change_primaries,
                  bool has_new_leaver = false);

/// Returns the senders and receivers of the priority copies of `view`.
std::set<NodeId> find_priority_copy_nodes(const View& view);

std::size_t count_staying_replicas(const View& view, const ShardConfig& shard);

bool has_leaving_replica(const View& view, const ShardConfig& shard);

/// R59: whether `shard` has a learner or a leaving replica, so that no move for balance may start.
bool is_moving(const View& view, const ShardConfig& shard);

/// Whether the exit of `leaver` only lowers redundancy: it has no vote and no primary, and each of its shards
/// has a staying replica that satisfies `is_alive`. That is called for the replicas of every shard, also if
/// the result is false.
bool can_remove_node(const View& view, NodeId leaver, const std::function<bool(NodeId)>& is_alive);

/// Lists what `leaver` has not handed over, for the event log.
std::string describe_duties(const View& view, NodeId leaver);

/// Returns the senders and receivers of the copies of leavers' shards with fewer than two staying replicas.
std::set<NodeId> find_urgent_copy_nodes(const View& view);

}  // namespace lifeline::detail
