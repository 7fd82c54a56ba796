// The subcommands of every search program.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "instances/dispatching_program.hpp"
#include "instances/instance_list.hpp"
#include "launcher/command_line.hpp"
#include "launcher/crash_printer.hpp"
#include "launcher/launcher.hpp"
#include "launcher/libc_overrides.hpp"
#include "launcher/node_command.hpp"
#include "launcher/problem_options.hpp"
#include "launcher/problem_source.hpp"
#include "launcher/process_role.hpp"
#include "launcher/replay.hpp"
#include "launcher/rollback_check.hpp"
#include "launcher/search_check.hpp"
#include "launcher/sequential_canceller.hpp"
#include "launcher/sequential_solutions.hpp"
#include "launcher/stored_result_check.hpp"
#include "lifeline/detail/program.hpp"
#include "object_store/type_registry.hpp"
#include "os/console.hpp"
#include "os/files.hpp"
#include "os/initial_memory.hpp"
#include "os/memory.hpp"
#include "os/process_setup.hpp"
#include "os/program_fingerprint.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "processes/process_program.hpp"
#include "processes/template_server.hpp"
#include "program/single_thread.hpp"
#include "runtime/listen_address.hpp"
#include "storage/deadline_file.hpp"
#include "storage/job_directory.hpp"
#include "storage/recorded_settings.hpp"
#include "storage/solution_file.hpp"
#include "wire/floating_point_environment.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t max_worker_count = 4096;
constexpr std::uint32_t max_node_count = 10'000;
constexpr std::uint32_t max_replica_count = 7;
constexpr std::size_t max_schedule_size = std::size_t{16} << 20U;
/// The end of an instance is known only once it has committed.
constexpr auto instance_checkpoint_interval = 250ms;
constexpr std::uint16_t default_base_port = 24600;
/// The options in this help group reach the nodes of a launcher unchanged.
constexpr const char* node_group = "Node options";
constexpr const char* checkpoint_option = "--checkpoint-interval-ms";

std::string parse_host(const std::string& text) {
  const bool is_bracketed = text.starts_with('[') && text.ends_with(']');
  std::string host = is_bracketed ? text.substr(1, text.size() - 2) : text;
  // An IPv6 address has two colons or more.
  if (host.empty() || std::ranges::count(host, ':') == 1 ||
      host.find_first_of(" \t[]") != std::string::npos) {
    throw ArgumentError(fmt::format("expected a host name or an IP address without a port, got '{}'", text));
  }
  return host;
}

bool is_given(const CLI::App& command, const std::string& name) {
  return command.count(get_runtime_name(command, name)) > 0;
}

class ProgramCommands {
 public:
  ProgramCommands(std::shared_ptr<Program> program, std::string program_name, Time start_time)
      : program_(std::move(program)),
        start_time_(start_time),
        launcher_{.program_name = std::move(program_name)} {
    node_.failure_domain = get_default_failure_domain();
  }

  /// Only the selected subcommand gets its options, since adding them takes time at every start. Returns it,
  /// or else `application`.
  const CLI::App& add_subcommands(CLI::App& application, std::string_view selected_name) {
    CLI::App* sequential =
        application.add_subcommand("sequential", "Run the search in one thread, with no runtime");
    CLI::App* run = application.add_subcommand("run", "Run the search on node processes of this machine");
    CLI::App* node = application.add_subcommand("node", "Run one node, which founds, joins or resumes a job");
    CLI::App* check =
        application.add_subcommand("check", "Compare runs under random crashes and leaves with `sequential`");
    CLI::App* replay =
        application.add_subcommand("replay", "Run only the task that failed a job, in one thread");
    if (selected_name == "sequential") {
      add_common_options(*sequential);
      add_parsed_option(*sequential, "--roll-back", "SCOPE",
                        "Roll back and repeat each `task`, or each `round`, as after a crash",
                        [this](const std::string& text) { rollback_scope_ = parse_rollback_scope(text); })
          ->excludes(get_runtime_name(*sequential, instances_option));
    } else if (selected_name == rollback_pass_command) {
      application.add_subcommand(rollback_pass_command)
          ->add_option("request", rollback_request_path_)
          ->required();
    } else if (selected_name == "check") {
      add_problem_options(*check, program_->describe_arguments(), problem_values_);
      add_check_options(*check, check_);
    } else if (selected_name == "run") {
      add_run_options(*run);
    } else if (selected_name == "node") {
      add_node_options(*node);
    } else if (selected_name == "replay") {
      add_text_option(*replay, "--job-dir", "DIR", "The job directory", node_.job_directory)->required();
    } else {
      return application;
    }
    return *application.get_subcommand(std::string(selected_name));
  }

