// R57: A new shard on a joiner without a vote, or on an incomplete set beside leavers, serves only after a
// view has recorded its primary's report. If it loses all replicas before that, it starts again on a voter.
// Without it, joiners that exited before their admission lose an empty shard, and end the run.
//
// R125: A retained leaver keeps its primaries, but inherits none while a replica stays. Without it, each
// leaver in turn delays the retirement of a shard.
//
// R152: An evicted replica announces its notice in its join request, and is admitted as a leaver. Without it,
// it counts as a staying replica until its report arrives, which voids the final snapshot (R79).
//
// R213: The last members with the job directory stay until a snapshot is settled, and while the run is
// stopping. Without it, the other leavers have nobody to write their final snapshot.
//
// R282: An object shard of up to 32 MiB replaces a silent replica for which tasks wait. A silent primary
// becomes a backup, and its successor serves only once a learner has replaced it. Without it, a pause stalls
// the tasks of all nodes for a lease; a false suspicion costs a replica.
#include "topology/planner.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "topology/failure_domains.hpp"
#include "topology/object_placement.hpp"
#include "topology/relay_placement.hpp"
#include "topology/replica_placement.hpp"
#include "topology/shard_loading.hpp"
#include "topology/view_invariants.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_voter_count = 7;

/// The smallest number of voters that tolerates two crashes.
constexpr std::size_t reduced_voter_count = 5;

bool has_majority_in_one_rack(const FailureDomains::Selection& voters) {
  return std::ranges::any_of(voters, [&](const FailureDomains::Candidate* voter) {
    return FailureDomains::count_conflicts(*voter, voters).front() * 2 > voters.size();
  });
}

/// R6: a promotion holds only for the configuration in which the primary requested it. R4: the lagging
/// holders that it removes must be silent, and the replica set must not shrink below `replica_count`.
void apply_promotions(View& next, const ViewRequests& requests, std::size_t replica_count) {
  const auto is_silent = [&](NodeId id) {
    return requests.silent_nodes.contains(id) || requests.awaited_nodes.contains(id);
  };
  const auto count_remaining = [&](const std::vector<NodeId>& replicas) -> std::size_t {
    return std::ranges::count_if(replicas, [&](NodeId id) {
      return std::ranges::count(requests.evictions, id, &Eviction::node) == 0;
    });
  };
  struct Change {
    std::set<NodeId> promoted_nodes;
    std::set<NodeId> removed_nodes;
  };
  std::map<ShardId, Change> changes;
  for (const Promotion& promotion : requests.promotions) {
    const ShardConfig* shard = next.find_shard(promotion.shard);
    if (shard == nullptr || shard->version != promotion.version) {
      continue;
    }
    if (promotion.learner == NodeId::none) {
      changes.try_emplace(promotion.shard);
    } else if (shard->find_learner(promotion.learner) != nullptr &&
               (promotion.lagging_holders.empty() ||
                (std::ranges::all_of(promotion.lagging_holders, is_silent) &&
                 std::ranges::count(requests.evictions, promotion.learner, &Eviction::node) == 0))) {
      Change& change = changes[promotion.shard];
      change.promoted_nodes.insert(promotion.learner);
      change.removed_nodes.insert(promotion.lagging_holders.begin(), promotion.lagging_holders.end());
    }
  }
  for (const auto& entry : changes) {
    const Change& change = entry.second;
    ShardConfig& shard = next.get_shard(entry.first);
    std::vector<NodeId> replicas = shard.replicas;
    replicas.insert(replicas.end(), change.promoted_nodes.begin(), change.promoted_nodes.end());
    std::erase_if(replicas, [&](NodeId id) { return change.removed_nodes.contains(id); });
    if (count_remaining(replicas) >= std::min(replica_count, count_remaining(shard.replicas))) {
      shard.replicas = std::move(replicas);
      shard.release_evicted_replicas();
      std::erase_if(shard.learners,
                    [&](const Learner& learner) { return change.promoted_nodes.contains(learner.node); });
    }
  }
}

