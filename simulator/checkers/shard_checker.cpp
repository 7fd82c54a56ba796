#include "checkers/shard_checker.hpp"

#include "core/check.hpp"

namespace lifeline::detail::simulator {

const ShardState* ShardChecker::ReplicaHistory::find_state(LogIndex index) const {
  const auto state = std::ranges::lower_bound(states, index, {}, &ShardState::index);
  return state != states.end() && state->index == index ? &*state : nullptr;
}

void ShardChecker::on_step(const Process& process) {
  replicas_.resize(cluster_->get_processes().size());
  ProcessReplicas& histories = replicas_[process.get_index()];
  const ReplicaStore& store = process.get_node().get_replicas();
  const ViewPointer view = process.get_node().get_view();
  std::vector<ShardId> changed_shards;
  bool has_committed = false;
  for (const auto& [shard, replica] : store) {
    ReplicaHistory& history = histories[shard];
    if (!committed_states_.contains(shard)) {
      continue;  // The node has not learned of the deletion yet.
    }
    if (history.replica != replica.get() || history.epoch != view->epoch ||
        history.states.back().index != replica->get_last_index()) {
      record_state(process, shard, *replica, history);
      history.epoch = view->epoch;
      changed_shards.push_back(shard);
    }
    if (LogIndex& commit_index = commit_indices_.at(shard); replica->get_commit_index() > commit_index) {
      commit_index = replica->get_commit_index();
      if (commit_index > committed_states_.at(shard).index) {
        advance_committed_state(view->get_shard(shard), history, commit_index);
      }
      changed_shards.push_back(shard);
      has_committed = true;
    }
  }
  if (histories.size() > store.size()) {
    std::erase_if(histories, [&](const auto& entry) {
      changed_shards.push_back(entry.first);
      return !store.contains(entry.first);
    });
  }
  for (const ShardId shard : changed_shards) {
    if (const ShardConfig* config = cluster_->get_latest_view().find_shard(shard)) {
      check_durability(*config);
    }
  }
  if (has_committed) {
    check_committed_states("conservation");
  }
}

void ShardChecker::on_view(const View& view) {
  if (view.epoch == 1) {
    committed_states_ = read_snapshot_states(cluster_->get_directory().read_latest_snapshot(),
                                             cluster_->get_settings().workload);
    for (const auto& [shard, state] : committed_states_) {
      commit_indices_[shard] = state.index;
    }
  }
  for (const ShardConfig& config : view.shards) {
    commit_indices_.try_emplace(config.id);
    const auto [state, is_new] = committed_states_.try_emplace(config.id);
    if (is_new && config.parent != ShardId::none) {
      // No step may end with the child at index 0, and the parent may drop these keys before the child
      // commits.
      const ShardState& parent = committed_states_.at(config.parent);
      state->second = {.result_phase_index = parent.result_phase_index, .keys = parent.keys};
    }
  }
  if (view.epoch > 1) {
    // The deciding node may have committed entries earlier in this step, and may now delete that replica.
    for (const Process* process : cluster_->get_live_processes()) {
      on_step(*process);
    }
  }
  for (const ShardConfig& config : view.shards) {
    check_durability(config);
  }
  remove_deleted_shards(view);
  check_property(!view.is_round_finished || has_finished_round(committed_states_), "early done",
                 "view {} finishes a round before a finish has committed", to_number(view.epoch));
  if (view.epoch > 1 && (view.phase.index != phase_index_ || view.outcome.state == RunState::finished)) {
    const Workload& workload = cluster_->get_settings().workload;
    const TaskSum completed = check_committed_states("conservation");
    const std::uint64_t task_count =
        workload.phase_task_counts.at(phase_index_) + workload.get_keyed_tasks().get_size();
    check_property(completed.count == task_count || is_round_finished_ || view.is_round_finished,
                   "early done", "view {} ends phase {} with {} of {} tasks completed", to_number(view.epoch),
                   phase_index_, completed.count, task_count);
  }
  phase_index_ = view.phase.index;
  is_round_finished_ = view.is_round_finished;
  starting_shard_ = view.starting_shard;
}

TaskSum ShardChecker::check_committed_states(std::string_view property) const {
  return check_conservation(committed_states_, cluster_->get_settings().workload, phase_index_,
                            starting_shard_, property);
}

void ShardChecker::remove_deleted_shards(const View& view) {
  const auto is_deleted = [&](const auto& entry) { return view.is_shard_deleted(entry.first); };
  std::erase_if(commit_indices_, is_deleted);
  if (std::erase_if(committed_states_, is_deleted) > 0) {
    check_committed_states("deletion");
  }
}

void ShardChecker::record_state(const Process& process, ShardId shard, const Replica& replica,
                                ReplicaHistory& history) {
  ShardState current = read_shard_state(replica, cluster_->get_settings().workload, [this](ShardId id) {
    const ShardConfig* target = cluster_->get_latest_view().find_shard(id);
    return target == nullptr || target->kind == ShardKind::tasks;
  });
  // One step can delete a replica and complete a new copy at its address. The old one's last states may never
  // have been committed.
  const Learner* learner = process.get_node().get_view()->find_shard(shard)->find_learner(process.get_id());
  const Epoch learner_since = learner == nullptr ? history.learner_since : learner->since;
  if (history.replica != &replica || history.learner_since != learner_since ||
      (history.states.back().index >= current.index && history.states.back() != current)) {
    history = {.replica = &replica, .learner_since = learner_since};
  }
  if (history.states.empty() || history.states.back().index < current.index) {
    history.states.push_back(std::move(current));
  }
  while (history.states.size() > 1 && history.states.front().index < committed_states_.at(shard).index) {
    history.states.pop_front();
  }
  const ShardState& state = history.states.back();
  if (state.index == 0 && committed_states_.at(shard).split.range.first < state.split.range.first) {
    committed_states_.at(shard) = state;  // The child of a split does not start empty.
  }

  const ShardConfig* config = cluster_->get_latest_view().find_shard(shard);
  if (config == nullptr || !config->has_replica(process.get_id())) {
    return;
  }
  for (const NodeId node : config->replicas) {
    const ReplicaHistory* other_history = find_history(node, shard);
    const ShardState* other = other_history == nullptr ? nullptr : other_history->find_state(state.index);
    check_property(other == nullptr || *other == state, "log agreement",
                   "n{} and n{} have different states of shard {} at index {}", to_number(node),
                   to_number(process.get_id()), to_number(shard), to_number(state.index));
  }
}

void ShardChecker::advance_committed_state(const ShardConfig& config, const ReplicaHistory& history,
                                           LogIndex commit_index) {
  // A step can pass the commit index. The earliest later state that a holder has recorded is on every backup
  // too, so no view can undo it.
  const ShardState* state = &history.states.back();
  const auto select_earlier_state = [&](const ReplicaHistory& holder) {
    const auto found = std::ranges::lower_bound(holder.states, commit_index, {}, &ShardState::index);
    state = found != holder.states.end() && found->index < state->index ? &*found : state;
  };
  select_earlier_state(history);
  for (const NodeId node : list_holders(config)) {
    // A learner that has not seen this term may hold entries of the previous primary that no replica has.
    // So may one that has not seen its own addition, if its process is an evicted replica that has rejoined.
    const Learner* learner = config.find_learner(node);
    if (const ReplicaHistory* other = find_history(node, config.id);
        other != nullptr &&
        (learner == nullptr || (make_term(other->epoch) >= config.term && other->epoch >= learner->since))) {
      select_earlier_state(*other);
    }
  }
  committed_states_.at(config.id) = *state;
}

void ShardChecker::check_durability(const ShardConfig& config) {
  const LogIndex commit_index = commit_indices_.at(config.id);
  ShardState& committed = committed_states_.at(config.id);
  for (const NodeId node : config.replicas) {
    const ReplicaHistory* history = find_history(node, config.id);
    const LogIndex last_index = history == nullptr ? 0 : history->states.back().index;
    check_property(last_index >= commit_index, "durability",
                   "in-sync replica n{} of shard {} has index {}, but index {} is committed", to_number(node),
                   to_number(config.id), to_number(last_index), to_number(commit_index));
    if (history != nullptr && last_index < committed.index) {
      // A primary without backups holds commits back for a learner, which is then promoted without the rest.
      committed = history->states.back();
    }
    const ShardState* state = history == nullptr ? nullptr : history->find_state(committed.index);
    check_property(state == nullptr || *state == committed, "durability",
                   "in-sync replica n{} of shard {} differs from the committed state at index {}",
                   to_number(node), to_number(config.id), to_number(committed.index));
  }
}

const ShardChecker::ReplicaHistory* ShardChecker::find_history(NodeId node, ShardId shard) const {
  const std::uint32_t index = cluster_->get_process(node).get_index();
  if (index >= replicas_.size()) {
    return nullptr;
  }
  const auto entry = replicas_[index].find(shard);
  return entry == replicas_[index].end() ? nullptr : &entry->second;
}

}  // namespace lifeline::detail::simulator