  /// Present after run_command() for `replay`.
  [[nodiscard]] const std::optional<SavedBag>& get_failed_task() const { return failed_task_; }

  ExitCode run_command(const CLI::App& command) {
    if (command.get_name() == "sequential") {
      parse_problem(false);
      is_cancellable_ = time_limit_ > 0s || has_instances() || program_->find_progress_reporter();
      return report_only_result(run_sequential_search(*node_.problem));
    }
    if (command.get_name() == rollback_pass_command) {
      run_rollback_pass(*program_, rollback_request_path_);
      return ExitCode::success;
    }
    if (command.get_name() == "replay") {
      failed_task_ = load_failed_task(*program_, JobDirectory(node_.job_directory));
      return ExitCode::success;
    }
    if (command.get_name() == "check" || command.get_name() == "run") {
      require_reproducible_main_call();
    }
    if (command.get_name() == "check") {
      return run_check(check_, *program_, problem_values_,
                       [this](const Bytes& problem) { return run_sequential_search(problem); });
    }
    if (node_.is_job_check) {
      parse_problem();
      return compare_with_recorded_job(node_);
    }
    raise_descriptor_limit();
    if (node_.job.snapshot_interval == Duration{}) {
      node_.job.snapshot_interval = max_option_duration;
    }
    if (has_instances() && !is_given(command, checkpoint_option)) {
      node_.job.checkpoint_interval = instance_checkpoint_interval;
      node_.given_options.insert(checkpoint_option);
      launcher_.node_arguments.push_back(
          add_runtime_prefix(fmt::format("{}={}", checkpoint_option, instance_checkpoint_interval / 1ms)));
    }
    if (command.get_name() == "run") {
      return run_launcher_command(command);
    }
    if (has_problem_arguments() || uses_default_problem_ || problem_values_.empty()) {
      parse_problem();
    }
    set_default_worker_count(command, 1);
    start_time_limit();
    for (const char* option : recorded_options) {
      if (is_given(command, option)) {
        node_.given_options.insert(option);
      }
    }
    return run_node_command(program_, node_, start_time_);
  }

 private:
  void add_common_options(CLI::App& command) {
    add_problem_options(command, program_->describe_arguments(), problem_values_);
    add_text_option(command, instances_option, "FILE",
                    "Solve the problem of each line of FILE; other problem arguments are their defaults",
                    instances_path_);
    add_flag_option(command, "--json", "Print the result document on standard output", node_.prints_json);
    add_duration_option(command, "--time-limit-s",
                        "Suspend the job this long after the start, and report what it has found",
                        time_limit_, 1s, 0.001);
  }

  /// Requires install_signal_handlers().
  void start_time_limit() const {
    if (launcher_deadline_ != never) {
      set_time_limit(launcher_deadline_);
    }
    if (time_limit_ == 0s) {
      return;
    }
    Time deadline = start_time_ + time_limit_;
    if (!deadline_path_.empty()) {
      const Time unix_epoch = get_monotonic_time() - Duration(get_unix_time_ns());
      deadline = unix_epoch + Duration(establish_deadline(deadline_path_, (deadline - unix_epoch).count()));
    }
    set_time_limit(deadline);
  }

  CLI::Option* add_text_option(CLI::App& command, const std::string& name, const std::string& type_name,
                               const std::string& help, auto& target) {
    return add_parsed_option(command, name, type_name, help, [&target](const std::string& text) {
      if (text.empty()) {
        throw ArgumentError("the value is empty");
      }
      target = text;
    });
  }

