#include "membership/view.hpp"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "membership/view_dependence.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// Gives the vacated slots to joiners first, and then to the last members, so that few lifelines change.
void update_slots(View& view, const std::vector<Member>& changed_members, NodeId previous_last_node_id) {
  std::vector<NodeId>& slots = view.slots;
  for (const Member& member : changed_members) {
    if (member.id > previous_last_node_id && member.is_working()) {
      slots.push_back(member.id);
    }
  }
  const auto is_vacant = [&](NodeId id) {
    const Member* member = view.find_member(id);
    return member == nullptr || !member->is_working();
  };
  for (std::size_t index = 0; index < slots.size();) {
    if (is_vacant(slots[index])) {
      slots[index] = slots.back();
      slots.pop_back();
    } else {
      ++index;
    }
  }
}

void update_shards(View& view, const ViewDelta& delta) {
  const std::size_t deleted_count = std::erase_if(view.shards, [&](const ShardConfig& shard) {
    return std::ranges::binary_search(delta.deleted_shards, shard.id);
  });
  check_invariant(deleted_count == delta.deleted_shards.size(), "a delta deletes only existing shards");
  view.deleted_totals.merge(delta.deleted_totals.value_or(ShardTotals{}));
  for (const ShardConfig& shard : delta.changed_shards) {
    (shard.id == view.next_shard_id ? view.add_shard(shard.kind) : view.get_shard(shard.id)) = shard;
  }
}

/// Whether the run would lose its quorum or a shard if its leavers exited now.
bool depends_on_leavers(const View& view) {
  return !can_continue_with(view, [&](NodeId id) { return !view.find_member(id)->is_leaving; });
}

StopStage compute_stop_stage(const View& next, const View& view) {
  const RecoveryState& recovery = next.recovery;
  if (!recovery.suspension && !next.is_vacating) {
    return StopStage::none;
  }
  if (view.stop_stage == StopStage::saved) {
    return StopStage::saved;
  }
  if (view.stop_stage != StopStage::saving && recovery.started_snapshot <= view.recovery.started_snapshot) {
    return StopStage::requested;
  }
  if (recovery.has_running_snapshot()) {
    return StopStage::saving;
  }
  return recovery.is_snapshot_failing() ? StopStage::requested : StopStage::saved;
}

void update_snapshots(View& next, const View& view) {
  const RecoveryState& recovery = next.recovery;
  if (recovery.started_snapshot > view.recovery.started_snapshot) {
    next.snapshot_origin = {.epoch = next.epoch,
                            .shard_count = static_cast<std::uint32_t>(next.shards.size()),
                            .next_shard_id = next.next_shard_id,
                            .deleted_totals = next.deleted_totals,
                            .starting_shard = next.starting_shard,
                            .phase = next.phase,
                            .member_memory = next.sum_memory_limits(true),
                            .has_finishing_leaver = next.has_finishing_leaver()};
  }
  next.stop_stage = compute_stop_stage(next, view);
  check_invariant(next.stop_stage != StopStage::saved || recovery.saved_snapshot > 0,
                  "a run with a final snapshot has saved a snapshot");
  if (!next.needs_leave_snapshot()) {
    next.leave_snapshot = 0;
  } else if (view.leave_snapshot == 0) {
    next.leave_snapshot = recovery.settled_snapshot + 1;
  }
}

void update_stragglers(View& view, const ViewDelta& delta) {
  constexpr std::size_t max_straggler_count = 32;
  std::vector<Straggler>& stragglers = view.stragglers;
  std::erase_if(stragglers, [&](const Straggler& straggler) {
    return std::ranges::any_of(delta.changed_members, [&](const Member& member) {
      return member.process.nonce == straggler.process.nonce && member.id != straggler.id;
    });
  });
  stragglers.insert(stragglers.end(), delta.new_stragglers.begin(), delta.new_stragglers.end());
  // One that is still a member stays, since the coordinator would add it again.
  for (auto entry = stragglers.begin();
       entry != stragglers.end() && stragglers.size() > max_straggler_count;) {
    entry = view.find_member(entry->id) == nullptr ? stragglers.erase(entry) : std::next(entry);
  }
}

}  // namespace

bool ShardConfig::has_replica(NodeId node) const {
  return std::ranges::find(replicas, node) != replicas.end();
}

bool ShardConfig::has_evicted_replica(ProcessNonce process) const {
  return std::ranges::find(evicted_replicas, process) != evicted_replicas.end();
}

const Learner* ShardConfig::find_learner(NodeId node) const {
  const auto learner = std::ranges::find(learners, node, &Learner::node);
  return learner == learners.end() ? nullptr : &*learner;
}

const Member* View::find_member(NodeId id) const {
  const auto member = std::ranges::lower_bound(members, id, {}, &Member::id);
  return member != members.end() && member->id == id ? &*member : nullptr;
}

const Member* View::find_process(ProcessNonce nonce) const {
  const auto member =
      std::ranges::find_if(members, [nonce](const Member& other) { return other.process.nonce == nonce; });
  return member == members.end() ? nullptr : &*member;
}

const ShardConfig* View::find_shard(ShardId id) const {
  const auto shard = std::ranges::lower_bound(shards, id, {}, &ShardConfig::id);
  return shard != shards.end() && shard->id == id ? &*shard : nullptr;
}

const ShardConfig& View::get_shard(ShardId id) const {
  const ShardConfig* shard = find_shard(id);
  check_invariant(shard != nullptr, "the view has the requested shard");
  return *shard;
}

