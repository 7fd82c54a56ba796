#include "simulation.hpp"

#include "checkers/directory_wait.hpp"
#include "core/check.hpp"

namespace lifeline::detail::simulator {

std::string get_name(RunStatus status) {
  return std::array{"finished", "suspended", "lost", "abandoned"}.at(to_number(status));
}

Simulation::Simulation(ClusterSettings settings, JobDirectory& directory, SimulationOptions options)
    : cluster_(std::move(settings), directory),
      faults_(cluster_, options.respects_budget),
      shard_checker_(cluster_),
      membership_checker_(cluster_, faults_, options.checks_shards ? &shard_checker_ : nullptr) {
  // The checkers precede the fault injector, so that an error exit is not counted as an injected fault.
  cluster_.add_observer(membership_checker_);
  if (options.checks_deadlines) {
    cluster_.add_observer(liveness_checker_.emplace(cluster_, faults_.get_budget()));
  }
  if (options.checks_losses) {
    cluster_.add_observer(loss_checker_.emplace(cluster_, faults_.get_budget()));
  }
  if (options.checks_idleness) {
    cluster_.add_observer(idleness_checker_.emplace(cluster_, faults_.get_budget()));
  }
  if (options.stall_interval) {
    stalls_.emplace(cluster_, *options.stall_interval);
  }
  if (options.checks_shards) {
    cluster_.add_observer(shard_checker_);
  }
  if (cluster_.get_settings().workload.uses_objects) {
    cluster_.add_observer(
        object_checker_.emplace(cluster_, faults_.get_budget(), std::move(options.clients)));
  }
  if (cluster_.get_settings().workload.has_bounds) {
    cluster_.add_observer(bound_checker_);
  }
  cluster_.add_observer(faults_);
  if (!cluster_.get_settings().has_tree_workers()) {
    directory.set_snapshot_handler(
        [workload = cluster_.get_settings().workload](const StoredSnapshot& snapshot) {
          check_snapshot(snapshot, workload);
        });
  }
}

RunStatus Simulation::finish_run() {
  const Workload& workload = cluster_.get_settings().workload;
  const Duration sequential_time = workload.get_duration({0, workload.count_tasks()});
  const Time deadline =
      std::max(cluster_.get_time(), faults_.get_budget().get_last_fault_end_time()) + sequential_time + 300s;
  while (!cluster_.run_until([this] { return cluster_.get_live_processes().empty(); }, 1s)) {
    check_property(cluster_.get_time() < deadline, "liveness",
                   "the run lasts longer than one worker would need");
    supply_worker();
    supply_storage();
  }
  if (object_checker_) {
    object_checker_->check_history();
  }
  if (loss_checker_) {
    loss_checker_->check_outcome();
  }
  // A stored result ends the job, even if all processes crash before they exit with it.
  switch (cluster_.get_report_time() == never && !cluster_.is_result_stored()
              ? RunState::running
              : cluster_.get_latest_view().outcome.state) {
    case RunState::finished:
      check_solution_file();
      return RunStatus::finished;
    case RunState::suspended:
      return RunStatus::suspended;
    case RunState::lost:
      return RunStatus::lost;
    default:
      check_property(faults_.get_budget().is_exceeded(), "unjustified outcome",
                     "all processes ended, and none reported an outcome");
      return RunStatus::abandoned;
  }
}

void Simulation::check_solution_file() const {
  if (const ClusterSettings& settings = cluster_.get_settings(); settings.solution_files) {
    settings.solution_files->check_published_file(settings.workload,
                                                  cluster_.get_latest_view().outcome.solutions);
  }
}

/// The same holds for a run that has unloaded shards or must publish, and no process with the job directory.
void Simulation::supply_storage() {
  const View& view = cluster_.get_latest_view();
  const ProcessList& processes = cluster_.get_live_processes();
  if ((view.has_unloaded_shard() || awaits_directory(cluster_, view)) && !view.has_ended() &&
      !view.are_all_leaving() && std::ranges::none_of(processes, [](const Process* process) {
        return process->get_spec().has_shared_directory;
      })) {
    cluster_.start_process();
  }
}

/// A run whose staying nodes have no workers waits for one, which is correct but never ends.
void Simulation::supply_worker() {
  bool has_staying_member = false;
  for (const Process* process : cluster_.get_live_processes()) {
    if (!process->is_leaving() && process->get_spec().worker_count > 0) {
      return;
    }
    has_staying_member = has_staying_member || (!process->is_leaving() && process->get_id() != NodeId::none);
  }
  if (has_staying_member && !cluster_.get_latest_view().has_ended()) {
    cluster_.start_process();
  }
}

}  // namespace lifeline::detail::simulator