  /// Adds the options that `run` and `node` share.
  void add_runtime_options(CLI::App& command) {
    add_common_options(command);
    add_text_option(command, "--job-dir", "DIR", "The job directory", node_.job_directory);
    add_flag_option(command, "--quiet", "Do not print how the job ended", node_.is_quiet);
    add_flag_option(command, "--job-check", "", node_.is_job_check)->group("");
    add_integer_option(command, "--workers",
                       "Compute threads of each node (default: its share of the allowed CPUs)",
                       node_.worker_count, 0, max_worker_count);
    add_parsed_option(command, "--listen", "HOST:PORT", "Address to listen at; port 0 selects a free port",
                      [this](const std::string& text) {
                        node_.listen_address = parse_address(text);
                        if (!node_.listen_address) {
                          throw ArgumentError(fmt::format("expected HOST:PORT, got '{}'", text));
                        }
                      });
    command.option_defaults()->group(node_group);
    CLI::Option* advertise =
        add_parsed_option(command, "--advertise", "HOST", "Host at which other nodes reach this one",
                          [this](const std::string& text) { node_.advertised_host = parse_host(text); });
    add_text_option(command, "--interface", "NAME_OR_SUBNET",
                    "Network to listen on and advertise, such as ib0 or 10.1.0.0/16", node_.network_interface)
        ->excludes(advertise);
    add_text_option(command, "--failure-domain", "NAME", "The rack (default: from SLURM_TOPOLOGY_ADDR)",
                    node_.failure_domain);
    add_token_option(command, node_.token);
    add_text_option(command, "--event-log", "FILE", "Append events to FILE as JSON lines",
                    node_.event_log_path);
    add_integer_option(command, "--replicas", "Copies of each shard (default: 3)", node_.job.replica_count, 1,
                       max_replica_count);
    add_duration_option(command, "--lease-ms", "Silence after which a node is evicted", node_.job.lease, 1ms,
                        50);
    add_duration_option(command, "--leave-timeout-ms", "Time allowed for a leave", node_.leave_timeout, 1ms,
                        1);
    add_duration_option(command, "--join-timeout-s", "Time allowed for a join", node_.join_timeout, 1s,
                        0.001);
    add_duration_option(command, "--recovery-timeout-s",
                        "Time allowed for unreachable replicas or voters to return",
                        node_.job.recovery_timeout, 1s, 0.001);
    add_duration_option(command, "--snapshot-interval-s", "Time between snapshots; 0 for no periodic ones",
                        node_.job.snapshot_interval, 1s, 0);
    add_duration_option(command, checkpoint_option, "Longest time between checkpoints",
                        node_.job.checkpoint_interval, 1ms, 1);
    add_integer_option(command, "--random-steals",
                       "Random victims that an idle node asks before it sleeps (default: 2)",
                       node_.job.random_steal_count, 0, 64);
    add_parsed_option(
        command, "--lifeline-graph", "NAME", "hypercube (default), hashed-rings or none",
        [this](const std::string& text) { node_.job.lifeline_graph = parse_lifeline_graph(text); });
    command.option_defaults()->group("Options");
  }

  static LifelineGraph parse_lifeline_graph(const std::string& name) {
    const std::map<std::string, LifelineGraph> graphs{{"hypercube", LifelineGraph::hypercube},
                                                      {"hashed-rings", LifelineGraph::hashed_rings},
                                                      {"none", LifelineGraph::none}};
    if (!graphs.contains(name)) {
      throw ArgumentError(fmt::format("expected hypercube, hashed-rings or none, got '{}'", name));
    }
    return graphs.at(name);
  }

