#include "topology/planner.hpp"

#include <algorithm>
#include <tuple>
#include <unordered_map>
#include <unordered_set>

#include "topology/failure_domains.hpp"
#include "topology/object_placement.hpp"
#include "topology/replica_placement.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_voter_count = 7;

ShardConfig& add_shard(View& view, ShardKind kind) {
  view.shards.push_back({.id = ShardId{static_cast<std::uint32_t>(view.shards.size())}, .kind = kind});
  return view.shards.back();
}

// R6: a promotion holds only for the configuration in which the primary requested it.
void apply_promotions(View& next, const ViewRequests& requests) {
  for (const Promotion& promotion : requests.promotions) {
    const ShardConfig* current = next.find_shard(promotion.shard);
    if (current != nullptr && current->version == promotion.version &&
        current->find_learner(promotion.learner) != nullptr &&
        // A node that is silent only to the coordinator would be demoted and promoted in a loop.
        !(current->kind == ShardKind::tasks && requests.silent_nodes.contains(promotion.learner))) {
      ShardConfig& shard = next.shards[to_number(promotion.shard)];
      std::erase_if(shard.learners,
                    [&](const Learner& learner) { return learner.node == promotion.learner; });
      shard.replicas.push_back(promotion.learner);
    }
  }
}

void apply_evictions(View& next, const std::vector<Eviction>& evictions) {
  std::unordered_map<NodeId, bool> is_dead;
  for (const Eviction& eviction : evictions) {
    is_dead[eviction.node] = eviction.is_dead;
  }
  const auto is_evicted = [&](NodeId id) { return is_dead.contains(id); };
  for (ShardConfig& shard : next.shards) {
    if (std::ranges::all_of(shard.replicas, is_evicted)) {
      for (const NodeId replica : shard.replicas) {
        if (!is_dead[replica]) {
          shard.frozen_holders.push_back(next.find_member(replica)->process.nonce);
        }
      }
      shard.learners.clear();
    }
    std::erase_if(shard.replicas, is_evicted);
    std::erase_if(shard.learners, [&](const Learner& learner) { return is_evicted(learner.node); });
  }
  std::erase_if(next.members, [&](const Member& member) { return is_evicted(member.id); });
}

void apply_leaves(View& next, const std::set<NodeId>& leaves) {
  for (Member& member : next.members) {
    if (leaves.contains(member.id)) {
      member.is_leaving = true;
      member.task_shard = ShardId::none;
    }
  }
  for (ShardConfig& shard : next.shards) {
    const Member* owner = next.find_member(shard.owner);
    if (owner == nullptr || owner->is_leaving) {
      shard.owner = NodeId::none;
    }
  }
}

void apply_joins(View& next, const View& view, const std::map<ProcessNonce, ProcessInfo>& joins) {
  std::map<ProcessNonce, ProcessInfo> new_processes = joins;
  for (const Member& member : view.members) {
    new_processes.erase(member.process.nonce);
  }
  std::unordered_map<ProcessNonce, NodeId> joiner_ids;
  for (const auto& [nonce, process] : new_processes) {
    next.last_node_id = NodeId{to_number(next.last_node_id) + 1};
    next.members.push_back({.id = next.last_node_id, .process = process});
    joiner_ids[nonce] = next.last_node_id;
  }
  // R12: one process of the last in-sync set revives an unavailable shard.
  for (ShardConfig& shard : next.shards) {
    const auto holder = std::ranges::find_if(shard.frozen_holders,
                                             [&](ProcessNonce nonce) { return joiner_ids.contains(nonce); });
    if (holder != shard.frozen_holders.end()) {
      shard.replicas = {joiner_ids[*holder]};
      shard.frozen_holders.clear();
    }
  }
}

bool is_available_spare(const ShardConfig& shard) {
  return shard.kind == ShardKind::tasks && shard.owner == NodeId::none && !shard.replicas.empty();
}

