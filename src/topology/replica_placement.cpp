#include "topology/replica_placement.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>
#include <set>
#include <tuple>
#include <unordered_map>

#include "topology/copy_order.hpp"
#include "topology/failure_domains.hpp"
#include "topology/load_ranking.hpp"
#include "topology/memory_usage.hpp"

namespace lifeline::detail {
namespace {

using Candidate = FailureDomains::Candidate;
using Selection = FailureDomains::Selection;

/// A replica moves only if that lowers the higher memory pressure of the two members by this much, so that
/// the growth of shards causes few copies.
constexpr double min_pressure_gain = 1.0 / 32;

/// R59: the copy of a larger shard is never restarted for balance.
constexpr std::uint64_t max_restarted_copy_bytes = std::uint64_t{8} << 20U;

bool contains(const Selection& selection, const Candidate* candidate) {
  return std::ranges::find(selection, candidate) != selection.end();
}

/// Chooses the target set of every shard, and counts the replicas and their bytes per member.
class TargetSelector {
 public:
  TargetSelector(const View& view, const FailureDomains& domains, std::uint32_t replica_count)
      : view_(view),
        domains_(domains),
        set_size_(std::min<std::size_t>(replica_count, domains.get_candidates().size())),
        has_key_pool_(std::ranges::count(view.shards, ShardKind::keys, &ShardConfig::kind) > 0) {
    for (const Candidate& candidate : domains.get_candidates()) {
      usages_.push_back(make_memory_usage(candidate.member->process));
    }
    for (const auto& [node, share] : list_pool_shares(view)) {
      shares_.push_back(share);
      total_share_ += share;
    }
    for (const ShardConfig& shard : view.shards) {
      kinds_.try_emplace(shard.kind, domains, shares_).first->second.total_load +=
          set_size_ * LoadRanking::get_weight(shard);
      change_holder_loads(shard, 1);
      if (!shard.learners.empty() || shard.replicas.size() > set_size_) {
        mark_moving(shard);
      }
      // Owners and loaders cannot be replaced, so their memory is reserved first.
      if (const Candidate* reserver =
              domains.find_candidate(shard.loader != NodeId::none ? shard.loader : shard.owner)) {
        usages_[get_index(reserver)].used_bytes += shard.memory_bytes;
      }
    }
  }

  /// Whether the replicas of `shard` count toward a narrow load limit. Those of a task shard do only beside
  /// key partitions, whose released tasks it replicates at a high rate.
  [[nodiscard]] bool is_balanced(const ShardConfig& shard) const {
    return shard.kind != ShardKind::tasks || has_key_pool_;
  }

  /// Returns the current holders that can stay. Learners precede replicas, so that a move completes.
  Selection retain_holders(const ShardConfig& shard) {
    std::vector<NodeId> holders{shard.owner};
    for (const Learner& learner : shard.learners) {
      holders.push_back(learner.node);
    }
    const auto first_replica = holders.insert(holders.end(), shard.replicas.begin(), shard.replicas.end());
    if (!shard.replicas.empty()) {
      std::reverse(first_replica + 1, holders.end());  // See list_surplus_backups_first.
    }
    change_holder_loads(shard, -1);
    Selection candidates;
    for (const NodeId id : holders) {
      if (const Candidate* candidate = domains_.find_candidate(id); candidate != nullptr) {
        candidates.push_back(candidate);
      }
    }
    Selection target;
    for (const Candidate* candidate : select_members(shard, candidates)) {
      add_candidate(shard, target, candidate);
    }
    return target;
  }

