#include "checkers/membership_checker.hpp"

#include "checkers/directory_wait.hpp"
#include "checkers/shard_state.hpp"
#include "core/check.hpp"
#include "core/trace.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail::simulator {

void MembershipChecker::on_view(const View& view) {
  check_property(view.epoch == previous_view_.epoch + 1 && !previous_view_.has_ended(), "view structure",
                 "view {} follows view {}, which is {}", to_number(view.epoch),
                 to_number(previous_view_.epoch), get_name(previous_view_.outcome.state));
  check_property(!view.voters.empty(), "view structure", "view {} has no voters", to_number(view.epoch));
  for (const NodeId voter : view.voters) {
    check_property(view.find_member(voter) != nullptr, "view structure", "voter n{} is no member of view {}",
                   to_number(voter), to_number(view.epoch));
  }
  for (const ShardConfig& shard : view.shards) {
    if (shard.version == view.epoch || view.members.size() != previous_view_.members.size()) {
      check_shard(view, shard);
      check_redundancy(view, shard);
    }
  }
  check_evictions(view);
  check_outcome(view);
  check_large_value(view, view.outcome.result_id);
  if (view.epoch > 1 && view.phase.index != previous_view_.phase.index) {
    check_large_value(view, view.phase.input.id);
  }
  const JobDirectory& directory = cluster_->get_directory();
  check_property(view.recovery.saved_snapshot <= directory.get_latest_snapshot_id(), "snapshot",
                 "view {} records snapshot {} as saved, but it has no manifest", to_number(view.epoch),
                 to_number(view.recovery.saved_snapshot));
  previous_view_ = view;
}

void MembershipChecker::check_shard(const View& view, const ShardConfig& shard) {
  const std::vector<NodeId> holders = list_holders(shard);
  for (const NodeId holder : holders) {
    check_property(view.find_member(holder) != nullptr && std::ranges::count(holders, holder) == 1,
                   "view structure", "n{} is no member of view {}, or holds shard {} twice",
                   to_number(holder), to_number(view.epoch), to_number(shard.id));
  }
}

void MembershipChecker::check_redundancy(const View& view, const ShardConfig& shard) const {
  const ShardConfig* previous = previous_view_.find_shard(shard.id);
  if (previous == nullptr || shard.replicas.size() >= cluster_->get_settings().job.replica_count) {
    return;
  }
  const auto staying_count = std::ranges::count_if(previous->replicas, [&](NodeId id) {
    const Member* member = view.find_member(id);
    return member != nullptr && !member->is_leaving &&
           member->process.memory_limit_bytes == unlimited_memory_bytes;
  });
  check_property(std::ssize(shard.replicas) >= staying_count, "redundancy",
                 "view {} reduces shard {} to {} replicas, although {} of the previous ones stay",
                 to_number(view.epoch), to_number(shard.id), shard.replicas.size(), staying_count);
}

void MembershipChecker::check_evictions(const View& view) {
  // If the voters are on the isolated side of a partition, they correctly evict the other side. That holds
  // until the repair time is over, even if the voters change meanwhile.
  const FaultBudget& budget = faults_->get_budget();
  if (view.epoch > 1 && is_quorum_impaired(previous_view_)) {
    quorum_repair_time_ =
        std::max(budget.get_last_fault_end_time() + budget.get_repair_time(), cluster_->get_time());
  }
  for (const Member& member : previous_view_.members) {
    const Process& process = cluster_->get_process(member.id);
    if (view.find_member(member.id) == nullptr && process.is_alive() && !process.is_leaving() &&
        !process.get_history().is_straggler) {
      check_property(budget.is_impaired(process) || cluster_->get_time() <= quorum_repair_time_,
                     "false eviction", "view {} evicts n{}, which had no fault", to_number(view.epoch),
                     to_number(member.id));
    }
  }
}

// R23
void MembershipChecker::check_large_value(const View& view, const std::optional<ValueId>& id) const {
  for (const NodeId node : id ? view.get_shard(root_shard).replicas : std::vector<NodeId>()) {
    const Process& process = cluster_->get_process(node);
    if (!process.is_alive()) {
      continue;
    }
    const ReplicaStore& replicas = process.get_node().get_replicas();
    const auto root = replicas.find(root_shard);
    check_property(
        root != replicas.end() &&
            static_cast<const TaskMachine&>(root->second->get_machine()).get_values().get_stored_size(*id) ==
                id->size,
        "committed value", "view {} names a value that the root shard's replica on n{} lacks",
        to_number(view.epoch), to_number(node));
  }
}

// After a finish, the timing decides which tasks commit. The result has exactly those, which the statistics
// count independently of it.
void MembershipChecker::check_result(const View& view) const {
  const Workload& workload = cluster_->get_settings().workload;
  std::string expected = workload.get_expected_result();
  std::uint64_t task_count = workload.count_tasks();
  if (view.is_round_finished) {
    check_property(shards_ != nullptr, "exact result", "a finished round needs the ShardChecker");
    const TaskSum completed = shards_->sum_completed_tasks();
    expected = workload.get_expected_result(completed);
    task_count -= workload.phase_task_counts.back() + workload.get_keyed_tasks().get_size() - completed.count;
  }
  const ValueHandle result{.inline_bytes = view.outcome.text, .id = view.outcome.result_id};
  check_property(result == ValueStore().add_value(SharedBytes(expected)).get_handle(), "exact result",
                 "the result is {}, expected {:.100}",
                 result.id ? "a large value" : view.outcome.text.get_view(), expected);
  check_property(view.outcome.statistics.task_count == task_count, "exact result",
                 "the statistics count {} tasks, and the result {}", view.outcome.statistics.task_count,
                 task_count);
}

