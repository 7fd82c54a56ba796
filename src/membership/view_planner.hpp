#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "membership/messages.hpp"

namespace lifeline::detail {

struct Eviction {
  NodeId node = NodeId::none;
  bool is_dead = false;  ///< The process has exited, so its replicas cannot return.
  /// Set if the node answers, but its link to this peer does not work.
  NodeId broken_link_peer = NodeId::none;
};

/// The changes that the next view must contain. Entries that do not apply to the current view are ignored.
struct ViewRequests {
  std::vector<Eviction> evictions;
  std::map<ProcessNonce, ProcessInfo> joins;
  std::set<NodeId> leaves;
  /// These leavers keep their task shards until they appear in `leaves`, so that their running tasks can
  /// finish.
  std::set<NodeId> finishing_leaves;
  /// R31, R54: these leavers keep their replicas and primaries for now, while the copies to others proceed.
  std::set<NodeId> retained_leavers;
  /// R160: these leavers remain members for now, also without a vote or a replica.
  std::set<NodeId> standby_leavers;
  std::set<Promotion> promotions;
  std::set<LoadedShard> loaded_shards;
  /// Task shards whose owners must roll back (R39), each with the term that is to end.
  std::map<ShardId, Term> rollbacks;
  std::uint64_t finished_phase_count = 0;  ///< R243: 1 + the latest phase in which a `finish` has committed.
  std::set<ShardId> ready_shards;          ///< R57: pending shards whose primaries have received their views.
  std::map<ShardId, ShardTotals> deletions;  ///< Retiring shards that are empty for good (R15).
  /// Suspects that do not answer the coordinator either. Empty unless a recent joiner may be waiting for
  /// them. They can be healthy, so no replica set may shrink because of them.
  std::set<NodeId> silent_nodes;
  /// Like `silent_nodes`, for the suspects for which the calls of tasks have waited.
  std::set<NodeId> awaited_nodes;
  /// R149: the endpoints of broken links. Any of them may be evicted soon.
  std::set<NodeId> link_endpoints;
  std::set<SealedShard> sealed_shards;
  std::map<ShardId, ShardUsage> shard_usages;
  std::map<NodeId, std::uint32_t> pool_shares;
  bool needs_object_pool = false;
  bool needs_key_pool = false;
  std::set<NodeId> object_homes;
  std::vector<NodeId> voters;
  /// Members up to this id joined long enough ago that an unreachable one would have been evicted.
  NodeId last_established_id = NodeId::none;
};

/// The placement policy, which the topology layer implements.
class ViewPlanner {
 public:
  virtual ~ViewPlanner() = default;

  /// Returns the best voters among the members that are not leaving and satisfy `is_eligible`.
  [[nodiscard]] virtual std::vector<NodeId> choose_voters(
      const View& view, const std::function<bool(NodeId)>& is_eligible) const = 0;

  /// Returns the delta that applies `requests` and moves every shard one step toward its target placement.
  [[nodiscard]] virtual ViewDelta plan_delta(const View& view, const ViewRequests& requests) const = 0;
};

}  // namespace lifeline::detail