  /// Replaces one member other than the owner that has too many replicas or bytes, if a better one fits.
  void shed_load(const ShardConfig& shard, Selection& target) {
    if (is_moving(view_, shard)) {
      return;
    }
    for (const Candidate* holder : target) {
      const MemoryUsage& usage = get_usage(holder);
      const bool has_too_many = is_overloaded(shard, holder);
      const bool is_too_full =
          usage.get_pressure() > 0 && usage.get_share(shard.memory_bytes) * 8 >= min_pressure_gain;
      if (!(has_too_many || is_too_full) || holder->id == shard.owner || holder->id == shard.get_primary()) {
        continue;
      }
      Selection others = target;
      std::erase(others, holder);
      const Candidate* replacement = find_next_member(shard, others);
      if (replacement == nullptr || !stays_well_spread(others, replacement)) {
        continue;
      }
      const double pressure = get_usage(replacement).get_pressure(shard.memory_bytes);
      const auto has_move = [this](NodeId id) { return moving_nodes_.contains(id); };
      const bool may_move =
          pressure == 0 || !(has_move(replacement->id) || std::ranges::any_of(shard.replicas, has_move));
      if ((has_too_many && pressure == 0 && is_improvement(shard, holder, replacement)) ||
          (is_too_full && may_move && pressure + min_pressure_gain <= usage.get_pressure())) {
        mark_moving(shard);
        moving_nodes_.insert(replacement->id);
        change_load(holder, shard, -1);
        add_candidate(shard, others, replacement);
        target = std::move(others);
        return;
      }
    }
  }

  /// Replaces the learners of a small pool shard that have several times their share. The first joiners of a
  /// growing job would otherwise receive all shards, and take over all primaries if the founder leaves.
  void spread_learners(const ShardConfig& shard, Selection& target) {
    constexpr std::uint64_t overload_factor = 4;
    if (shard.kind == ShardKind::tasks || shard.memory_bytes > max_restarted_copy_bytes) {
      return;
    }
    for (const Candidate*& holder : target) {
      const std::uint64_t weight = LoadRanking::get_weight(shard);
      if (holder->id == shard.owner || shard.has_replica(holder->id) ||
          get_load(shard, holder) <= overload_factor * (get_load_limit(shard) + weight)) {
        continue;
      }
      Selection others = target;
      std::erase(others, holder);
      const Candidate* replacement = find_next_member(shard, others);
      if (replacement != nullptr && stays_well_spread(others, replacement) &&
          get_usage(replacement).get_pressure(shard.memory_bytes) == 0 &&
          overload_factor * (get_load(shard, replacement) + weight) <= get_load(shard, holder) &&
          shares_[get_index(replacement)] == full_pool_share) {
        change_load(std::exchange(holder, replacement), shard, -1);
        change_load(replacement, shard, 1);
      }
    }
  }

  void complete_target(const ShardConfig& shard, Selection& target) {
    while (target.size() < set_size_) {
      const Candidate* candidate = find_preferred(shard, shard.replicas, target);
      if (candidate == nullptr && !target.empty()) {
        // The shards of one node share its backups, which keeps the number of replica sets small.
        candidate = find_preferred(shard, list_task_shard_holders(*target.front()->member), target);
      }
      candidate = candidate != nullptr ? candidate : find_next_member(shard, target);
      candidate = candidate != nullptr ? candidate : find_member_in_shortage(shard, target);
      if (candidate == nullptr) {
        return;
      }
      add_candidate(shard, target, candidate);
    }
    if (shard.kind == ShardKind::tasks && has_key_pool_) {
      std::ranges::transform(target, std::back_inserter(task_shard_targets_[shard.id]), &Candidate::id);
    }
  }

  /// Replaces each silent member of `target`. The replacement may share a domain, since a whole rack can be
  /// silent, unless that puts the set into a single rack.
  void replace_silent_members(const ShardConfig& shard, Selection& target,
                              const std::set<NodeId>& silent_nodes) {
    // The current holders come last, or one silent node could be exchanged for another in every view.
    for (const Candidate*& member : target | std::views::reverse) {
      if (!silent_nodes.contains(member->id)) {
        continue;
      }
      Selection others = target;
      std::erase(others, member);
      const auto is_eligible = [&](const Candidate& candidate) {
        return !silent_nodes.contains(candidate.id) && !contains(others, &candidate) &&
               can_hold(shard, candidate) &&
               (FailureDomains::count_conflicts(candidate, others).front() < others.size() ||
                domains_.is_well_spread(candidate, others));
      };
      if (const Candidate* replacement = find_holder_first(shard, is_eligible)) {
        change_load(std::exchange(member, replacement), shard, -1);
        change_load(replacement, shard, 1);
      }
    }
  }

