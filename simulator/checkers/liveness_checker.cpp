#include "checkers/liveness_checker.hpp"

#include "checkers/directory_wait.hpp"
#include "core/check.hpp"
#include "object_store/routing_table.hpp"
#include "topology/shard_loading.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr Duration check_interval = 200ms;
constexpr Duration done_timeout = 5s;
constexpr Duration work_timeout = 2s;
constexpr Duration leave_timeout = 2s;
constexpr Duration placement_timeout = 2s;
constexpr Duration admission_timeout = 2s;
constexpr Duration deletion_timeout = 2s;
constexpr int max_move_count = 16;

/// A process that was fenced repeatedly waits up to this many leases before it joins again.
constexpr int rejoin_backoff_lease_count = 4;

Duration get_straggler_backoff(const ProcessHistory& history) {
  const Duration backoff = history.straggler_count > 1 ? 16min : 1min;
  return history.is_straggler ? backoff : 0s;
}

/// R282: whether `view` has changed an object shard of a member that has just missed a heartbeat.
bool replaces_stalled_replica(const Cluster& cluster, const View& view) {
  return std::ranges::any_of(cluster.get_processes(), [&](const Process& process) {
    const Time stall_time = process.get_history().long_stall_time;
    return stall_time != never && cluster.get_time() - stall_time < cluster.get_settings().job.lease &&
           std::ranges::any_of(
               view.shards,
               [&](const ShardConfig& shard) {
                 return shard.kind == ShardKind::objects && shard.version == view.epoch &&
                        shard.has_replica(process.get_id());
               });
  });
}

}  // namespace

LivenessChecker::LivenessChecker(Cluster& cluster, const FaultBudget& budget)
    : cluster_(&cluster), budget_(&budget) {
  cluster.get_events().schedule_periodically(check_interval, [this] { check_deadlines(); });
}

void LivenessChecker::on_step(const Process& process) {
  const Time now = cluster_->get_time();
  if (process.get_index() >= activities_.size()) {
    activities_.resize(process.get_index() + 1, {.last_member_time = now, .last_busy_time = now});
  }
  ProcessActivity& activity = activities_[process.get_index()];
  const bool is_member = process.get_id() != NodeId::none;
  const bool is_busy = process.get_workers().get_load().busy_worker_count > 0;
  activity.last_member_time = is_member ? now : activity.last_member_time;
  activity.last_busy_time = is_busy || !is_member ? now : activity.last_busy_time;
  last_progress_time_ = is_busy ? now : last_progress_time_;
}

void LivenessChecker::on_end(const Process& process) {
  const ProcessHistory& history = process.get_history();
  if (process.get_state() == ProcessState::exited && !history.exit && process.get_id() != NodeId::none) {
    check_property(!is_undisturbed_since(end_time_), "liveness",
                   "p{} learned the outcome only from the job directory", process.get_index());
  }
}

void LivenessChecker::on_view(const View& view) {
  check_move_counts(view);
  const bool was_waiting = is_waiting_for_disk_;
  is_waiting_for_disk_ =
      view.is_saving_leave_snapshot() || view.has_unloaded_shard() || view.has_started_final_snapshot();
  if (was_waiting != is_waiting_for_disk_ || needs_joiner_) {
    disk_wait_end_time_ = cluster_->get_time();
  }
  needs_joiner_ = find_memory_shortage(view, cluster_->get_settings().job.replica_count).has_value() ||
                  (view.has_unloaded_shard() && view.find_directory_holder() == nullptr);
  // A member with little memory also gains or loses replicas when their sizes change.
  const bool has_small_member = std::ranges::any_of(view.members, [](const Member& member) {
    return member.process.memory_limit_bytes < unlimited_memory_bytes;
  });
  // A deletion completes a departure, and changes the memory use and the even share of the replicas.
  const bool has_deletion =
      std::erase_if(shard_sizes_, [&](const auto& entry) { return view.is_shard_deleted(entry.first); }) > 0;
  bool has_size_changed = false;
  bool has_pool_usage_changed = false;  // A pool is placed by size and request rate.
  for (const ShardConfig& shard : view.shards) {
    const std::uint64_t usage = shard.memory_bytes + shard.request_bytes_per_second;
    (shard.kind == ShardKind::tasks ? has_size_changed : has_pool_usage_changed) |=
        std::exchange(shard_sizes_[shard.id], usage) != usage;
  }
  const bool creates_key_pool = std::ranges::count(view.shards, ShardKind::keys, &ShardConfig::kind) > 0 &&
                                !std::exchange(has_key_pool_, true);
  // A client that continues from an earlier run requests its home only after the first snapshot.
  const RoutingTable table = make_routing_table(view, cluster_->get_settings().job.object_shard_count);
  const auto home_count = std::ranges::count_if(table.home_shard_indices, [&](std::uint32_t index) {
    return table.routes[index].owner != NodeId::none;
  });
  const bool creates_home = std::exchange(home_count_, home_count) < home_count;
  // R243: this view begins a new term of every task shard.
  const bool finishes_round =
      !std::exchange(is_round_finished_, view.is_round_finished) && view.is_round_finished;
  if (members_ != view.members || finishes_round || has_deletion || creates_key_pool || creates_home ||
      has_pool_usage_changed || (has_small_member && has_size_changed) ||
      replaces_stalled_replica(*cluster_, view)) {
    members_ = view.members;
    last_membership_change_time_ = cluster_->get_time();
  }
  check_property(
      std::ranges::count(view.shards, view.epoch, &ShardConfig::version) == 0 ||
          !is_overdue(last_membership_change_time_, placement_timeout + cluster_->get_settings().copy_time),
      "liveness", "view {} still moves replicas", to_number(view.epoch));
  std::erase_if(retirement_times_, [&](const auto& entry) { return view.is_shard_deleted(entry.first); });
  for (const ShardConfig& shard : view.shards) {
    if (shard.is_retiring()) {
      retirement_times_.try_emplace(shard.id, cluster_->get_time());
    }
  }
}

