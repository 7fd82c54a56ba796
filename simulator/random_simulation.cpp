#include "random_simulation.hpp"

#include <fmt/ranges.h>

#include "checkers/table_checker.hpp"
#include "faults/random_faults.hpp"
#include "superseded_run.hpp"

namespace lifeline::detail::simulator {
namespace {

/// Later runs have no faults, so that every job finishes.
constexpr std::size_t maximum_faulty_run_count = 3;

/// That a run finds a shard damaged, if the previous run saved a snapshot.
constexpr double damage_probability = 0.1;

/// One seed in this many has checkpoints that are staged in parts. Those seeds are slow.
constexpr std::uint64_t padded_seed_period = 1000;
/// In these seeds a capture has several pieces once its shard holds a few chunks.
constexpr std::uint64_t large_state_seed_period = 101;
constexpr std::size_t large_state_padding_size = piece_bytes / 4;
/// These seeds have a problem that each joiner downloads in pieces.
constexpr std::uint64_t large_problem_seed_period = 23;
constexpr std::size_t large_problem_size = 2'200'000;
/// These seeds have a solution file. In the odd ones, which have no objects, the first run is superseded
/// while alive.
constexpr std::uint64_t solution_seed_period = 3;
constexpr std::uint64_t max_solution_count = 500;
/// These seeds have rounds and a result that the root shard commits in two parts.
constexpr std::uint64_t large_output_seed_period = 3;
constexpr std::size_t large_output_size = piece_bytes + 40'000;

/// In these seeds, half of the tasks belong to keys.
constexpr std::uint64_t key_seed_period = 5;

/// In these seeds, most processes but the founder lack the job directory.
constexpr std::uint64_t seed_member_seed_period = 11;

/// Four seeds in this many have brief stalls, except for the low ones, which the tests run with and without.
constexpr std::uint64_t stall_seed_period = 17;
constexpr std::uint64_t max_seed_without_stalls = 10'000;

struct RandomPlan {
  ClusterSettings cluster;
  ProcessMix mix;
  std::uint32_t initial_node_count = 0;
  Duration settling_time{};  ///< From the start of the initial nodes to the fault phase.
  Duration fault_phase_duration{};
  bool respects_budget = true;
  std::optional<Duration> stall_interval;
};

JobSettings draw_job_settings(Random& random) {
  return {.replica_count = random.draw_element({1U, 2U, 3U, 3U, 3U, 3U, 3U, 4U}),
          .lease = random.draw_element<Duration>({1s, 2s, 2s}),
          .recovery_timeout = random.draw_element<Duration>({15s, 30s}),
          .snapshot_interval = random.draw_element<Duration>({700ms, 3s, 60s}),
          .checkpoint_interval = random.draw_element<Duration>({100ms, 500ms, 500ms}),
          .random_steal_count = random.draw_element({0U, 1U, 2U, 2U}),
          .lifeline_graph = random.draw_element({LifelineGraph::hypercube, LifelineGraph::hashed_rings}),
          .max_direct_reporter_count = random.draw_element({0U, 32U})};
}

/// These conditions last for the whole simulation, so they are too small to justify an eviction.
NetworkConditions draw_network_conditions(Random& random) {
  return {.minimum_delay = random.draw_log_uniform_duration(20us, 2ms),
          .maximum_jitter = random.draw_log_uniform_duration(10us, 3ms),
          .duplication_probability = random.draw_element({0.0, 0.0, 0.02}),
          .reordering_probability = random.draw_element({0.0, 0.0, 0.05}),
          .maximum_reordering_delay = random.draw_log_uniform_duration(1ms, 30ms),
          .unread_data_probability = random.draw_element({0.0, 0.2, 1.0})};
}

/// Sizes the work so that the run often ends during the fault phase, and sometimes at its very start.
Workload draw_workload(Random& random, const RandomPlan& plan) {
  Workload workload{.phase_task_counts = {}, .task_duration = random.draw_log_uniform_duration(100us, 20ms)};
  const double worker_count = plan.initial_node_count * (plan.mix.maximum_worker_count + 1) / 2.0;
  const double work_seconds = worker_count * to_seconds(plan.settling_time + plan.fault_phase_duration) *
                              (0.2 + random.draw_fraction());
  const auto task_count = static_cast<std::uint64_t>(work_seconds / to_seconds(workload.task_duration));
  const std::uint64_t phase_count = random.draw_element({1, 1, 1, 2, 5});
  for (std::uint64_t index = 0; index < phase_count; ++index) {
    workload.phase_task_counts.push_back(random.draw_boolean(phase_count == 1 ? 0.02 : 0.3)
                                             ? random.draw_integer(1, 3)
                                             : 1 + task_count / phase_count);
  }
  if (random.draw_boolean(0.15)) {
    workload.long_task_period = 1 + task_count / random.draw_integer(1, 6);
    workload.long_task_duration = random.draw_log_uniform_duration(100ms, 10s);
  }
  return workload;
}

void draw_closure(Random& random, Workload& workload) {
  std::uint64_t task_count = 0;
  for (std::uint64_t& count : workload.phase_task_counts) {
    count = (count + 1) / 2;
    task_count += count;
  }
  workload.key_count = random.draw_element({1, 5, 20, 60});
  workload.tasks_per_key = 1 + (task_count / workload.phase_task_counts.size() / workload.key_count);
  workload.key_fanout = random.draw_element({1, 2, 5});
}

RandomPlan draw_plan(Random& random) {
  return {.cluster = {.seed = random.draw_bits(),
                      .job = draw_job_settings(random),
                      .network = draw_network_conditions(random),
                      .batching_probability = random.draw_element({0.0, 0.2, 0.9}),
                      .maximum_job_delay = random.draw_element<Duration>({0s, 100us, 20ms})},
          .mix = {.maximum_worker_count = random.draw_element({1U, 2U, 4U}),
                  .zero_worker_probability = random.draw_element({0.0, 0.0, 0.3}),
                  .rack_count = random.draw_element({0U, 0U, 2U, 3U, 5U}),
                  .maximum_clock_drift = random.draw_element({0.0, 1e-4, 0.05})},
          .initial_node_count = random.draw_element({1U, 2U, 3U, 3U, 4U, 5U, 5U, 6U, 7U, 8U, 9U, 12U, 20U}),
          .settling_time = random.draw_element<Duration>({0s, 1300ms, 1300ms}),
          .fault_phase_duration = random.draw_duration(1s, 12s),
          .respects_budget = random.draw_boolean(0.75)};
}

/// Returns how much larger than a few hundred bytes the capture of a task shard is.
double get_state_scale(const Workload& workload) {
  return 1 + (static_cast<double>(workload.padding_size) / 100);
}

/// The slowest disks take seconds for a snapshot, so that faults hit its writes and its load.
DiskConditions draw_disk_conditions(Random& random, const Workload& workload) {
  return {.maximum_write_time = random.draw_element<Duration>({1ms, 20ms, 1s}),
          .failure_probability = random.draw_element({0.0, 0.0, 0.05}),
          .congestion_probability = random.draw_element({0.0, 0.3}),
          .bytes_per_second = random.draw_element({1e9, 1e9, 1e4, 500.0}) * get_state_scale(workload)};
}

void trace_plan(const Cluster& cluster, const RandomPlan& plan) {
  const JobSettings& job = plan.cluster.job;
  const Workload& workload = plan.cluster.workload;
  cluster.trace(
      nullptr,
      "{} nodes, {} replicas, lease {} s, {} random steals, graph {}, delay {} s, faults {} the budget for "
      "{:.3f} s",
      plan.initial_node_count, job.replica_count, to_seconds(job.lease), job.random_steal_count,
      to_number(job.lifeline_graph), to_seconds(plan.cluster.network.minimum_delay),
      plan.respects_budget ? "within" : "not limited by", to_seconds(plan.fault_phase_duration));
  cluster.trace(nullptr, "phases of {} tasks of {} s; one task in {} lasts {} s",
                fmt::join(workload.phase_task_counts, ", "), to_seconds(workload.task_duration),
                workload.long_task_period, to_seconds(workload.long_task_duration));
}

/// One run of a random job.
class RandomRun {
 public:
  RandomRun(RandomPlan plan, JobDirectory& directory, std::shared_ptr<JobClients> clients,
            const RandomSimulationOptions& options)
      : plan_(std::move(plan)),
        simulation_(plan_.cluster, directory,
                    {.respects_budget = plan_.respects_budget,
                     .checks_losses = options.has_overlaps,
                     .checks_idleness = true,
                     .stall_interval = plan_.stall_interval,
                     .clients = std::move(clients)}),
        faults_(simulation_.get_cluster(), simulation_.get_faults(), plan_.mix),
        has_overlaps_(options.has_overlaps),
        has_kill_(options.has_kills && plan_.fault_phase_duration > 0s) {
    trace_plan(simulation_.get_cluster(), plan_);
    if (options.has_tables) {
      tables_.emplace(simulation_.get_cluster(), 4ms);
    }
    if (options.prepare) {
      options.prepare(simulation_);
    }
  }