  void add_established_member(const ShardConfig& shard, Selection& target, NodeId last_established_id,
                              const std::set<NodeId>& silent_nodes) {
    const std::vector<Candidate>& candidates = domains_.get_candidates();
    const auto established_count =
        std::ranges::upper_bound(candidates, last_established_id, {}, &Candidate::id) - candidates.begin();
    if (target.size() < set_size_ && established_count * 8 >= std::ssize(candidates)) {
      const auto is_eligible = [&](const Candidate& candidate) {
        return candidate.id <= last_established_id && !silent_nodes.contains(candidate.id) &&
               can_add(shard, candidate, target);
      };
      if (const Candidate* candidate = find_least_loaded(shard, is_eligible)) {
        add_candidate(shard, target, candidate);
      }
    }
  }

 private:
  /// Each kind of shard is balanced by itself.
  struct Kind {
    Kind(const FailureDomains& domains, const std::vector<std::uint32_t>& shares)
        : ranking(domains, shares) {}

    LoadRanking ranking;  ///< Of the target sets, and of the holders of pool shards that have none yet.
    std::uint64_t total_load = 0;  ///< Once all target sets are complete.
  };

  [[nodiscard]] std::size_t get_index(const Candidate* candidate) const {
    return static_cast<std::size_t>(candidate - domains_.get_candidates().data());
  }
  [[nodiscard]] std::uint64_t get_load(const ShardConfig& shard, const Candidate* candidate) const {
    return kinds_.at(shard.kind).ranking.get_load(candidate);
  }

  [[nodiscard]] std::vector<NodeId> list_task_shard_holders(const Member& owner) const {
    if (const auto entry = task_shard_targets_.find(owner.task_shard); entry != task_shard_targets_.end()) {
      return entry->second;
    }
    const ShardConfig* shard = view_.find_shard(owner.task_shard);
    return shard == nullptr ? std::vector<NodeId>() : shard->replicas;
  }

  /// The limit is wide where a move gains little. The narrow one leaves room for the errors
  /// of the sizes, and keeps a member's bytes within 1.25 times the mean.
  [[nodiscard]] std::uint64_t get_load_limit(const ShardConfig& shard) const {
    const std::uint64_t total_load = kinds_.at(shard.kind).total_load;
    return is_balanced(shard)
               ? (total_load + (total_load / 8)) * full_pool_share / total_share_
               : (2 * total_load * full_pool_share / total_share_) + (3 * LoadRanking::task_shard_weight);
  }
  [[nodiscard]] bool is_overloaded(const ShardConfig& shard, const Candidate* candidate) const {
    return get_load(shard, candidate) > get_load_limit(shard);
  }
  [[nodiscard]] bool has_share(const ShardConfig& shard, const Candidate* candidate) const {
    return get_load(shard, candidate) + kinds_.at(shard.kind).ranking.get_scaled_weight(shard, candidate) <=
           get_load_limit(shard);
  }

  /// Whether a move of `shard` gains enough that no later one undoes it.
  [[nodiscard]] bool is_improvement(const ShardConfig& shard, const Candidate* source,
                                    const Candidate* target) const {
    const std::uint64_t weight = kinds_.at(shard.kind).ranking.get_scaled_weight(shard, target);
    return !is_balanced(shard) ? 2 * get_load(shard, target) <= get_load(shard, source)
                               : get_load(shard, target) + weight + (weight / 2) <= get_load(shard, source);
  }

  void change_holder_loads(const ShardConfig& shard, int difference) {
    const auto change_node_load = [&](NodeId id) {
      if (const Candidate* candidate = domains_.find_candidate(id)) {
        kinds_.at(shard.kind).ranking.change_load(candidate, shard, difference);
      }
    };
    if (shard.kind != ShardKind::tasks) {
      std::ranges::for_each(shard.replicas, change_node_load);
      std::ranges::for_each(shard.learners, change_node_load, &Learner::node);
    }
  }