  void add_node_options(CLI::App& command) {
    add_runtime_options(command);
    command.get_option("--job-dir")->required();
    add_seed_option(command, node_.seeds, command.get_option(get_runtime_name(command, "--token-file")));
    add_flag_option(command, "--default-problem",
                    "Found the job with the default problem if no problem argument is given",
                    uses_default_problem_);
    add_flag_option(command, "--temporary-job-dir", "", node_.is_job_directory_temporary)
        ->group("");  // For the launcher.
    add_text_option(command, "--deadline-file", "FILE", "", deadline_path_)->group("");
    add_parsed_option(command, "--launcher-deadline-ns", "N", "", [this](const std::string& text) {
      launcher_deadline_ = Time{} + Duration(parse_number<std::int64_t>(text, 0, INT64_MAX));
    })->group("");
    add_flag_option(command, "--prepared-job-dir", "", node_.is_job_directory_prepared)->group("");
    add_integer_option(command, "--initial-node-count", "", node_.job.initial_node_count, 1, UINT32_MAX)
        ->group("");
    add_integer_option(command, "--alias-port", "", node_.alias_port, 1, UINT16_MAX)->group("");
    add_text_option(command, "--requested-solution-path", "FILE", "", node_.solution_path)->group("");
  }

  void add_run_options(CLI::App& command) {
    add_runtime_options(command);
    add_integer_option(command, "--nodes", "Initial number of nodes (default: 1)", launcher_.node_count, 1,
                       max_node_count);
    add_parsed_option(command, "--schedule", "FILE", "When nodes join, leave, pause and crash",
                      [this](const std::string& path) {
                        launcher_.schedule = parse_schedule(read_file(path, max_schedule_size));
                      });
    add_flag_option(command, "--pin", "Pin each node to as many CPUs as it has workers",
                    launcher_.pins_nodes);
    add_text_option(command, "--process-log", "FILE",
                    "Append each start, signal and exit to FILE (default: DIR/processes.jsonl)",
                    launcher_.process_log_path);
    command.option_defaults()->group("Options for one launcher on each machine");
    CLI::Option* start_time =
        add_parsed_option(command, "--start-time", "UNIX_S", "Time 0 of the schedule (default: now)",
                          [this](const std::string& text) {
                            launcher_.start_unix_time_s = parse_number<double>(text, 0, 9e9);
                          });
    CLI::Option* hosts =
        add_parsed_option(command, "--hosts", "HOST,...", "All machines, in the same order for each launcher",
                          [this](const std::string& text) {
                            machine_.hosts = CLI::detail::split(text, ',');
                            std::ranges::transform(machine_.hosts, machine_.hosts.begin(), parse_host);
                          });
    CLI::Option* machine_index = add_integer_option(
        command, "--machine-index", "This machine's index in --hosts", machine_.machine_index, 0, UINT32_MAX);
    add_integer_option(command, "--base-port",
                       fmt::format("Port of a machine's first node (default: {})", default_base_port),
                       machine_.base_port, 1, 60000)
        ->needs(hosts)
        ->excludes(get_runtime_name(command, "--listen"));
    hosts->needs(start_time, machine_index, command.get_option(get_runtime_name(command, "--token-file")));
    machine_index->needs(hosts);
  }

  [[nodiscard]] bool has_instances() const { return !instances_path_.empty(); }

  void parse_problem(bool has_nodes = true, bool is_only_parser = false) {
    has_instances() ? parse_instance_arguments(*program_, instances_path_, problem_values_, node_)
                    : parse_problem_arguments(*program_, problem_values_, node_);
    verify_parsed_problem(*program_, problem_values_, node_, has_nodes, is_only_parser);
    verify_stored_derived_data(*program_, node_);
  }

  [[nodiscard]] bool has_problem_arguments() const {
    return has_instances() ||
           std::ranges::any_of(problem_values_, [](const auto& value) { return value.has_value(); });
  }

  void set_default_worker_count(const CLI::App& command, std::size_t local_node_count) {
    if (!is_given(command, "--workers")) {
      node_.worker_count =
          std::clamp<std::size_t>(get_allowed_cpus().size() / local_node_count, 1, max_worker_count);
    }
  }