/// Whether `shard` has a silent replica, and too few others to demote it (R4).
bool must_keep_silent_replica(const ShardConfig& shard, const std::set<NodeId>& silent_nodes) {
  const auto answering_count =
      std::ranges::count_if(shard.replicas, [&](NodeId id) { return !silent_nodes.contains(id); });
  return answering_count < 2 && answering_count < std::ssize(shard.replicas);
}

/// A victim commits a transfer on all of its replicas, and a joiner takes over a spare shard from all of
/// them. So a silent one becomes a learner, which commits do not wait for, if two replicas remain (R4).
/// Returns the shards that a joiner cannot take over even so.
std::set<ShardId> demote_silent_replicas(View& next, const std::set<NodeId>& silent_nodes) {
  const auto is_silent = [&](NodeId id) { return silent_nodes.contains(id); };
  std::set<ShardId> blocked_shards;
  for (ShardConfig& shard : next.shards) {
    if (shard.kind != ShardKind::tasks || shard.owner == NodeId::none || is_silent(shard.owner)) {
      continue;
    }
    if (!must_keep_silent_replica(shard, silent_nodes)) {
      std::erase_if(shard.replicas, is_silent);
    } else if (shard.get_primary() != shard.owner) {
      blocked_shards.insert(shard.id);
    }
  }
  return blocked_shards;
}

/// A joiner cannot take over a spare shard while one of its replicas is silent. It gets a new one instead, as
/// long as that keeps the shard count proportional to the node count, or else a spare one with other
/// replicas.
void replace_blocked_shards(View& next, const std::set<ShardId>& blocked_shards,
                            const std::set<NodeId>& silent_nodes) {
  for (Member& member : next.members) {
    if (!blocked_shards.contains(member.task_shard) || next.find_shard(member.task_shard)->is_first_term) {
      continue;
    }
    const ShardConfig blocked = *next.find_shard(member.task_shard);
    // Unless the silent replicas are known, any of them may be the cause.
    const bool is_cause_known = must_keep_silent_replica(blocked, silent_nodes);
    const auto spare = std::ranges::find_if(next.shards, [&](const ShardConfig& shard) {
      return is_available_spare(shard) && !must_keep_silent_replica(shard, silent_nodes) &&
             (is_cause_known ||
              std::ranges::none_of(blocked.replicas, [&](NodeId id) { return shard.has_replica(id); }));
    });
    const bool can_add_shard =
        std::ranges::count(next.shards, ShardKind::tasks, &ShardConfig::kind) < 2 * std::ssize(next.members);
    if (can_add_shard || spare != next.shards.end()) {
      ShardConfig& replacement = can_add_shard ? add_shard(next, ShardKind::tasks) : *spare;
      replacement.owner = member.id;
      member.task_shard = replacement.id;
      next.shards[to_number(blocked.id)].owner = NodeId::none;
    }
  }
}

/// Gives each working member without a task shard a spare one, or else a new one.
void assign_task_shards(View& next) {
  std::vector<ShardId> spare_shards;
  for (const ShardConfig& shard : next.shards) {
    if (is_available_spare(shard)) {
      spare_shards.push_back(shard.id);
    }
  }
  std::ranges::reverse(spare_shards);
  for (Member& member : next.members) {
    if (!member.is_working() || member.task_shard != ShardId::none) {
      continue;
    }
    if (spare_shards.empty()) {
      spare_shards.push_back(add_shard(next, ShardKind::tasks).id);
    }
    member.task_shard = spare_shards.back();
    spare_shards.pop_back();
    next.shards[to_number(member.task_shard)].owner = member.id;
  }
  if (next.shards.empty()) {
    add_shard(next, ShardKind::tasks);  // The root shard of a founder without workers.
  }
}

// R2: a leaver is removed only by voters that it does not belong to, so a majority of them knows their view.
void remove_finished_leavers(View& next, const View& view) {
  std::unordered_set<NodeId> needed_nodes(view.voters.begin(), view.voters.end());
  needed_nodes.insert(next.voters.begin(), next.voters.end());
  for (const ShardConfig& shard : next.shards) {
    needed_nodes.insert(shard.replicas.begin(), shard.replicas.end());
    for (const Learner& learner : shard.learners) {
      needed_nodes.insert(learner.node);
    }
  }
  std::erase_if(next.members, [&](const Member& member) {
    const Member* previous = view.find_member(member.id);
    return previous != nullptr && previous->is_leaving && !needed_nodes.contains(member.id);
  });
}