void apply_usages(View& next, const std::map<ShardId, ShardUsage>& usages) {
  for (const auto& [id, usage] : usages) {
    if (next.find_shard(id) != nullptr) {
      next.get_shard(id).memory_bytes = usage.memory_bytes;
      next.get_shard(id).request_bytes_per_second = usage.request_bytes_per_second;
    }
  }
}

void apply_pool_shares(View& next, const std::map<NodeId, std::uint32_t>& shares) {
  for (Member& member : next.members) {
    if (const auto entry = shares.find(member.id); entry != shares.end()) {
      member.pool_share = entry->second;
    }
  }
}

/// R48: the child starts on the replicas of its parent, each of which has the sealed state.
void apply_splits(View& next, const std::set<SealedShard>& sealed_shards) {
  for (const auto& [id, depth] : sealed_shards) {
    if (const ShardConfig& shard = next.get_shard(id);
        shard.range.depth != depth || shard.replicas.empty() || !shard.evicted_replicas.empty()) {
      continue;
    }
    ShardConfig& child = next.add_shard(next.get_shard(id).kind);
    ShardConfig& parent = next.get_shard(id);
    parent.split_range(child);
    child.owner = parent.owner;
    child.replicas = parent.replicas;
    child.memory_bytes = parent.memory_bytes /= 2;
    child.request_bytes_per_second = parent.request_bytes_per_second /= 2;
  }
}

/// R39: the owner stays the primary, but begins a new term as any other primary would.
void apply_rollbacks(View& next, const std::map<ShardId, Term>& rollbacks, bool finishes_round) {
  for (ShardConfig& shard : next.shards) {
    if (const auto entry = rollbacks.find(shard.id);
        (entry != rollbacks.end() && entry->second == shard.term) ||
        (finishes_round && shard.kind == ShardKind::tasks && shard.owner != NodeId::none)) {
      shard.term = make_term(next.epoch);
      shard.is_first_term = false;
    }
  }
}

void apply_ready_shards(View& next, const ViewRequests& requests) {
  for (ShardConfig& shard : next.shards) {
    shard.is_pending = shard.is_pending &&
                       (!requests.ready_shards.contains(shard.id) ||
                        std::ranges::count(requests.evictions, shard.get_primary(), &Eviction::node) > 0);
  }
}

void apply_evictions(View& next, const std::vector<Eviction>& evictions) {
  std::unordered_map<NodeId, bool> is_dead;
  for (const Eviction& eviction : evictions) {
    is_dead[eviction.node] = eviction.is_dead;
  }
  const auto is_evicted = [&](NodeId id) { return is_dead.contains(id); };
  for (ShardConfig& shard : next.shards) {
    if (shard.is_pending && std::ranges::all_of(shard.replicas, is_evicted)) {
      // R57: it has never served, so any member has its state. A voter exists even if all members are
      // leaving.
      shard.replicas = {next.voters.front()};
      shard.learners.clear();
    } else if (!shard.is_pending) {
      if (!shard.replicas.empty() && std::ranges::all_of(shard.replicas, is_evicted)) {
        shard.is_reviving = true;
        shard.learners.clear();
      }
      for (const NodeId replica : shard.replicas) {
        // An evicted leaver exits, unless R56 applies.
        if (is_evicted(replica) && !is_dead.at(replica) &&
            (shard.is_reviving || !next.find_member(replica)->is_leaving)) {
          shard.evicted_replicas.push_back(next.find_member(replica)->process.nonce);
        }
      }
    }
    std::erase_if(shard.replicas, is_evicted);
    std::erase_if(shard.learners, [&](const Learner& learner) { return is_evicted(learner.node); });
  }
  std::erase_if(next.members, [&](const Member& member) { return is_evicted(member.id); });
}