  ResultDocument run_sequential_search(const Bytes& problem) {
    program_->load_problem(problem);
    const JobDefinition job{.fingerprints = {.program = get_program_fingerprint(),
                                             .problem = compute_fingerprint(problem),
                                             .invocation = node_.invocation},
                            .start_unix_time_ns = get_unix_time_ns(),
                            .solutions = {.path = program_->get_solution_path()}};
    const Time start_time = get_monotonic_time();
    std::optional<RepeatingProgram> repeating_program;
    if (rollback_scope_) {
      repeating_program.emplace(*program_, *rollback_scope_);
    }
    const CrashHandler crash_handler(print_crash);
    std::optional<SequentialCanceller> canceller;
    if (is_cancellable_) {
      install_signal_handlers();
      start_time_limit();
      canceller.emplace(repeating_program ? *repeating_program : *program_, job, node_.prints_json);
    }
    View view;
    try {
      SolutionDigest solutions;
      SequentialOutcome outcome =
          run_sequential_with_solutions(repeating_program ? *repeating_program : *program_, job, solutions);
      view.outcome = {.state = RunState::finished,
                      .text = SharedBytes(std::move(outcome.result_json)),
                      .statistics = {.task_count = outcome.task_count},
                      .solutions = solutions};
    } catch (const std::exception& error) {
      if (dynamic_cast<const InputError*>(&error) != nullptr && !program_->get_search_fingerprint()) {
        throw;  // It is from the construction of the search.
      }
      view.outcome = {.state = RunState::failed, .text = SharedBytes(describe_task_exception(error.what()))};
    }
    WorkStatistics& statistics = view.outcome.statistics;
    statistics.last_task_unix_time_ns = get_unix_time_ns();
    statistics.granted_worker_ns = (get_monotonic_time() - start_time) / 1ns;
    statistics.busy_worker_ns = statistics.granted_worker_ns;
    return make_result_document(view, job, statistics.last_task_unix_time_ns);
  }

  /// Prints a result that has no other copy, or else stores it.
  ExitCode report_only_result(const ResultDocument& result) const {
    disarm_write_signals();
    try {
      return report_result(result, node_.prints_json);
    } catch (const std::system_error& error) {
      print_diagnostic(error.what());
    }
    TemporaryDirectory directory("lifeline-job-");
    JobDirectory(directory.get_path()).record_result(result);
    directory.keep_directory();
    print_diagnostic(fmt::format("the result is in {}", (directory.get_path() / "result.json").string()));
    return ExitCode::failure;
  }

  ExitCode run_launcher_command(const CLI::App& command) {
    if (is_given(command, "--workers") && node_.worker_count == 0) {
      throw ArgumentError("--workers: a job needs at least 1 worker");
    }
    // Without problem arguments, `run` resumes the job that its directory holds.
    if (!has_problem_arguments() && !node_.job_directory.empty()) {
      read_problem_from_directory(node_);
    }
    if (!node_.problem) {
      parse_problem(true, machine_.hosts.empty());
    }
    for (const CLI::Option* option : command.get_options()) {
      if (option->get_group() == node_group && option->count() > 0) {
        launcher_.node_arguments.push_back(
            fmt::format("{}={}", option->get_name(), option->results().back()));
      }
    }
    std::size_t local_node_count = launcher_.node_count;
    if (is_given(command, "--hosts")) {
      configure_machine();
      local_node_count = machine_.get_local_index(launcher_.node_count - 1) + 1;
    }
    set_default_worker_count(command, local_node_count);
    launcher_.node_count_option = get_runtime_name(command, "--nodes");
    launcher_.node = node_;
    const std::string host = node_.network_interface.empty() ? "127.0.0.1" : resolve_interface_option(node_);
    launcher_.node.listen_address = node_.listen_address.value_or(HostAndPort{.host = host});
    install_signal_handlers();
    start_time_limit();
    return run_launcher(launcher_);
  }