ViewDelta compute_delta(const View& view, const View& next) {
  ViewDelta delta{.epoch = next.epoch, .voters = next.voters};
  for (const Member& member : view.members) {
    if (next.find_member(member.id) == nullptr) {
      delta.removed_members.push_back(member.id);
    }
  }
  for (const Member& member : next.members) {
    const Member* previous = view.find_member(member.id);
    if (previous == nullptr || *previous != member) {
      delta.changed_members.push_back(member);
    }
  }
  for (const ShardConfig& shard : next.shards) {
    const ShardConfig* previous = view.find_shard(shard.id);
    if (previous == nullptr || *previous != shard) {
      ShardConfig& changed = delta.changed_shards.emplace_back(shard);
      changed.version = next.epoch;
      if (previous == nullptr || previous->get_primary() != shard.get_primary()) {
        changed.term = next.epoch;
        changed.is_first_term = previous == nullptr;
      }
    }
  }
  return delta;
}

}  // namespace

std::vector<NodeId> Planner::choose_voters(const View& view,
                                           const std::function<bool(NodeId)>& is_eligible) const {
  const FailureDomains domains(view.members);
  FailureDomains::Selection remaining;
  for (const FailureDomains::Candidate& candidate : domains.get_candidates()) {
    if (is_eligible(candidate.id)) {
      remaining.push_back(&candidate);
    }
  }
  if (remaining.empty()) {
    return {};
  }
  const auto get_rank = [&](NodeId id) { return std::ranges::find(view.voters, id) - view.voters.begin(); };
  const std::size_t voter_count = (std::min(remaining.size(), max_voter_count) - 1) / 2 * 2 + 1;
  FailureDomains::Selection selection;
  std::vector<NodeId> voters;
  while (selection.size() < voter_count) {
    const auto best =
        std::ranges::min_element(remaining, {}, [&](const FailureDomains::Candidate* candidate) {
          return std::tuple(FailureDomains::count_conflicts(*candidate, selection),
                            candidate->member->process.worker_count > 0, get_rank(candidate->id),
                            candidate->tie_breaker);
        });
    selection.push_back(*best);
    voters.push_back((*best)->id);
    remaining.erase(best);
  }
  std::ranges::stable_sort(voters, {}, get_rank);
  return voters;
}

ViewDelta Planner::plan_delta(const View& view, const ViewRequests& requests) const {
  View next = view;
  ++next.epoch;
  next.voters = requests.voters;
  apply_promotions(next, requests);
  apply_evictions(next, requests.evictions);
  apply_leaves(next, requests.leaves);
  apply_joins(next, view, requests.joins);
  assign_task_shards(next);
  std::set<ShardId> blocked_shards = demote_silent_replicas(next, requests.silent_nodes);
  blocked_shards.insert(requests.blocked_shards.begin(), requests.blocked_shards.end());
  replace_blocked_shards(next, blocked_shards, requests.silent_nodes);
  assign_object_shards(next, requests, object_shard_count_);
  place_replicas(next, replica_count_, view.shards.size(), requests.last_established_id);
  remove_finished_leavers(next, view);
  return compute_delta(view, next);
}

View Planner::make_first_view(RunId run_id, const ProcessInfo& founder,
                              const std::vector<ShardKind>& restored_kinds) const {
  const NodeId founder_id{1};
  View empty_view{.run_id = run_id};
  for (const ShardKind kind : restored_kinds) {
    ShardConfig& shard = add_shard(empty_view, kind);
    shard.version = shard.term = 1;
    shard.replicas = {founder_id};
  }
  return apply_delta(empty_view,
                     plan_delta(empty_view, {.joins = {{founder.nonce, founder}}, .voters = {founder_id}}));
}

}  // namespace lifeline::detail