  [[nodiscard]] const MemoryUsage& get_usage(const Candidate* candidate) const {
    return usages_[get_index(candidate)];
  }
  void mark_moving(const ShardConfig& shard) {
    moving_nodes_.insert(shard.replicas.begin(), shard.replicas.end());
    for (const Learner& learner : shard.learners) {
      moving_nodes_.insert(learner.node);
    }
  }

  void change_load(const Candidate* candidate, const ShardConfig& shard, int difference) {
    if (candidate->id != shard.owner) {
      usages_[get_index(candidate)].used_bytes += static_cast<std::uint64_t>(difference) * shard.memory_bytes;
    }
    kinds_.at(shard.kind).ranking.change_load(candidate, shard, difference);
  }

  void add_candidate(const ShardConfig& shard, Selection& target, const Candidate* candidate) {
    target.push_back(candidate);
    change_load(candidate, shard, 1);
  }

  [[nodiscard]] bool can_add(const ShardConfig& shard, const Candidate& candidate,
                             const Selection& target) const {
    return !contains(target, &candidate) && domains_.is_well_spread(candidate, target) &&
           can_hold(shard, candidate);
  }

  /// Returns the first of `candidates` that form a target set, or a part of one.
  [[nodiscard]] Selection select_members(const ShardConfig& shard, const Selection& candidates) const {
    return select_fitting(candidates, [&](const Candidate& candidate, const Selection& target) {
      return can_add(shard, candidate, target);
    });
  }

  /// Two of `others` may share a domain only because of the member that `replacement` replaces.
  [[nodiscard]] bool stays_well_spread(Selection others, const Candidate* replacement) const {
    others.push_back(replacement);
    return select_fitting(others, [this](const Candidate& candidate, const Selection& target) {
             return !contains(target, &candidate) && domains_.is_well_spread(candidate, target);
           }).size() == others.size();
  }

  [[nodiscard]] Selection select_fitting(const Selection& candidates, const auto& fits) const {
    Selection target;
    // Each search starts over, because a candidate that shares a domain fits once the other domains are
    // covered.
    while (target.size() < set_size_) {
      const auto next = std::ranges::find_if(
          candidates, [&](const Candidate* candidate) { return fits(*candidate, target); });
      if (next == candidates.end()) {
        break;
      }
      target.push_back(*next);
    }
    return target;
  }

  /// R98: as a learner, an evicted replica would delete what may be the last copy.
  [[nodiscard]] bool can_hold(const ShardConfig& shard, const Candidate& candidate) const {
    return !shard.has_evicted_replica(candidate.member->process.nonce) &&
           (candidate.id == shard.owner ||
            get_usage(&candidate).has_capacity(shard.memory_bytes, shard.has_holder(candidate.id)));
  }

  [[nodiscard]] const Candidate* find_preferred(const ShardConfig& shard, const std::vector<NodeId>& nodes,
                                                const Selection& target) const {
    for (const NodeId id : nodes) {
      const Candidate* candidate = domains_.find_candidate(id);
      if (candidate != nullptr && has_share(shard, candidate) &&
          get_usage(candidate).get_pressure(shard.memory_bytes) == 0 && can_add(shard, *candidate, target)) {
        return candidate;
      }
    }
    return nullptr;
  }

  [[nodiscard]] const Candidate* find_least_loaded(const ShardConfig& shard, const auto& is_eligible) const {
    for (const auto& [is_slow, load, tie_breaker, candidate] : kinds_.at(shard.kind).ranking.get_keys()) {
      if (is_eligible(*candidate)) {
        return candidate;
      }
    }
    return nullptr;
  }