  void configure_machine() {
    if (machine_.machine_index >= machine_.hosts.size()) {
      throw ArgumentError(fmt::format("--machine-index: {} is not below the number of --hosts, which is {}",
                                      machine_.machine_index, machine_.hosts.size()));
    }
    if (launcher_.schedule.selects_roles()) {
      throw ArgumentError("--schedule: 'coordinator' and 'voters' cannot be selected together with --hosts");
    }
    const std::string& host = machine_.hosts[machine_.machine_index];
    node_.listen_address = node_.listen_address.value_or(
        HostAndPort{.host = get_wildcard_host(host), .port = machine_.base_port});
    machine_.base_port = node_.listen_address->port;
    if (machine_.base_port == 0) {
      throw ArgumentError("--listen: the port must not be 0 together with --hosts");
    }
    launcher_.machine = machine_;
    if (node_.advertised_host.empty() && node_.network_interface.empty()) {
      launcher_.node_arguments.push_back(add_runtime_prefix("--advertise=" + host));
    }
  }

  std::shared_ptr<Program> program_;
  Time start_time_;
  ArgumentValues problem_values_;
  std::string instances_path_;
  bool uses_default_problem_ = false;
  bool is_cancellable_ = false;     ///< A signal makes the sequential search report what it has.
  std::string deadline_path_;       ///< From `lifeline submit`. See deadline_file.hpp.
  Time launcher_deadline_ = never;  ///< The time limit of the `run` that has started this node.
  Duration time_limit_{};           ///< 0 for none.
  NodeSettings node_;
  LauncherSettings launcher_;
  CheckSettings check_;
  std::optional<RollbackScope> rollback_scope_;
  std::string rollback_request_path_;
  std::optional<SavedBag> failed_task_;
  MachineShare machine_{.base_port = default_base_port};
};

int run_subcommand(const std::shared_ptr<Program>& program, const std::vector<std::string>& given_words) {
  link_libc_overrides();
  if (is_template_process()) {
    serve_template(*program);
  }
  const Time start_time = get_monotonic_time();
  const std::string_view command_name = given_words.size() > 1 ? std::string_view(given_words[1]) : "";
  set_single_threaded(!program->is_thread_safe() && command_name != "node");
  if (command_name == "node") {
    install_signal_handlers();
  }
  CLI::App application("A search that runs on an elastic cluster. Each subcommand has its own --help.");
  ProgramCommands commands(program, given_words.at(0), start_time);
  const auto run_command = [&commands](const CLI::App& command) {
    check_registered_types();
    // Before the problem's parsers, which run only on some nodes and may load libraries.
    get_program_fingerprint(command.get_name() == "run" || command.get_name() == "node");
    return commands.run_command(command);
  };
  const int exit_code = run_reporting_errors([&] {
    const std::vector<std::string> words =
        remove_runtime_prefixes(commands.add_subcommands(application, command_name), given_words);
    std::vector<const char*> word_pointers(words.size());
    std::ranges::transform(words, word_pointers.begin(),
                           [](const std::string& word) { return word.c_str(); });
    return run_command_line(application, static_cast<int>(words.size()), word_pointers.data(), run_command);
  });
  release_signals();
  if (command_name == "node") {
    restore_handled_signals();
  }
  // Outside of the exception handlers above.
  return commands.get_failed_task() ? to_number(replay_failed_task(*program, *commands.get_failed_task()))
                                    : exit_code;
}

}  // namespace

int run_program(std::shared_ptr<Program> program, int argc, const char* const* argv) {
  // The stack of the main thread cannot be enlarged, but has this much to spare.
  constexpr std::size_t max_main_value_size = std::size_t{1} << 20U;
  count_main_call();
  exit_if_child_has_served();
  destroy_previous_node();
  record_initial_memory(program.get(), __builtin_frame_address(0));
  const std::vector<std::string> words = begin_main_call(*program, {argv, argv + argc});
  if (program->get_template_command().empty()) {
    set_program_identity(program->get_type_name());
  }
  publish_floating_point_environment();
  program = add_instance_support(std::move(program));
  const std::size_t value_size = program->get_value_stack_size();
  set_default_stack_size(value_size);
  adapt_allocator_to_mapping_limit();
  int exit_code = 0;
  const auto run_command = [&] { exit_code = run_subcommand(program, words); };
  value_size <= max_main_value_size ? run_command() : call_on_new_stack(run_command);
  end_main_call(*program, exit_code);
  return exit_code;
}

}  // namespace lifeline::detail
