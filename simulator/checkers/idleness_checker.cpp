#include "checkers/idleness_checker.hpp"

#include "core/check.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr Duration idle_timeout = 1s;
constexpr Duration sample_interval = 20ms;

bool has_running_worker(const Process* process) {
  return process->get_workers().get_load().running_worker_count > 0;
}

}  // namespace

IdlenessChecker::IdlenessChecker(Cluster& cluster, const FaultBudget& budget)
    : cluster_(&cluster), budget_(&budget), idle_start_time_(cluster.get_time()) {
  cluster.get_events().schedule_periodically(sample_interval, [this] { sample_cluster(); });
}

void IdlenessChecker::on_step(const Process& process) {
  const Duration idle_time = cluster_->get_time() - idle_start_time_;
  if (idle_time >= sample_interval && has_running_worker(&process)) {
    check_property(idle_time < idle_timeout, "idle cluster",
                   "no worker ran for {:.2f} s before p{} did, and no node was silent", to_seconds(idle_time),
                   process.get_index());
    idle_start_time_ = cluster_->get_time();
  }
}

// A long task causes no step.
void IdlenessChecker::sample_cluster() {
  const std::vector<Process*>& processes = cluster_->get_live_processes();
  if (processes.empty()) {
    idle_start_time_ = cluster_->get_time();
    return;
  }
  const View& view = cluster_->get_latest_view();
  const bool is_key_pool_postponed =
      std::exchange(last_node_id_, view.last_node_id) != view.last_node_id &&
      cluster_->get_settings().workload.key_count > 0 &&
      std::ranges::count(view.shards, ShardKind::keys, &ShardConfig::kind) == 0;
  if (const auto running = std::ranges::find_if(processes, has_running_worker); running != processes.end()) {
    on_step(**running);
  } else if (is_key_pool_postponed || is_idleness_justified()) {
    idle_start_time_ = cluster_->get_time();
  }
}

bool IdlenessChecker::is_idleness_justified() const {
  const View& view = cluster_->get_latest_view();
  const auto is_silent = [this](const Member& member) {
    const Process& process = cluster_->get_process(member.id);
    return !process.is_alive() || process.get_id() != member.id;
  };
  // A wave whose reply a fault has dropped is repeated only after a lease.
  return budget_->get_last_fault_end_time() + cluster_->get_settings().job.lease >= cluster_->get_time() ||
         budget_->is_exceeded() || std::ranges::any_of(view.members, is_silent) || view.slots.empty() ||
         view.has_unloaded_shard() || view.recovery.suspension || view.has_started_final_snapshot() ||
         view.is_saving_leave_snapshot();
}

}  // namespace lifeline::detail::simulator