  /// Returns the member with the lowest memory pressure after the addition, and of those the least loaded.
  [[nodiscard]] const Candidate* find_next_member(const ShardConfig& shard, const Selection& target) const {
    const Candidate* best = nullptr;
    double best_pressure = std::numeric_limits<double>::infinity();
    const std::set<LoadRanking::Key>& keys = kinds_.at(shard.kind).ranking.get_keys();
    for (auto key = keys.begin(); key != keys.end() && best_pressure > 0; ++key) {
      const Candidate* candidate = std::get<const Candidate*>(*key);
      const double pressure = get_usage(candidate).get_pressure(shard.memory_bytes);
      if (pressure < best_pressure && can_add(shard, *candidate, target)) {
        best = candidate;
        best_pressure = pressure;
      }
    }
    return best;
  }

  [[nodiscard]] const Candidate* find_holder_first(const ShardConfig& shard, const auto& is_eligible) const {
    const Candidate* holder = find_least_loaded(shard, [&](const Candidate& candidate) {
      return shard.has_holder(candidate.id) && is_eligible(candidate);
    });
    return holder != nullptr ? holder : find_least_loaded(shard, is_eligible);
  }

  /// For a shard that no member of a further domain has room for. Returns null if it must do with `target`.
  [[nodiscard]] const Candidate* find_member_in_shortage(const ShardConfig& shard,
                                                         const Selection& target) const {
    if (const Candidate* candidate = find_holder_first(shard, [&](const Candidate& other) {
          return !contains(target, &other) && can_hold(shard, other);
        })) {
      return candidate;
    }
    // Redundancy is given up only to save a node that is much smaller than another replica.
    const auto get_limit = [](const Candidate* candidate) {
      const ProcessInfo& process = candidate->member->process;
      return std::min(process.memory_limit_bytes, process.heap_limit_bytes);
    };
    const Candidate* replica = find_least_loaded(shard, [&](const Candidate& other) {
      return shard.has_replica(other.id) && !contains(target, &other) &&
             std::ranges::none_of(target, [&](const Candidate* chosen) {
               return shard.has_replica(chosen->id) && get_limit(chosen) >= 2 * get_limit(&other);
             });
    });
    if (replica != nullptr || !target.empty()) {
      return replica;
    }
    // All replicas are leaving, so the shard must go somewhere.
    const Candidate& best =
        *std::ranges::min_element(domains_.get_candidates(), {}, [&](const Candidate& other) {
          return std::pair(!shard.has_holder(other.id), get_usage(&other).get_pressure(shard.memory_bytes));
        });
    return shard.has_evicted_replica(best.member->process.nonce) ? nullptr : &best;
  }

