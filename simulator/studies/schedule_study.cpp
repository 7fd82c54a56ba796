#include "studies/schedule_study.hpp"

#include <cmath>

#include "schedule/schedule_expander.hpp"
#include "studies/load_monitor.hpp"
#include "studies/phase_monitor.hpp"
#include "studies/round_monitor.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr double messages_per_doubling = 100;

/// Applies the actions of a schedule to a simulation until its run ends.
class ScheduleDriver {
 public:
  ScheduleDriver(const StudySettings& settings, Simulation& simulation)
      : settings_(&settings),
        cluster_(&simulation.get_cluster()),
        faults_(&simulation.get_faults()),
        expander_(settings.schedule, settings.initial_node_count) {
    for (const ScheduleRule& rule : settings.schedule.rules) {
      longest_pause_ = std::max(longest_pause_, rule.pause_duration);
    }
    apply_next_actions();
  }

 private:
  void apply_next_actions() {
    if (!processes_.empty() && cluster_->get_latest_view().has_ended()) {
      return;
    }
    std::map<ActionKind, ProcessList> targets;
    for (const ScheduledAction& action :
         expander_.expand_next([this](Selection role) { return resolve_role(role); })) {
      if (action.kind == ActionKind::start) {
        start_instance(action.instance);
      } else if (Process* process = processes_.at(action.instance.number);
                 process != nullptr && process->is_alive()) {
        targets[action.kind].push_back(process);
      }
    }
    faults_->announce_leaves(targets[ActionKind::leave]);
    faults_->crash_processes(targets[ActionKind::kill], CloseMode::reset);
    faults_->crash_processes(targets[ActionKind::crash], CloseMode::silent);
    faults_->pause_processes(targets[ActionKind::pause], longest_pause_);
    for (Process* process : targets[ActionKind::resume]) {
      process->resume();
    }
    if (expander_.get_next_time() != never) {
      cluster_->get_events().schedule_at(expander_.get_next_time(), [this] { apply_next_actions(); });
    }
  }

  void start_instance(NodeInstance instance) {
    processes_.push_back(nullptr);
    const auto start = [this, instance] {
      const std::uint32_t rack_size = settings_->rack_size;
      processes_[instance.number] = &cluster_->start_process(
          {.worker_count = settings_->worker_count,
           .failure_domain = rack_size == 0 ? "" : fmt::format("rack{}", instance.slot / rack_size)});
    };
    if (instance.number > 0 && instance.number < settings_->initial_node_count) {
      // The node count doubles no faster than the members can admit joiners.
      const NetworkConditions& network = settings_->cluster.network;
      const double ramp_seconds = messages_per_doubling * to_seconds(network.message_cpu_time) /
                                  network.cpu_share * std::log2(instance.number);
      cluster_->get_events().schedule_after(
          instance.number * settings_->start_interval + from_seconds(ramp_seconds), start);
    } else {
      start();
    }
  }

  [[nodiscard]] std::vector<std::uint32_t> resolve_role(Selection role) const {
    std::vector<std::uint32_t> numbers;
    for (const NodeId voter : cluster_->get_latest_view().voters) {
      numbers.push_back(std::ranges::find(processes_, &cluster_->get_process(voter)) - processes_.begin());
    }
    numbers.resize(role == Selection::coordinator ? 1 : numbers.size());
    return numbers;
  }

  const StudySettings* settings_;
  Cluster* cluster_;
  FaultInjector* faults_;
  ScheduleExpander expander_;
  ProcessList processes_;  ///< By instance number. Null before the start.
  Duration longest_pause_{};
};

std::string describe_latencies(std::vector<Duration> latencies) {
  if (latencies.empty()) {
    return "none";
  }
  std::ranges::sort(latencies);
  const auto get_milliseconds = [&](std::size_t percent) {
    return 1e3 * to_seconds(latencies[(latencies.size() - 1) * percent / 100]);
  };
  return fmt::format("p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms, of {}", get_milliseconds(50),
                     get_milliseconds(99), get_milliseconds(100), latencies.size());
}