ShardConfig& View::get_shard(ShardId id) {
  return shards[static_cast<std::size_t>(&std::as_const(*this).get_shard(id) - shards.data())];
}

ShardConfig& View::add_shard(ShardKind kind) {
  check_invariant(next_shard_id != ShardId::none, "an unused shard id exists");
  shards.push_back({.id = next_shard_id, .kind = kind});
  next_shard_id = ShardId{to_number(next_shard_id) + 1};
  return shards.back();
}

std::size_t View::count_task_shards() const {
  return static_cast<std::size_t>(std::ranges::count(shards, ShardKind::tasks, &ShardConfig::kind));
}

bool View::is_straggler(NodeId id) const {
  return std::ranges::count(stragglers, id, &Straggler::id) > 0;
}

bool View::is_voter(NodeId id) const {
  return std::ranges::find(voters, id) != voters.end();
}

bool View::has_seed_member() const {
  return !std::ranges::all_of(members,
                              [](const Member& member) { return member.process.has_shared_directory; });
}

const Member* View::find_directory_holder() const {
  const auto member = std::ranges::min_element(members, {}, [](const Member& other) {
    return std::pair(!other.process.has_shared_directory, other.is_leaving);
  });
  return member != members.end() && member->process.has_shared_directory ? &*member : nullptr;
}

MemoryLimits View::sum_memory_limits(bool includes_leavers) const {
  MemoryLimits limits{.total_bytes = 0, .max_bytes = 0};
  for (const Member& member : members) {
    if (includes_leavers || !member.is_leaving) {
      limits.total_bytes += member.process.memory_limit_bytes;
      limits.max_bytes = std::max(limits.max_bytes, member.process.memory_limit_bytes);
    }
  }
  return limits;
}

std::set<ProcessNonce> View::list_evicted_replicas() const {
  std::set<ProcessNonce> holders;
  for (const ShardConfig& shard : shards) {
    if (shard.is_reviving) {
      holders.insert(shard.evicted_replicas.begin(), shard.evicted_replicas.end());
    }
  }
  return holders;
}

std::size_t View::count_unloaded_shards() const {
  return static_cast<std::size_t>(std::ranges::count(shards, true, &ShardConfig::is_unloaded));
}

const char* View::find_snapshot_blocker() const {
  if (find_directory_holder() == nullptr) {
    return "no member has the job directory";
  }
  if (std::ranges::any_of(shards, [](const ShardConfig& shard) { return shard.replicas.empty(); })) {
    return has_unloaded_shard() ? "the previous one is not loaded yet" : "a shard has no reachable replica";
  }
  return nullptr;
}

bool View::are_all_leaving() const {
  return std::ranges::all_of(members, &Member::is_leaving);
}

bool View::has_finishing_leaver() const {
  return std::ranges::any_of(members,
                             [](const Member& member) { return member.is_leaving && !member.has_stopped(); });
}

bool View::needs_leave_snapshot() const {
  const Member* holder = find_directory_holder();
  return holder != nullptr &&
         (holder->is_leaving ||
          std::ranges::count(members, false, &Member::is_leaving) * 4 <= std::ssize(members)) &&
         find_snapshot_blocker() == nullptr;
}

View apply_delta(const View& view, const ViewDelta& delta) {
  check_invariant(delta.epoch == view.epoch + 1, "a delta applies to the view that precedes it");
  View next = view;
  next.epoch = delta.epoch;
  const std::unordered_set<NodeId> removed(delta.removed_members.begin(), delta.removed_members.end());
  std::erase_if(next.members, [&](const Member& member) { return removed.contains(member.id); });
  for (const Member& member : delta.changed_members) {
    const auto position = std::ranges::lower_bound(next.members, member.id, {}, &Member::id);
    if (position == next.members.end()) {
      next.members.push_back(member);
      next.last_node_id = member.id;
    } else {
      *position = member;
    }
  }
  update_slots(next, delta.changed_members, view.last_node_id);
  update_shards(next, delta);
  update_stragglers(next, delta);
  next.crash_count += std::ranges::count_if(view.members, [&](const Member& member) {
    return !member.is_leaving && removed.contains(member.id) && !next.is_straggler(member.id);
  });
  next.voters = delta.voters;
  next.table_generations = delta.table_generations.value_or(view.table_generations);
  next.phase = delta.phase.value_or(view.phase);
  if (delta.phase) {
    next.starting_shard = next.slots.empty() ? root_shard : next.find_member(next.slots.front())->task_shard;
  }
  next.is_phase_complete = !delta.phase && (view.is_phase_complete || delta.completes_phase);
  next.is_round_finished = !delta.phase && (view.is_round_finished || delta.finishes_round);
  next.outcome = delta.outcome.value_or(view.outcome);
  check_invariant(
      next.phase.input.inline_bytes.size() <= max_inline_value_size &&
          (next.outcome.state != RunState::finished || next.outcome.text.size() <= max_inline_value_size),
      "a view holds no round or result above max_inline_value_size");
  next.recovery = delta.recovery.value_or(view.recovery);
  next.is_vacating = next.are_all_leaving() || (view.is_vacating && depends_on_leavers(next));
  if (!next.is_vacating) {
    next.recovery.withdraw_leaver_suspension();
  }
  update_snapshots(next, view);
  return next;
}

}  // namespace lifeline::detail