void MembershipChecker::check_outcome(const View& view) const {
  const bool is_budget_exceeded = faults_->get_budget().is_exceeded();
  const BytesView text = view.outcome.text.get_view();
  bool is_justified = false;
  switch (view.outcome.state) {
    case RunState::running:
      return;
    case RunState::finished:
      return check_result(view);
    case RunState::lost:
      is_justified = awaits_directory(*cluster_, view) ||
                     std::ranges::any_of(view.shards, [&](const ShardConfig& shard) {
                       return shard.is_unloaded ? shard.id == cluster_->get_directory().get_damaged_shard()
                                                : is_budget_exceeded && shard.replicas.empty();
                     });
      break;
    case RunState::suspended:
      is_justified = is_budget_exceeded || faults_->has_requested_suspension();
      break;
    default:
      is_justified = cluster_->get_settings().may_fail;
      break;
  }
  check_property(is_justified, "unjustified outcome", "the run ends as {}: {}", get_name(view.outcome.state),
                 text);
}

void MembershipChecker::on_branch(const Process& process, std::string_view branch) {
  // A straggler that a delayed join request admits repeats, in the same step, the verdict that began its
  // backoff.
  const std::pair step(process.get_index(), cluster_->get_time());
  if (branch == "straggler_admitted_in_backoff" && checked_stragglers_.contains(process.get_index())) {
    readmission_step_ = step;
  }
  // A verdict at an eviction is checked then, since it is announced only after the next join.
  if (branch == "eviction_makes_straggler") {
    unannounced_stragglers_.insert(process.get_index());
  } else if (branch != "straggler_detected" || unannounced_stragglers_.erase(process.get_index()) > 0 ||
             readmission_step_ == step) {
    return;
  }
  checked_stragglers_.insert(process.get_index());
  // Of two nodes, the one that is no voter leaves if their link is slow, whichever end has the fault.
  const View& view = cluster_->get_latest_view();
  const Time limit_end_time =
      cluster_->get_network().get_limit_end_time(cluster_->get_process(view.voters.front()).get_endpoint());
  const bool has_slow_partner =
      view.members.size() == 2 && !view.is_voter(process.get_id()) && limit_end_time != Time{} &&
      cluster_->get_time() <= limit_end_time + faults_->get_budget().get_repair_time();
  check_property(faults_->get_budget().is_impaired(process) || has_slow_partner ||
                     cluster_->get_settings().expected_straggler_index == process.get_index(),
                 "false straggler", "p{} finds itself slow, but had no fault", process.get_index());
}

void MembershipChecker::on_end(const Process& process) {
  const std::optional<NodeExit>& exit = process.get_history().exit;
  if (!exit) {
    return;
  }
  const FaultBudget& budget = faults_->get_budget();
  const View& latest_view = cluster_->get_latest_view();
  const bool has_had_fault = budget.get_last_fault_end_time() != Time::min();
  bool is_justified = false;
  switch (exit->reason) {
    case ExitReason::run_ended:
      is_justified = process.get_node().get_view()->has_ended();
      // R24
      check_property(has_had_fault || budget.is_exceeded() || cluster_->get_settings().is_result_disk_full ||
                         !process.get_spec().has_shared_directory || process.get_id() == NodeId::none ||
                         !is_final_state(latest_view.outcome.state) || cluster_->is_result_stored(),
                     "result handover", "p{} exits before the result is stored", process.get_index());
      break;
    case ExitReason::left:
      is_justified = process.is_leaving();
      break;
    case ExitReason::leave_timeout:  // LivenessChecker has an earlier deadline for a leaver that no fault
                                     // delays.
    case ExitReason::join_timeout:
      is_justified = has_had_fault || budget.is_exceeded();
      break;
    case ExitReason::quorum_lost:
      // A process that missed its own eviction or the end of the run finds that its voters have exited.
      is_justified =
          (budget.is_exceeded() && (is_quorum_impaired(latest_view) || budget.is_impaired(process) ||
                                    is_quorum_impaired(*process.get_node().get_view()))) ||
          (has_had_fault &&
           (latest_view.has_ended() || latest_view.find_member(process.get_id()) == nullptr));
      break;
    case ExitReason::join_refused:
      break;
  }
  check_property(is_justified, "unjustified exit", "p{} exits with {}", process.get_index(),
                 describe_exit(*exit));
}

bool MembershipChecker::is_quorum_impaired(const View& view) const {
  const auto impaired_count = std::ranges::count_if(view.voters, [this](NodeId voter) {
    const Process& process = cluster_->get_process(voter);
    return !process.is_alive() || faults_->get_budget().is_impaired(process);
  });
  return impaired_count * 2 >= std::ssize(view.voters);
}

}  // namespace lifeline::detail::simulator