/// Each change of a size or a request rate restarts the deadline of the placement, which therefore cannot
/// detect moves that never end.
void LivenessChecker::check_move_counts(const View& view) {
  const bool restarts_count = members_ != view.members || !is_undisturbed_since(cluster_->get_time());
  std::erase_if(shard_moves_, [&](const auto& entry) { return view.is_shard_deleted(entry.first); });
  for (const ShardConfig& shard : view.shards) {
    std::set<NodeId> holders(shard.replicas.begin(), shard.replicas.end());
    for (const Learner& learner : shard.learners) {
      holders.insert(learner.node);
    }
    ShardMoves& moves = shard_moves_[shard.id];
    const bool has_moved =
        moves.primary != shard.get_primary() || !std::ranges::includes(moves.holders, holders);
    moves = {shard.get_primary(), std::move(holders),
             restarts_count ? 0 : moves.move_count + (has_moved ? 1 : 0)};
    check_property(moves.move_count <= max_move_count, "liveness",
                   "shard {} has moved {} times without a change of the members", to_number(shard.id),
                   moves.move_count);
  }
}

void LivenessChecker::check_deadlines() {
  const View& view = cluster_->get_latest_view();
  if (view.has_ended()) {
    end_time_ = std::min(end_time_, cluster_->get_time());
  }
  if (cluster_->get_live_processes().empty()) {
    return;
  }
  check_progress();
  if (view.has_ended() || budget_->is_exceeded() || view.recovery.suspension) {
    return;
  }
  check_retiring_shards();
  update_surplus();
  for (const Process* process : cluster_->get_live_processes()) {
    check_process(*process);
  }
}

void LivenessChecker::check_progress() {
  const View& view = cluster_->get_latest_view();
  const JobSettings& job = cluster_->get_settings().job;
  Duration timeout = done_timeout;
  if (budget_->is_exceeded()) {
    timeout += job.recovery_timeout + NodeOptions().join_timeout;
    // The model has no restart, so a straggler that survives alone waits for its backoff first.
    timeout +=
        std::ranges::max(cluster_->get_live_processes() | std::views::transform([](const Process* process) {
                           return get_straggler_backoff(process->get_history());
                         }));
  } else if (view.has_ended()) {
    timeout += done_timeout;
  } else if (view.slots.empty() || view.recovery.suspension || awaits_directory(*cluster_, view)) {
    return;  // The run waits for workers or for the disk. Simulation::finish bounds that.
  } else if (std::ranges::any_of(view.shards, [](const ShardConfig& shard) {
               return shard.replicas.empty() && !shard.is_unloaded;
             })) {
    timeout += rejoin_backoff_lease_count * job.lease;
  }
  const Time last_start_time = cluster_->get_processes().back().get_history().start_time;
  const Duration idle_time =
      get_fault_free_time(std::max({last_progress_time_, last_start_time, get_disk_wait_end_time()}));
  check_property(idle_time < timeout || view.recovery.suspension, "liveness",
                 "no task has run for {:.1f} s, and {}", to_seconds(idle_time),
                 view.has_ended() ? "a process has not exited" : "the run has not ended");
}