void write_latencies(const Cluster& cluster, std::uint32_t initial_node_count, std::ostream& output) {
  std::vector<Duration> join_latencies;
  std::vector<Duration> leave_latencies;
  for (const Process& process : cluster.get_processes()) {
    const ProcessHistory& history = process.get_history();
    if (process.get_index() >= initial_node_count && history.all_workers_busy_time != never) {
      join_latencies.push_back(history.all_workers_busy_time - history.start_time);
    }
    if (process.is_leaving()) {
      leave_latencies.push_back(history.end_time - history.leave_time);
    }
  }
  output << "start to all workers busy: " << describe_latencies(join_latencies) << '\n'
         << "notice to exit: " << describe_latencies(leave_latencies) << '\n';
}

}  // namespace

StudyResult run_study(const StudySettings& settings, std::ostream& output) {
  JobDirectory directory;
  const NetworkConditions& network = settings.cluster.network;
  Simulation simulation(
      settings.cluster, directory,
      {.checks_shards = false,
       .checks_deadlines =
           network.message_cpu_time == 0ns && !network.link_capacity && !settings.cluster.has_tree_workers(),
       .checks_idleness = true,
       .stall_interval = settings.has_stalls ? std::optional(BriefStalls::typical_interval) : std::nullopt});
  Cluster& cluster = simulation.get_cluster();
  cluster.get_work_context().cores_per_worker = settings.cores_per_worker;
  LoadMonitor monitor(cluster, settings.report_interval, output);
  RoundMonitor round_monitor(cluster);
  PhaseMonitor phase_monitor(cluster, output);
  ScheduleDriver driver(settings, simulation);
  StudyResult result{.status = simulation.finish_run(),
                     .maximum_connection_count = monitor.get_maximum_connection_count()};
  for (const Process& process : cluster.get_processes()) {
    result.fencing_count += process.get_history().fencing_count;
  }
  output << fmt::format(
      "run {} after {:.3f} simulated seconds, {} processes, {} views, {} fencings, {} events\n",
      get_name(result.status), to_seconds(cluster.get_time()), cluster.get_processes().size(),
      to_number(cluster.get_latest_view().epoch), result.fencing_count,
      cluster.get_events().get_event_count());
  if (result.status != RunStatus::finished) {
    return result;
  }
  const Workload& workload = settings.cluster.workload;
  const WorkContext& work = cluster.get_work_context();
  const std::uint64_t task_count = workload.count_tasks();
  const double message_share = to_seconds(cluster.get_network().get_cpu_time()) /
                               (count_granted_seconds(cluster) * settings.cores_per_worker);
  // ModelWorkers are never preempted, so the share of the messages is applied afterwards.
  const double work_seconds = static_cast<double>(task_count) * to_seconds(workload.task_duration) *
                              (settings.cluster.has_tree_workers() ? 1 : 1 - message_share);
  result.efficiency = work_seconds / count_granted_seconds(cluster);
  output
      << "exact result: " << cluster.get_latest_view().outcome.text.get_view() << '\n'
      << fmt::format(
             "efficiency: {:.3f}%; {:.3f}% if each leaver is charged a 10 s notice; repeated tasks {:.4f}%\n",
             100 * result.efficiency,
             100 * work_seconds / count_granted_seconds(cluster, FaultInjector::full_notice),
             100 * static_cast<double>(work.executed_task_count - task_count) /
                 static_cast<double>(task_count))
      << fmt::format("CPU time of messages: {:.3f}% of the cores\n", 100 * message_share)
      << fmt::format("last task to done: {:.1f} ms\n",
                     1e3 * to_seconds(cluster.get_report_time() - work.last_task_time))
      << "messages: " << monitor.describe_traffic() << '\n';
  if (settings.cluster.tree) {
    const double busy_seconds =
        to_seconds((workload.task_duration * work.executed_task_count) + work.message_delay);
    output << fmt::format("waiting for work: {:.2f}%\n",
                          100 * (1 - (busy_seconds / count_granted_seconds(cluster))));
  }
  if (settings.cluster.rounds) {
    result.round_duration = round_monitor.get_round_duration();
    output << round_monitor.describe_rounds() << '\n';
  }
  write_latencies(cluster, settings.initial_node_count, output);
  return result;
}

}  // namespace lifeline::detail::simulator
