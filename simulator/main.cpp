#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>
#include <sstream>
#include <thread>

#include "model/task_tree.hpp"
#include "seed_sweep.hpp"
#include "studies/schedule_study.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr const char* study_help_footer = R"(Each row of the output covers one --report-interval-s:
  busy_%         Published task time per granted worker time. Publications lag, so it can exceed 100.
  sent/s, kB/s   What a node sends: the mean, the maximum, and the coordinator.
  connections    Peers with traffic in the last 10 s: the mean, and the maxima of non-voters and voters.
  heap_kB/node   The simulator's heap per node. Unlike real nodes, they share one copy of each view.
  channels/node  The channel counters in a node's replicas.

--group-size 32 simulates about 10 times faster, and overstates efficiency by about 0.1 percentage points.
--tree and --rounds take a byte and about 0.5 us per task, and skip the checks of deadlines and snapshots.
With --message-cpu-us, a new connection costs five messages at each end, and a view and its plan cost 0.3 and
3 us for each member and shard. That option and the --link options skip the checks of deadlines.
No study checks the replicas.)";

struct SweepArguments {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned thread_count = std::max(std::thread::hardware_concurrency(), 1U);
  RandomSimulationOptions options;
};

struct StudyArguments {
  StudySettings settings{.cluster = {.batching_probability = 0}, .has_stalls = true};
  std::string schedule_path;
  std::uint32_t core_count = 0;
  std::uint32_t group_size = 1;
  std::uint64_t task_count = 100'000'000;
  std::uint64_t key_count = 0;
  std::size_t record_padding_size = 0;
  RoundSettings rounds;
  CallSettings calls;
  std::string tree_name;
  std::optional<std::tuple<double, double, std::uint32_t, std::int32_t>> binomial_tree;
  double task_duration_us = 276;
  double delay_us = 50;
  double message_cpu_us = 0;
  std::int64_t byte_cpu_ns = 0;
  double network_cpu_share = 1;
  LinkCapacity link_capacity;
  double report_interval_s = 30;
};

CLI::Option* add_trace_option(CLI::App& command, TraceLevel& level) {
  const std::map<std::string, TraceLevel> levels{{"events", TraceLevel::events},
                                                 {"messages", TraceLevel::messages}};
  return command.add_option("--trace", level, "Print what happens in one seed")
      ->transform(CLI::CheckedTransformer(levels))
      ->option_text("events|messages");
}

void add_link_options(CLI::App& command, LinkCapacity& capacity) {
  command.add_option("--link-bytes-per-second", capacity.bytes_per_second)->check(CLI::Range(1e3, 1e12));
  command.add_option("--link-segments-per-second", capacity.segments_per_second)->check(CLI::Range(1.0, 1e9));
  command.add_option("--link-queue-segments", capacity.max_queued_segment_count)
      ->check(CLI::Range(1, 1'000'000));
}

void add_call_options(CLI::App& command, CallSettings& calls) {
  CLI::Option* table =
      command.add_option("--table-keys", calls.key_count, "Fill a table of this size, and read it twice")
          ->excludes("--tasks", "--group-size", "--tree", "--binomial-tree", "--rounds", "--keys");
  command.add_option("--value-bytes", calls.value_size, "Of an entry")->needs(table);
  command.add_flag("!--single-reads", calls.is_batched, "A task waits for each of its reads")->needs(table);
  command.add_flag("--zipf", calls.is_skewed, "The reads follow Zipf's law")->needs(table);
  command
      .add_option_function<std::uint64_t>(
          "--accumulators",
          [&calls](std::uint64_t count) {
            calls = {.kind = CallSettings::Kind::accumulators, .key_count = count};
          },
          "Each task adds to one of this many accumulators, and one in 100 reads it")
      ->excludes(table, "--group-size", "--tree", "--binomial-tree", "--rounds", "--keys");
}