void apply_leaves(View& next, const ViewRequests& requests) {
  for (Member& member : next.members) {
    member.is_leaving |= requests.finishing_leaves.contains(member.id);
    if (requests.leaves.contains(member.id)) {
      member.is_leaving = true;
      member.task_shard = ShardId::none;
    }
  }
  for (ShardConfig& shard : next.shards) {
    const Member* owner = next.find_member(shard.owner);
    if (owner == nullptr || (owner->is_leaving && owner->task_shard != shard.id)) {
      shard.owner = NodeId::none;
    }
  }
}

void apply_joins(View& next, const View& view, const ViewRequests& requests) {
  std::map<ProcessNonce, ProcessInfo> new_processes = requests.joins;
  for (const Member& member : view.members) {
    new_processes.erase(member.process.nonce);
  }
  for (const auto& [nonce, process] : new_processes) {
    next.last_node_id = NodeId{to_number(next.last_node_id) + 1};
    // R152: a leaver without a replica could be removed before it learns of its admission.
    next.members.push_back(
        {.id = next.last_node_id,
         .process = process,
         .is_leaving = process.has_notice && view.list_evicted_replicas().contains(nonce)});
  }
}

/// R12, R98: the evicted replicas become replicas again. No primary has begun to serve since the first of
/// their evictions, so their logs are prefixes of one another.
void revive_shards(View& next) {
  for (ShardConfig& shard : next.shards) {
    if (!shard.is_reviving) {
      continue;
    }
    for (const ProcessNonce nonce : std::exchange(shard.evicted_replicas, {})) {
      if (const Member* holder = next.find_process(nonce)) {
        shard.replicas.push_back(holder->id);
      } else {
        shard.evicted_replicas.push_back(nonce);
      }
    }
    shard.is_reviving = !shard.evicted_replicas.empty();
  }
}

/// R17: a running snapshot lists its shards, so they stay until it is settled.
std::optional<ShardTotals> apply_deletions(View& next, const std::map<ShardId, ShardTotals>& deletions) {
  std::optional<ShardTotals> totals;
  const auto is_deleted = [&](const ShardConfig& shard) {
    return deletions.contains(shard.id) && !next.is_in_running_snapshot(shard.id);
  };
  for (const ShardConfig& shard : next.shards | std::views::filter(is_deleted)) {
    (totals ? *totals : totals.emplace()).merge(deletions.at(shard.id));
  }
  std::erase_if(next.shards, is_deleted);
  return totals;
}

/// A joiner gets an unloaded shard, or else a new one, which serves without a copy.
void assign_task_shards(View& next) {
  const bool has_unloaded_shard = next.has_unloaded_shard();
  for (Member& member : next.members) {
    if (member.is_working() && member.task_shard == ShardId::none) {
      ShardConfig* unloaded_shard = has_unloaded_shard ? find_unloaded_task_shard(next, member) : nullptr;
      ShardConfig& shard = unloaded_shard != nullptr ? *unloaded_shard : next.add_shard(ShardKind::tasks);
      shard.owner = member.id;
      member.task_shard = shard.id;
    }
  }
  if (next.shards.empty()) {
    next.add_shard(ShardKind::tasks);  // The root shard of a founder without workers.
  }
}