void LivenessChecker::check_process(const Process& process) {
  const ProcessHistory& history = process.get_history();
  const ProcessActivity& activity = activities_.at(process.get_index());
  if (process.is_leaving()) {
    const Workload& workload = cluster_->get_settings().workload;
    const Duration longest_task_duration =
        workload.long_task_period > 0 ? workload.long_task_duration : workload.task_duration;
    const Duration finishing_time = std::min(longest_task_duration, NodeOptions{}.leave_timeout / 2);
    check_property(!is_overdue(history.leave_time, finishing_time + leave_timeout), "liveness",
                   "leaver p{} has not exited", process.get_index());
  } else if (history.is_straggler) {
    const Duration backoff = get_straggler_backoff(history);
    check_property(
        !is_overdue(process.get_id() == NodeId::none ? activity.last_member_time : history.straggler_time,
                    process.get_id() == NodeId::none ? admission_timeout + backoff : leave_timeout),
        "liveness", "straggler p{} has not left, or not returned", process.get_index());
  } else if (process.get_id() == NodeId::none) {
    const Duration backoff =
        history.fencing_count > 1 ? rejoin_backoff_lease_count * cluster_->get_settings().job.lease : 0s;
    check_property(!is_overdue(activity.last_member_time, admission_timeout + backoff, Time::min()),
                   "liveness", "p{} has not been admitted", process.get_index());
  } else if (process.get_spec().worker_count > 0 && surplus_start_time_ != never) {
    check_property(!is_overdue(std::max(activity.last_busy_time, surplus_start_time_), work_timeout,
                               std::min(cluster_->get_time(), cluster_->get_load_end_time())),
                   "liveness", "p{} stays idle while another node has a surplus", process.get_index());
  }
}

/// Together with the planner's invariants, this bounds the task shards by the working members plus one.
void LivenessChecker::check_retiring_shards() {
  const View& view = cluster_->get_latest_view();
  const Time now = cluster_->get_time();
  for (auto& [shard, time] : retirement_times_) {
    if (view.slots.empty() || view.is_phase_complete) {
      time = now;  // Its contents cannot move.
    } else if (view.is_in_running_snapshot(shard)) {
      time = std::max(time, get_disk_wait_end_time()) + check_interval;
    } else {
      check_property(!is_overdue(time, deletion_timeout), "shard count", "retiring shard {} is not deleted",
                     to_number(shard));
    }
  }
}

void LivenessChecker::update_surplus() {
  const Workload& workload = cluster_->get_settings().workload;
  const auto has_surplus = [&](const Process* process) {
    return process->get_workers().get_remaining_work() > 1000 * workload.task_duration;
  };
  // A worker cannot share its bag during a long task.
  const bool is_shareable =
      workload.long_task_period == 0 && std::ranges::any_of(cluster_->get_live_processes(), has_surplus);
  surplus_start_time_ = is_shareable ? std::min(surplus_start_time_, cluster_->get_time()) : never;
}

/// A view that needs the disk excuses only the time until the disks fall idle, so a step that hangs is
/// caught.
Time LivenessChecker::get_disk_wait_end_time() const {
  if (!is_waiting_for_disk_ || cluster_->get_latest_view().has_ended()) {
    return disk_wait_end_time_;
  }
  const Time now = cluster_->get_time();
  return needs_joiner_ ? now
                       : std::clamp(cluster_->get_directory().get_busy_end_time(), disk_wait_end_time_, now);
}

Duration LivenessChecker::get_fault_free_time(Time start_time) const {
  return cluster_->get_time() - std::max(start_time, budget_->get_last_fault_end_time());
}

bool LivenessChecker::is_overdue(Time start_time, Duration timeout) const {
  return is_overdue(start_time, timeout, get_disk_wait_end_time());
}

bool LivenessChecker::is_overdue(Time start_time, Duration timeout, Time wait_end_time) const {
  return get_fault_free_time(std::max(start_time, wait_end_time)) >
         timeout + (is_undisturbed_since(start_time) ? 0s : budget_->get_repair_time());
}

bool LivenessChecker::is_undisturbed_since(Time time) const {
  return budget_->get_last_fault_end_time() + budget_->get_repair_time() < time;
}

}  // namespace lifeline::detail::simulator