  Simulation& get_simulation() { return simulation_; }

  /// Starts the initial nodes, and returns at the end of the fault phase.
  void inject_faults() {
    for (std::uint32_t count = 0; count < plan_.initial_node_count; ++count) {
      faults_.start_process();
    }
    if (plan_.cluster.workload.uses_objects) {
      simulation_.get_objects().start_traffic(20ms, NodeId{1});
    }
    simulation_.get_cluster().run_for(plan_.settling_time);
    Cluster& cluster = simulation_.get_cluster();
    const Duration duration =
        has_kill_ ? cluster.get_random().draw_log_uniform_duration(100ms, plan_.fault_phase_duration)
                  : plan_.fault_phase_duration;
    if (has_overlaps_) {
      faults_.inject_overlapping_faults(duration);
    } else {
      faults_.inject_faults(duration);
    }
    if (has_kill_ && !cluster.get_latest_view().has_ended()) {
      simulation_.get_faults().crash_processes(cluster.get_live_processes(), CloseMode::silent);
    }
  }

 private:
  RandomPlan plan_;
  Simulation simulation_;
  RandomFaults faults_;
  std::optional<TableChecker> tables_;
  bool has_overlaps_;
  bool has_kill_;
};

void record_failure(Simulation& simulation, const std::function<void()>& drive, SimulationReport& report) {
  try {
    drive();
  } catch (const std::exception& error) {
    report.failure = fmt::format("{} (run {}, {:.6f} s)", error.what(), report.run_statuses.size() + 1,
                                 to_seconds(simulation.get_cluster().get_time()));
  }
}

}  // namespace

void complete_run(Simulation& simulation, const std::function<void()>& drive, SimulationReport& report) {
  Cluster& cluster = simulation.get_cluster();
  const auto drive_to_end = [&] {
    drive();
    report.run_statuses.push_back(simulation.finish_run());
    cluster.trace(nullptr, "RUN {} {}", report.run_statuses.size(), get_name(report.run_statuses.back()));
  };
  record_failure(simulation, drive_to_end, report);
  report.has_exceeded_budget =
      report.has_exceeded_budget || simulation.get_faults().get_budget().is_exceeded();
  report.simulated_time += cluster.get_time();
  report.event_count += cluster.get_events().get_event_count();
  for (const auto& [branch, count] : cluster.get_branch_counts()) {
    report.branch_counts[branch] += count;
  }
}

SimulationReport run_random_simulation(std::uint64_t seed, const RandomSimulationOptions& options) {
  Random random(seed);
  RandomPlan plan = draw_plan(random);
  Workload workload = draw_workload(random, plan);
  workload.is_ordered = seed % 7 == 0;
  workload.uses_objects = options.has_kills || options.has_tables || seed % 4 == 0;
  if (options.has_tables) {  // A table is read, destroyed and read again in three phases.
    constexpr std::size_t phase_count = 6;
    workload.phase_task_counts.assign(phase_count, 1 + (workload.get_all_tasks().get_size() / phase_count));
  }
  workload.padding_size =
      options.has_large_results || seed % padded_seed_period == 0 ? piece_bytes * 3 / 2 : 0;
  if (seed % large_state_seed_period == 0) {
    workload.padding_size = std::max(workload.padding_size, large_state_padding_size);
  }
  if (seed % large_problem_seed_period == 0) {
    workload.problem_padding = SharedBytes(Bytes(large_problem_size, '\0'));
  }
  if (options.has_keys || (seed % key_seed_period == 0 && workload.padding_size == 0)) {
    draw_closure(random, workload);
  }
  workload.has_bounds = seed % 3 == 1 && workload.key_count == 0;
  const bool has_solutions = seed % solution_seed_period == 0 && !options.has_finish;
  workload.solution_period =
      has_solutions ? 1 + (workload.get_all_tasks().get_size() / max_solution_count) : 0;
  const auto solution_files = has_solutions ? std::make_shared<ModelSolutionFiles>() : nullptr;
  const auto clients = std::make_shared<JobClients>();
  const auto make_run = [&](JobDirectory& directory) {
    plan.cluster.workload = workload;
    plan.cluster.solution_files = solution_files;
    plan.cluster.job.object_shard_count = 1 + (seed % 5);
    plan.cluster.job.min_split_bytes = seed % 7 < 3 ? 0 : plan.cluster.job.min_split_bytes;
    if (options.has_seed_members || seed % seed_member_seed_period == 0) {
      plan.mix.seed_member_probability = random.draw_element({0.5, 0.8, 1.0});
    }
    if (options.has_stalls || (seed > max_seed_without_stalls && seed % stall_seed_period < 4)) {
      // Among a few nodes, stalls overlap only if they are frequent.
      plan.stall_interval =
          Random(plan.cluster.seed)
              .draw_element({BriefStalls::typical_interval, BriefStalls::typical_interval / 4});
    }
    plan.cluster.trace_level = options.trace_level;
    plan.respects_budget = plan.respects_budget && !options.has_overlaps && !options.has_kills;
    return std::make_unique<RandomRun>(std::exchange(plan, draw_plan(random)), directory, clients, options);
  };
  if (seed % large_output_seed_period == 0) {
    workload.input_padding_size = workload.result_padding_size = large_output_size;
  }
  if (seed % (4 * large_output_seed_period) == 0) {
    workload.key_count = 0;
    workload.shares_inputs = false;  // Only a phase of one task may have such an input.
    workload.phase_task_counts = {workload.phase_task_counts.front(), 1, 1, 1, 1};
  }
  if (options.has_finish) {
    const TaskRange range = workload.get_phase_range(workload.phase_task_counts.size() - 1);
    workload.finishing_task = random.draw_integer(range.begin, range.end - 1);
    workload.uses_objects = workload.has_bounds = false;
  }
  JobDirectory directory(options.has_overlaps ? DiskConditions() : draw_disk_conditions(random, workload));
  SimulationReport report;

  JobDirectory first_directory = directory;
  std::unique_ptr<RandomRun> first_run;
  std::optional<SupersededRun> superseded_run;
  if (has_solutions && seed % 2 == 1 && !workload.uses_objects) {
    first_run = make_run(first_directory);
    record_failure(first_run->get_simulation(), [&] { first_run->inject_faults(); }, report);
    superseded_run.emplace(first_run->get_simulation());
    directory = first_directory;
  }
  while (report.failure.empty() &&
         (report.run_statuses.empty() || report.run_statuses.back() != RunStatus::finished)) {
    if (report.run_statuses.size() >= maximum_faulty_run_count) {
      plan.fault_phase_duration = 0s;
    }
    if (const auto& shards = directory.read_latest_snapshot().state.shards;
        !shards.empty() && directory.get_latest_snapshot_id() > 0 &&
        random.draw_boolean(damage_probability)) {
      directory.damage_shard(random.draw_element(shards).id);
    }
    const std::unique_ptr<RandomRun> run = make_run(directory);
    Simulation& simulation = run->get_simulation();
    if (superseded_run) {
      superseded_run->continue_beside(simulation.get_cluster(), random.draw_log_uniform_duration(1ms, 20s));
    }
    complete_run(simulation, [&] { run->inject_faults(); }, report);
    if (superseded_run && report.failure.empty() && report.run_statuses.back() == RunStatus::finished) {
      const auto check_late_writes = [&] {
        superseded_run->finish_run();
        simulation.check_solution_file();
      };
      record_failure(simulation, check_late_writes, report);
    }
  }
  if (solution_files && solution_files->get_move_count() > 0) {
    report.branch_counts["solution_file_moved"] = solution_files->get_move_count();
  }
  return report;
}

}  // namespace lifeline::detail::simulator