// R2: a leaver is removed only by voters that it does not belong to, so a majority of them knows their view.
void remove_finished_leavers(View& next, const View& view, const std::set<NodeId>& standby_leavers) {
  std::unordered_set<NodeId> needed_nodes(view.voters.begin(), view.voters.end());
  needed_nodes.insert(next.voters.begin(), next.voters.end());
  needed_nodes.insert(standby_leavers.begin(), standby_leavers.end());
  // R213: members without the job directory need a writer for their last snapshots.
  if (const Member* holder = next.find_directory_holder();
      holder != nullptr && holder->is_leaving && next.has_seed_member() &&
      (view.is_saving_leave_snapshot() || view.is_stopping() || next.are_all_leaving())) {
    for (const Member& member : next.members) {
      if (member.process.has_shared_directory) {
        needed_nodes.insert(member.id);
      }
    }
  }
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

ShardConfig remove_usage(ShardConfig shard) {
  shard.memory_bytes = shard.request_bytes_per_second = 0;
  return shard;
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
  for (const ShardConfig& shard : view.shards) {
    if (next.is_shard_deleted(shard.id)) {
      delta.deleted_shards.push_back(shard.id);
    }
  }
  for (const ShardConfig& shard : next.shards) {
    const ShardConfig* previous = view.find_shard(shard.id);
    if (previous == nullptr || *previous != shard) {
      ShardConfig& changed = delta.changed_shards.emplace_back(shard);
      // A new version would void the shard's pending promotions and reads.
      changed.version =
          previous != nullptr && remove_usage(*previous) == remove_usage(shard) ? shard.version : next.epoch;
      if (previous == nullptr || previous->get_primary() != shard.get_primary()) {
        changed.term = make_term(next.epoch);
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
  // Fewer voters survive the loss of a large rack if the other racks have too few nodes to outvote it.
  if (voter_count == max_voter_count && has_majority_in_one_rack(selection) &&
      !has_majority_in_one_rack({selection.begin(), selection.begin() + reduced_voter_count})) {
    voters.resize(reduced_voter_count);
  }
  std::ranges::stable_sort(voters, {}, get_rank);
  return voters;
}

ViewDelta Planner::plan_delta(const View& view, const ViewRequests& requests) const {
  View next = view;
  ++next.epoch;
  next.voters = requests.voters;
  const std::optional<ShardTotals> deleted_totals = apply_deletions(next, requests.deletions);
  apply_promotions(next, requests, replica_count_);
  apply_loads(next, requests);
  apply_usages(next, requests.shard_usages);
  apply_pool_shares(next, requests.pool_shares);
  const bool finishes_round =
      !view.is_round_finished && requests.finished_phase_count == view.phase.index + 1;
  apply_rollbacks(next, requests.rollbacks, finishes_round);
  apply_ready_shards(next, requests);
  apply_evictions(next, requests.evictions);
  apply_leaves(next, requests);
  apply_joins(next, view, requests);
  revive_shards(next);
  apply_splits(next, requests.sealed_shards);
  assign_task_shards(next);
  assign_object_shards(next, requests, object_shard_count_);
  assign_key_partitions(next, requests);
  const bool has_broken_link = !requests.link_endpoints.empty();
  const std::vector<ShardConfig> previous_shards = has_broken_link ? next.shards : std::vector<ShardConfig>();
  place_replicas(next, replica_count_, view.next_shard_id, requests);
  if (has_broken_link) {
    place_relays(next, previous_shards, requests.link_endpoints);
  }
  assign_loaders(next, replica_count_);
  remove_finished_leavers(next, view, requests.standby_leavers);
  check_planned_view(view, next);
  ViewDelta delta = compute_delta(view, next);
  delta.deleted_totals = deleted_totals;
  delta.finishes_round = finishes_round;
  return delta;
}

View Planner::make_first_view(RunId run_id, const ProcessInfo& founder,
                              const RestoredShards& restored) const {
  const NodeId founder_id{1};
  View empty_view{.run_id = run_id,
                  .shards = restored.shards,
                  .next_shard_id = restored.next_shard_id,
                  .deleted_totals = restored.deleted_totals,
                  .restored_snapshot = restored.snapshot,
                  .is_private_run = !founder.has_shared_directory};
  for (ShardConfig& shard : empty_view.shards) {
    shard.version = 1;
    shard.is_unloaded = true;
  }
  return apply_delta(empty_view,
                     plan_delta(empty_view, {.joins = {{founder.nonce, founder}}, .voters = {founder_id}}));
}

}  // namespace lifeline::detail