void add_study_options(CLI::App& command, StudyArguments& arguments) {
  StudySettings& settings = arguments.settings;
  command.add_option("--schedule", arguments.schedule_path, "Joins, leaves, pauses and crashes")
      ->check(CLI::ExistingFile);
  command.add_flag("--stalls,!--no-stalls", settings.has_stalls,
                   "Stall each node briefly, for 3% of the time");
  command.add_option("--nodes", settings.initial_node_count, "At the start")
      ->check(CLI::Range(1U, max_scheduled_node_count));
  command.add_option("--workers", settings.worker_count, "Of each node")->check(CLI::Range(1, 1024));
  CLI::Option* group_size =
      command
          .add_option("--group-size", arguments.group_size, "Model this many workers as one faster worker")
          ->check(CLI::Range(1, 1024));
  command.add_option("--rack-size", settings.rack_size, "Nodes per rack; 0 for unknown racks")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  CLI::Option* tasks =
      command.add_option("--tasks", arguments.task_count)->check(CLI::Range(std::int64_t{1}, INT64_MAX));
  CLI::Option* tree = command.add_option("--tree", arguments.tree_name, "Run this UTS tree task by task")
                          ->check(CLI::IsMember(uts::get_named_trees()))
                          ->excludes(tasks, group_size);
  command
      .add_option("--binomial-tree", arguments.binomial_tree, "The same for the UTS flags -b, -q, -m and -r")
      ->excludes(tasks, group_size, tree);
  CLI::Option* rounds = command.add_option("--rounds", arguments.rounds.round_count, "Of --tasks tasks each")
                            ->check(CLI::Range(2, 100'000))
                            ->excludes(group_size, tree, "--binomial-tree");
  command.add_flag("!--no-record", arguments.rounds.has_record, "The rounds use no object")->needs(rounds);
  command.add_flag("--irregular", arguments.rounds.is_irregular, "Their subtrees have random sizes")
      ->needs(rounds);
  command
      .add_option("--keys", arguments.key_count,
                  "Divide the tasks among this many keys, which spawn each other")
      ->excludes(tree, rounds);
  command
      .add_option("--record-padding-bytes", arguments.record_padding_size, "Added to the task of each key")
      ->check(CLI::Range(0, 100'000));
  add_call_options(command, arguments.calls);
  command.add_option("--task-duration-us", arguments.task_duration_us)->check(CLI::Range(1.0, 1e7));
  command.add_option("--delay-us", arguments.delay_us, "One way; the jitter adds up to as much again")
      ->check(CLI::Range(1.0, 1e5));
  command.add_option("--message-cpu-us", arguments.message_cpu_us, "Of sending or receiving one message")
      ->check(CLI::Range(0.0, 1e5));
  command.add_option("--byte-cpu-ns", arguments.byte_cpu_ns, "The same for each of its bytes")
      ->check(CLI::Range(0, 100'000))
      ->needs("--message-cpu-us");
  command.add_option("--network-cpu-share", arguments.network_cpu_share, "The share of a core for messages")
      ->check(CLI::Range(0.01, 1.0));
  add_link_options(command, arguments.link_capacity);
  command.add_option("--cores", arguments.core_count, "Of each node; 0 for one per worker")
      ->check(CLI::Range(0, 1024));
  command.add_option("--replicas", settings.cluster.job.replica_count)->check(CLI::Range(1, 7));
  const std::map<std::string, LifelineGraph> graphs{{"hypercube", LifelineGraph::hypercube},
                                                    {"hashed-rings", LifelineGraph::hashed_rings},
                                                    {"none", LifelineGraph::none}};
  command.add_option("--lifeline-graph", settings.cluster.job.lifeline_graph)
      ->transform(CLI::CheckedTransformer(graphs))
      ->option_text("hypercube|hashed-rings|none");
  command.add_option("--report-interval-s", arguments.report_interval_s)->check(CLI::Range(0.01, 1e6));
  command.add_option("--seed", settings.cluster.seed)->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  add_trace_option(command, settings.cluster.trace_level);
}

/// Returns null unless the arguments name a tree. Throws CLI::ValidationError.
std::shared_ptr<const TaskTree> make_tree(const StudyArguments& arguments) {
  uts::TreeParameters parameters{.type = uts::TreeType::binomial};
  if (arguments.binomial_tree) {
    std::tie(parameters.branching_factor, parameters.parent_probability, parameters.binomial_child_count,
             parameters.root_seed) = *arguments.binomial_tree;
    if (!(parameters.branching_factor >= 0 && parameters.branching_factor <= INT32_MAX &&
          parameters.parent_probability >= 0 && parameters.parent_probability <= 1)) {
      throw CLI::ValidationError("--binomial-tree", "-b must be in [0, 2^31), and -q in [0, 1]");
    }
  } else if (!arguments.tree_name.empty()) {
    parameters = uts::get_named_trees().at(arguments.tree_name);
  } else {
    return nullptr;
  }
  return std::make_shared<const TaskTree>(parameters);
}

/// Throws CLI::ValidationError or ScheduleError.
StudySettings make_study_settings(const StudyArguments& arguments) {
  if (static_cast<double>(arguments.task_count) * arguments.task_duration_us * 1e3 > 0x1p62) {
    throw CLI::ValidationError("--tasks", "times --task-duration-us exceeds 2^62 ns");
  }
  StudySettings settings = arguments.settings;
  if (settings.worker_count % arguments.group_size != 0) {
    throw CLI::ValidationError("--group-size", "must divide --workers");
  }
  const std::uint32_t core_count = arguments.core_count == 0
                                       ? settings.worker_count
                                       : std::min(arguments.core_count, settings.worker_count);
  const double workers_per_core = static_cast<double>(settings.worker_count) / core_count;
  settings.worker_count /= arguments.group_size;
  settings.cores_per_worker = static_cast<double>(core_count) / settings.worker_count;
  const auto& tree = settings.cluster.tree = make_tree(arguments);
  settings.cluster.workload = {.phase_task_counts = {tree ? tree->get_task_count() : arguments.task_count},
                               .task_duration = from_seconds(arguments.task_duration_us / 1e6 *
                                                             workers_per_core / arguments.group_size),
                               .group_size = arguments.group_size};
  if (Workload& workload = settings.cluster.workload; arguments.key_count > 0 && !tree) {
    workload.phase_task_counts = {1};
    workload.key_count = arguments.key_count;
    workload.record_padding_size = arguments.record_padding_size;
    workload.tasks_per_key = std::max<std::uint64_t>(arguments.task_count / arguments.key_count, 1);
  }
  if (arguments.rounds.round_count > 0) {
    if (arguments.task_count > TaskTree::max_task_count) {
      throw CLI::ValidationError("--tasks", "exceeds 2^32 - 1 with --rounds");
    }
    settings.cluster.rounds = arguments.rounds;
    settings.cluster.workload.phase_task_counts = arguments.rounds.list_task_counts(arguments.task_count);
    settings.cluster.workload.has_set_up_phases = true;
  }
  if (arguments.calls.key_count > 0) {
    settings.cluster.calls = arguments.calls;
    settings.cluster.job.initial_node_count = settings.initial_node_count;
    settings.cluster.workload.phase_task_counts = arguments.calls.list_task_counts(arguments.task_count);
    settings.cluster.workload.has_set_up_phases = true;
    if (arguments.calls.kind == CallSettings::Kind::table) {  // Its tasks sleep.
      settings.cluster.workload.task_duration = from_seconds(arguments.task_duration_us / 1e6);
    }
  }
  const Duration delay = from_seconds(arguments.delay_us / 1e6);
  settings.cluster.network = {.minimum_delay = delay,
                              .maximum_jitter = delay,
                              .message_cpu_time = from_seconds(arguments.message_cpu_us / 1e6),
                              .byte_cpu_time = Duration(arguments.byte_cpu_ns),
                              .cpu_share = arguments.network_cpu_share};
  if (arguments.link_capacity != LinkCapacity()) {
    settings.cluster.network.link_capacity = arguments.link_capacity;
  }
  settings.report_interval = from_seconds(arguments.report_interval_s);
  if (!arguments.schedule_path.empty()) {
    std::ostringstream text;
    text << std::ifstream(arguments.schedule_path).rdbuf();
    settings.schedule = parse_schedule(text.str());
  }
  return settings;
}

void add_sweep_options(CLI::App& command, SweepArguments& arguments) {
  command.add_option("--seed", arguments.first_seed, "The first seed")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  CLI::Option* count = command.add_option("--count", arguments.seed_count, "The number of seeds")
                           ->check(CLI::Range(std::int64_t{1}, INT64_MAX));
  command.add_option("--threads", arguments.thread_count)->check(CLI::Range(1, 1024));
  command.add_flag("--large-results", arguments.options.has_large_results,
                   "Stage checkpoints and collect results in parts in every seed");
  command.add_flag("--finish", arguments.options.has_finish, "Let a task finish the last round");
  command.add_flag("--keys", arguments.options.has_keys, "Spawn tasks by key in every seed");
  command.add_flag("--tables", arguments.options.has_tables, "Read, fill and destroy tables in every seed");
  command.add_flag("--kills", arguments.options.has_kills,
                   "Run clients in every seed, and kill all nodes after each fault phase");
  command.add_flag("--seed-members", arguments.options.has_seed_members,
                   "Start most nodes without the job directory in every seed");
  command.add_flag("--stalls", arguments.options.has_stalls,
                   "Stall all nodes briefly and often in every seed");
  command.add_flag("--overlaps", arguments.options.has_overlaps,
                   "Overlap notices with silences and joins, and accept only unavoidable losses");
  add_trace_option(command, arguments.options.trace_level)->excludes(count);
}

int run_sweep(const SweepArguments& arguments,
              const std::function<SimulationReport(std::uint64_t)>& simulate) {
  const SweepSummary summary =
      sweep_seeds(arguments.first_seed, arguments.seed_count, arguments.thread_count, simulate);
  fmt::print("{}", format_summary(summary));
  return summary.failures.empty() ? 0 : 1;
}

int run_command_line(int argument_count, char** argument_values) {
  CLI::App app("Runs the lifeline protocol deterministically in a simulated cluster.");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  SweepArguments sweep;
  CLI::App* random = app.add_subcommand("random", "Run jobs with random settings and faults");
  add_sweep_options(*random, sweep);
  StudyArguments study_arguments;
  CLI::App* study = app.add_subcommand("study", "Measure one job under a schedule");
  add_study_options(*study, study_arguments);
  study->footer(study_help_footer);
  try {
    app.parse(argument_count, argument_values);
    if (study->parsed()) {
      return run_study(make_study_settings(study_arguments), std::cout).status == RunStatus::finished ? 0 : 1;
    }
  } catch (const ScheduleError& error) {
    fmt::print(stderr, "--schedule: {}\n", error.what());
    return 2;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return run_sweep(sweep, [&](std::uint64_t seed) { return run_random_simulation(seed, sweep.options); });
}

}  // namespace
}  // namespace lifeline::detail::simulator

int main(int argument_count, char** argument_values) {
  try {
    return lifeline::detail::simulator::run_command_line(argument_count, argument_values);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}