  const View& view_;
  const FailureDomains& domains_;
  std::size_t set_size_;
  bool has_key_pool_;
  std::unordered_map<ShardId, std::vector<NodeId>> task_shard_targets_;  ///< Those that are complete.
  std::vector<std::uint32_t> shares_;  ///< The pool share of each candidate.
  std::uint64_t total_share_ = 0;
  std::map<ShardKind, Kind> kinds_;
  std::vector<MemoryUsage> usages_;
  /// The holders of the shards that are moving. Which replica a move drops depends on the bytes of each
  /// holder at its end, so concurrent moves between members under memory pressure could undo each other for
  /// ever.
  std::set<NodeId> moving_nodes_;
};

/// Makes the missing members of `target` learners.
void add_learners(ShardConfig& shard, const Selection& target, Epoch epoch) {
  std::vector<Learner> learners;
  for (const Candidate* candidate : target) {
    if (!shard.has_replica(candidate->id)) {
      const Learner* learner = shard.find_learner(candidate->id);
      learners.push_back(learner != nullptr ? *learner : Learner{.node = candidate->id, .since = epoch});
    }
  }
  std::ranges::sort(learners, {}, &Learner::node);
  shard.learners = std::move(learners);
}

/// R98: lets a shard commit on an incomplete set if it can get no further replica, or if a snapshot cannot
/// wait for that.
void release_evicted_replicas(ShardConfig& shard, bool is_saving_leave_snapshot) {
  if (!shard.replicas.empty() && (shard.learners.empty() || is_saving_leave_snapshot)) {
    shard.release_evicted_replicas();
  }
}

/// Records which backups the learners replace. A later plan that chose again, by the loads of its own time,
/// could drop the learner or the new replica, and the plan after it would repeat the move.
void list_surplus_backups_first(ShardConfig& shard, const Selection& target, const FailureDomains& domains) {
  if (!shard.learners.empty()) {
    std::stable_partition(shard.replicas.begin() + 1, shard.replicas.end(),
                          [&](NodeId id) { return !contains(target, domains.find_candidate(id)); });
  }
}

/// Drops the leavers once as many replicas stay as `target` has members, and the other surplus replicas once
/// no learner remains.
void drop_surplus_replicas(ShardConfig& shard, const Selection& target, const FailureDomains& domains,
                           const std::set<NodeId>& retained_leavers) {
  const auto is_staying = [&](NodeId id) { return domains.find_candidate(id) != nullptr; };
  const bool needs_leavers = std::ranges::count_if(shard.replicas, is_staying) < std::ssize(target);
  // An owner that finishes its tasks before it leaves is a replica in addition to the target set.
  std::erase_if(shard.replicas, [&](NodeId id) {
    return id != shard.owner && !retained_leavers.contains(id) &&
           !contains(target, domains.find_candidate(id)) &&
           (shard.learners.empty() || (!needs_leavers && !is_staying(id)));
  });
}

/// Drops the surplus replicas, and picks the primary.
void hand_over_shard(ShardConfig& shard, const Selection& target, const FailureDomains& domains,
                     const std::set<NodeId>& retained_leavers, Epoch epoch) {
  // R125: a leaver that inherited the role would delay the shard's retirement by its own retention period.
  // R59: a new primary restarts the running copies.
  const bool keeps_primary =
      retained_leavers.contains(shard.get_primary()) ||
      (shard.kind != ShardKind::tasks && domains.find_candidate(shard.get_primary()) != nullptr &&
       std::ranges::any_of(shard.learners,
                           [epoch](const Learner& learner) { return learner.since < epoch; }));
  drop_surplus_replicas(shard, target, domains, retained_leavers);
  if (keeps_primary) {
    return;
  }
  auto primary = std::ranges::find(shard.replicas, shard.owner);
  if (primary == shard.replicas.end()) {
    primary = std::ranges::find_if(shard.replicas,
                                   [&](NodeId id) { return domains.find_candidate(id) != nullptr; });
  }
  if (primary != shard.replicas.end()) {
    std::rotate(shard.replicas.begin(), primary, primary + 1);
  }
}

/// R282: whether `shard` replaces a silent replica for which tasks wait. A large one would take longer for
/// its copy than for the eviction, and one with evicted replicas commits nothing until those are replaced
/// (R98).
bool replaces_awaited_replicas(const ShardConfig& shard) {
  constexpr std::uint64_t max_memory_bytes = std::uint64_t{32} << 20U;
  return shard.kind == ShardKind::objects && shard.memory_bytes <= max_memory_bytes &&
         shard.evicted_replicas.empty();
}

/// R282: the silent primary becomes a backup, and stays one until a learner with the whole log replaces it.
void demote_awaited_primary(ShardConfig& shard, const std::set<NodeId>& awaited_nodes) {
  const auto primary =
      std::ranges::find_if(shard.replicas, [&](NodeId id) { return !awaited_nodes.contains(id); });
  if (primary != shard.replicas.end() && !shard.learners.empty()) {
    std::rotate(shard.replicas.begin(), primary, primary + 1);
  }
}

/// The notices of one reclaim span several views, and each has moved primaries to the members that remained.
void spread_primaries(View& view) {
  const std::size_t max_count = (view.shards.size() + view.members.size() - 1) / view.members.size();
  std::unordered_map<NodeId, std::size_t> counts;
  for (ShardConfig& shard : view.shards) {
    const bool is_pinned = shard.kind == ShardKind::tasks && shard.owner != NodeId::none;
    if (!shard.replicas.empty() && !is_pinned && counts[shard.get_primary()] >= max_count) {
      const auto primary =
          std::ranges::min_element(shard.replicas, {}, [&](NodeId id) { return counts[id]; });
      std::rotate(shard.replicas.begin(), primary, primary + 1);
    }
    ++counts[shard.get_primary()];
  }
}

/// R57: whether the new `shard` could lose all replicas by fewer failures of members than the run tolerates.
bool must_start_pending(const ShardConfig& shard, const View& view, std::uint32_t replica_count,
                        NodeId last_established_id) {
  // While most members leave, the few that seem to stay may all be silent.
  if (shard.replicas.size() < std::min<std::size_t>(replica_count, view.members.size())) {
    return true;
  }
  // A joiner may have exited before its admission. A voter has answered since.
  return std::ranges::any_of(shard.replicas,
                             [&](NodeId id) { return id > last_established_id && !view.is_voter(id); });
}

}  // namespace

void place_replicas(View& view, std::uint32_t replica_count, ShardId first_new_shard,
                    const ViewRequests& requests) {
  // R21: the copies to the staying members begin at once, but the leavers write the snapshot.
  const bool begins_leave_snapshot = view.leave_snapshot == 0 && view.needs_leave_snapshot();
  const bool keeps_replicas =
      begins_leave_snapshot || (view.is_saving_leave_snapshot() && view.needs_leave_snapshot());
  if (begins_leave_snapshot) {
    spread_primaries(view);
  }
  const FailureDomains domains(view.members);
  if (domains.get_candidates().empty()) {
    for (ShardConfig& shard : view.shards) {
      shard.learners.clear();  // No leaver hands over to another.
      release_evicted_replicas(shard, false);
    }
    return;
  }
  TargetSelector selector(view, domains, replica_count);
  std::vector<Selection> targets;
  targets.reserve(view.shards.size());
  for (const ShardConfig& shard : view.shards) {
    const bool is_unavailable = shard.replicas.empty() && shard.id < first_new_shard;
    targets.push_back(is_unavailable ? Selection() : selector.retain_holders(shard));
  }
  const auto avoid_silent_nodes = [&](const ShardConfig& shard, Selection& target) {
    const std::set<NodeId>& silent_nodes = requests.silent_nodes;
    if (shard.kind == ShardKind::tasks && !silent_nodes.contains(shard.owner) &&
        !silent_nodes.contains(shard.get_primary())) {
      selector.replace_silent_members(shard, target, silent_nodes);
    } else if (replaces_awaited_replicas(shard)) {
      selector.replace_silent_members(shard, target, requests.awaited_nodes);
    }
  };
  for (std::size_t index = 0; index < view.shards.size(); ++index) {
    ShardConfig& shard = view.shards[index];
    Selection& target = targets[index];
    if (shard.id >= first_new_shard && shard.parent == ShardId::none) {
      selector.add_established_member(shard, target, requests.last_established_id, requests.silent_nodes);
      selector.complete_target(shard, target);
      avoid_silent_nodes(shard, target);
      for (const Candidate* candidate : target) {
        shard.replicas.push_back(candidate->id);
      }
      shard.is_pending = must_start_pending(shard, view, replica_count, requests.last_established_id);
    } else if (!shard.replicas.empty()) {
      selector.shed_load(shard, target);
      selector.spread_learners(shard, target);
      selector.complete_target(shard, target);
      avoid_silent_nodes(shard, target);
      add_learners(shard, target, view.epoch);
      release_evicted_replicas(shard, keeps_replicas);
      if (!keeps_replicas) {
        hand_over_shard(shard, target, domains, requests.retained_leavers, view.epoch);
        if (replaces_awaited_replicas(shard)) {
          demote_awaited_primary(shard, requests.awaited_nodes);
        }
      }
    }
  }
  // A shard whose copies wait has kept its surplus replicas, and gets its learners from a later plan.
  order_copies(view, replica_count, !keeps_replicas, !requests.leaves.empty());
  for (std::size_t index = 0; index < view.shards.size(); ++index) {
    list_surplus_backups_first(view.shards[index], targets[index], domains);
  }
}

}  // namespace lifeline::detail
