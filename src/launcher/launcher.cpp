#include "launcher/launcher.hpp"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <future>
#include <ranges>
#include <thread>
#include <utility>

#include "client/job_status.hpp"
#include "client/search_status.hpp"
#include "launcher/child_processes.hpp"
#include "launcher/job_monitors.hpp"
#include "launcher/problem_options.hpp"
#include "launcher/result_relay.hpp"
#include "os/console.hpp"
#include "os/destructor_wait.hpp"
#include "os/files.hpp"
#include "os/program_fingerprint.hpp"
#include "os/shell_quoting.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "program/mapped_files.hpp"
#include "runtime/run_storage.hpp"
#include "storage/failure_file.hpp"
#include "storage/progress_file.hpp"
#include "storage/recovery_files.hpp"
#include "storage/saved_work.hpp"
#include "storage/solution_location.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// From the end of the job to the kill of the nodes that have not exited.
constexpr Duration exit_timeout = 2s;
/// The nodes get the time limit for the joiners that outlive the launcher. The launcher's own must expire
/// first.
constexpr Duration node_time_limit_delay = 1s;
constexpr Duration role_query_timeout = 5s;
constexpr Duration result_poll_interval = 250ms;
constexpr Duration readiness_poll_interval = 2ms;
constexpr const char* process_log_name = "processes.jsonl";
constexpr std::size_t seed_count = 6;
constexpr std::uint32_t initial_seed_fan_out = 10;
/// Estimates of the time in which the initial nodes join.
constexpr Duration join_duration_per_node = 6ms;
constexpr Duration max_join_duration = 2s;
/// Each running node accepts two monitors of machines without nodes in this time.
constexpr Duration monitor_start_interval = 250ms;

std::string format_resume_command(const LauncherSettings& settings, const JobDirectory& directory) {
  std::string command =
      fmt::format("{} run {} {} --workers {} --job-dir {}", quote_for_shell(settings.program_name),
                  settings.node_count_option, settings.node_count, settings.node.worker_count,
                  quote_for_shell(directory.get_path()));
  for (const std::string& argument : settings.node_arguments) {
    command += ' ' + quote_for_shell(argument);
  }
  return command;
}

struct LaunchOutcome {
  bool have_nodes_succeeded = true;  ///< No node has failed since the latest exit with code 0 or 75.
  std::optional<ResultDocument> result;
  bool has_storage_error = false;  ///< `result` could not be stored, and the error has been printed.

  /// Sets `result` to what `record_result` returns. On a full disk the launcher must still print `document`.
  void store_result(const ResultDocument& document, const auto& record_result) {
    try {
      result = record_result(document);
    } catch (const SupersededError& error) {
      print_diagnostic(fmt::format("the end of run {} is not stored, because {}{}{}", document.run_number,
                                   error.what(), document.error.empty() ? "" : ": ", document.error));
    } catch (const std::system_error& error) {
      print_diagnostic(error.what());
      result = document;
      has_storage_error = true;
    }
  }
};

class Launcher {
 public:
  /// `relay` is null without --hosts.
  Launcher(const LauncherSettings& settings, const JobDirectory& directory, Fingerprints fingerprints,
           ResultRelay* relay)
      : settings_(settings),
        directory_(directory),
        fingerprints_(std::move(fingerprints)),
        relay_(relay),
        children_(settings.process_log_path.empty() ? directory.get_path() / process_log_name
                                                    : settings.process_log_path,
                  settings.node.worker_count),
        expander_(settings.schedule, settings.node_count),
        random_generator_(generate_random_number()),
        start_time_(get_monotonic_time()) {
    if (settings.start_unix_time_s) {
      start_time_ += from_seconds(*settings.start_unix_time_s) - Duration(get_unix_time_ns());
    }
  }

  /// Returns once no node remains and none is to start. The outcome has the result if that has been read.
  LaunchOutcome run_nodes() {
    while (true) {
      handle_signals();
      handle_exits();
      handle_remote_end();
      while (get_monotonic_time() >= get_next_action_time()) {
        if (!is_ready_for_action()) {
          start_time_ += get_monotonic_time() - get_next_action_time() + readiness_poll_interval;
        } else {
          apply_next_actions();
        }
      }
      update_storage_node();
      update_end_monitor();
      const bool awaits_nodes =
          is_schedule_active_ && (!has_started_ || expander_.has_pending_start() ||
                                  (settings_.machine && !has_node_error_ && !has_suspended_stayer_));
      if ((children_.get_children().empty() && !awaits_nodes) || is_kill_due()) {
        return std::move(outcome_);
      }
      const Time poll_time = must_poll_result() ? get_monotonic_time() + result_poll_interval : never;
      wait_for_notification(std::min({get_next_action_time(), kill_time_, poll_time}));
    }
  }

 private:
  [[nodiscard]] Time get_next_action_time() const {
    return is_schedule_active_ && expander_.get_next_time() != never ? start_time_ + expander_.get_next_time()
                                                                     : never;
  }

  /// A node that destroys its workers limits that time itself, unless it is stopped.
  bool is_kill_due() {
    const Time now = get_monotonic_time();
    if (now < kill_time_) {
      return false;
    }
    first_kill_time_ = std::min(first_kill_time_, now);
    const bool is_due = get_interrupt_count() > 1 || now >= first_kill_time_ + settings_.node.leave_timeout ||
                        std::ranges::none_of(std::views::values(children_.get_children()),
                                             is_awaiting_destructors, &ChildProcess::pid);
    kill_time_ = now + exit_timeout;
    return is_due;
  }

  /// Other processes can end the job, and without a running node no exit reports that.
  [[nodiscard]] bool must_poll_result() const {
    return has_read_error_ ||
           std::ranges::includes(paused_numbers_, std::views::keys(children_.get_children()));
  }

  /// True if the job should continue only when the user resumes it.
  [[nodiscard]] bool is_job_suspended() const {
    const std::optional<RunEnd> end = directory_.read_unchecked_state().run_end;
    return end && (end->kind == RunEndKind::suspended || end->kind == RunEndKind::blocked);
  }

  [[nodiscard]] bool is_ready_for_action() const {
    if (!settings_.is_ready_for_action) {
      return true;
    }
    std::vector<pid_t> pids;
    for (const auto& [number, child] : children_.get_children()) {
      pids.push_back(child.pid);
    }
    return settings_.is_ready_for_action(expander_.get_next_time(), pids);
  }

  /// Continues the paused nodes, since their `resume` actions no longer run.
  void stop_schedule(std::optional<Duration> kill_delay) {
    kill_time_ = std::min(kill_time_, kill_delay ? get_monotonic_time() + *kill_delay : never);
    is_schedule_active_ = false;
    for (const std::uint32_t number : std::exchange(paused_numbers_, {})) {
      children_.signal_child(number, SIGCONT, "resume");
    }
  }

  void handle_signals() {
    // No replacement can find a temporary directory, so its leavers need not wait for one.
    const bool is_last_launcher = is_leave_requested() && directory_.is_temporary() && !settings_.machine;
    if ((get_interrupt_count() > 0 || is_last_launcher) && !std::exchange(has_forwarded_interrupt_, true)) {
      children_.signal_all_children(SIGINT, "interrupt");
      stop_schedule(std::nullopt);  // A final snapshot may take any time.
    }
    if (get_interrupt_count() > 1) {
      stop_schedule(Duration{});
    }
    if (is_leave_requested() && !std::exchange(has_forwarded_leave_, true)) {
      children_.signal_all_children(SIGTERM, "leave");
      stop_schedule(settings_.node.leave_timeout + exit_timeout);
    }
  }

  /// The nodes survive an outage of the directory, and an exception would kill them.
  void poll_result() {
    try {
      outcome_.result = directory_.read_result();
      has_read_error_ = false;
    } catch (const std::system_error& error) {
      if (!std::exchange(has_read_error_, true)) {
        print_diagnostic(fmt::format("warning: {}", error.what()));
      }
    }
  }

  void handle_exits() {
    const std::vector<ChildExit> exits = children_.reap_children();
    if (outcome_.result || (exits.empty() && !must_poll_result())) {
      return;
    }
    poll_result();
    if (outcome_.result) {
      stop_schedule(exit_timeout);
      return;
    }
    if (!exits.empty()) {
      has_node_error_ = false;
      has_suspended_stayer_ = false;
    }
    for (const auto& [child, wait_status] : exits) {
      const bool has_exited = WIFEXITED(wait_status);
      const auto exit_code = static_cast<ExitCode>(WEXITSTATUS(wait_status));
      has_suspended_node_ |= has_exited && exit_code == ExitCode::suspended;
      has_suspended_stayer_ |= has_exited && exit_code == ExitCode::suspended && !child.is_leaving;
      if (has_exited ? exit_code == ExitCode::success || exit_code == ExitCode::suspended : child.is_killed) {
        outcome_.have_nodes_succeeded |= has_exited;
        continue;
      }
      const bool is_storage_node = child.instance.number == storage_instance.number;
      has_storage_node_ &= !is_storage_node || has_exited;
      const std::string failure = fmt::format(
          "node process {} ({}) {}", child.pid,
          is_storage_node ? "the storage node" : fmt::format("instance {}", child.instance.number),
          has_exited ? fmt::format("exited with code {}", to_number(exit_code))
                     : fmt::format("was ended by signal {} ({})", WTERMSIG(wait_status),
                                   ::strsignal(WTERMSIG(wait_status))));
      if (has_exited && exit_code == ExitCode::bad_input) {
        throw ArgumentError(failure);
      }
      print_diagnostic(failure);
      has_node_error_ |= has_exited && !child.is_leaving;
      outcome_.have_nodes_succeeded = false;
    }
    // Further nodes would most probably fail in the same way, or would undo the suspension.
    if (children_.get_children().empty() && !settings_.machine &&
        (has_node_error_ || (has_suspended_node_ && is_job_suspended()))) {
      stop_schedule(Duration{});
    }
  }

  /// A machine may have no node when the job ends.
  void handle_remote_end() {
    if (const std::optional<ResultDocument> result = relay_ != nullptr ? relay_->take_result() : std::nullopt;
        result && adopt_remote_result(*result)) {
      stop_schedule(exit_timeout);
    }
    if (!remote_end_.valid() || remote_end_.wait_for(0s) != std::future_status::ready) {
      return;
    }
    const std::optional<JobEnd> end = remote_end_.get();
    if (!end && !outcome_.result) {
      print_diagnostic("no member of the job answers");
      outcome_.have_nodes_succeeded = false;
    } else if (const auto* result = end ? std::get_if<ResultDocument>(&*end) : nullptr) {
      adopt_remote_result(*result);
    }
    stop_schedule(end ? exit_timeout : settings_.node.join_timeout);
  }

  /// Returns false for the result of a superseded run, whose successor continues on this machine (R65).
  bool adopt_remote_result(const ResultDocument& result) {
    if (!outcome_.result) {
      outcome_.store_result(result,
                            [this](const auto& document) { return directory_.record_result(document); });
      if (!outcome_.result) {
        return false;
      }
      // A node that is still joining has no member left to contact.
      children_.signal_all_children(SIGTERM, "leave");
    }
    return true;
  }

  /// Keeps the storage node of the first machine running for as long as the schedule has or will have a node,
  /// and then makes it suspend the job. One that a signal has ended starts again, and one that has exited has
  /// reported its reason.
  void update_storage_node() {
    if (!settings_.machine || settings_.machine->machine_index > 0 || !has_started_ || !is_schedule_active_) {
      return;
    }
    if (expander_.get_live_instances().empty() && !expander_.has_pending_start()) {
      if (!std::exchange(has_released_storage_node_, true)) {
        children_.signal_child(storage_instance.number, SIGINT, "interrupt");
      }
    } else if (!std::exchange(has_storage_node_, true)) {
      children_.start_child(storage_instance, make_node_arguments(0, *settings_.node.listen_address, {}), {});
    }
  }

  void apply_next_actions() {
    const auto resolve_role = [this](Selection role) {
      // The query can take seconds. It postpones the schedule, so that pauses and notices keep their length.
      const Time query_start_time = get_monotonic_time();
      std::vector<std::uint32_t> numbers = find_instances_with_role(role);
      start_time_ += get_monotonic_time() - query_start_time;
      return numbers;
    };
    for (const ScheduledAction& action : expander_.expand_next(resolve_role)) {
      if (!settings_.machine || settings_.machine->has_slot(action.instance.slot)) {
        apply_action(action);
      }
    }
    established_instances_ = expander_.get_live_instances();
    if (!std::exchange(has_started_, true)) {
      start_progress_monitor();
    }
  }

  void apply_action(const ScheduledAction& action) {
    const std::uint32_t number = action.instance.number;
    switch (action.kind) {
      case ActionKind::start:
        return start_node(action.instance);
      case ActionKind::leave:
        return children_.signal_child(number, SIGTERM, "leave");
      case ActionKind::kill:
        return children_.signal_child(number, SIGKILL, "kill");
      case ActionKind::crash:
        return children_.signal_child(number, SIGKILL, "crash");
      case ActionKind::pause:
        paused_numbers_.insert(number);
        return children_.signal_child(number, SIGSTOP, "pause");
      case ActionKind::resume:
        paused_numbers_.erase(number);
        return children_.signal_child(number, SIGCONT, "resume");
    }
  }

  [[nodiscard]] std::vector<std::string> make_node_arguments(std::uint32_t worker_count,
                                                             const HostAndPort& listen_address,
                                                             const std::vector<std::string>& options) const {
    std::vector<std::string> arguments{"node",      "--quiet",
                                       "--job-dir", directory_.get_path(),
                                       "--workers", std::to_string(worker_count),
                                       "--listen",  format_address(listen_address)};
    arguments.insert(arguments.end(), settings_.node_arguments.begin(), settings_.node_arguments.end());
    arguments.insert(arguments.end(), options.begin(), options.end());
    arguments.push_back(fmt::format("--initial-node-count={}", settings_.node_count));
    if (!settings_.node.solution_path.empty()) {
      arguments.push_back("--requested-solution-path=" + settings_.node.solution_path);
    }
    if (const Time deadline = get_time_limit(); deadline != never) {
      const Duration node_deadline = deadline + node_time_limit_delay - Time{};
      arguments.push_back(fmt::format("--launcher-deadline-ns={}", node_deadline.count()));
    }
    if (directory_.is_temporary()) {
      arguments.emplace_back("--temporary-job-dir");
    }
    std::ranges::transform(arguments, arguments.begin(), add_runtime_prefix);
    return arguments;
  }

  /// The initial nodes form a tree, so that the first machine is not the seed of all. Later ones ask nodes
  /// that have had time to join, and the storage node, which outlives them.
  std::vector<Address> choose_seeds(NodeInstance instance) {
    if (!has_started_) {
      return sample_addresses({{.slot = (instance.slot - 1) / initial_seed_fan_out}});
    }
    return sample_established_addresses();
  }

  void start_node(NodeInstance instance) {
    const std::uint32_t local_index =
        settings_.machine ? settings_.machine->get_local_index(instance.slot) : instance.slot;
    const std::uint32_t port_offset =
        settings_.machine ? settings_.machine->get_port_offset(instance.slot) : instance.slot;
    HostAndPort listen_address = *settings_.node.listen_address;
    if (listen_address.port + port_offset > UINT16_MAX) {
      throw ArgumentError(fmt::format("--listen: port {} plus the node's index {} exceeds {}",
                                      listen_address.port, port_offset, UINT16_MAX));
    }
    const bool is_slot_occupied = std::ranges::any_of(children_.get_children(), [&](const auto& child) {
      return child.second.instance.slot == instance.slot;
    });
    const std::uint16_t slot_port = listen_address.port == 0 ? 0 : listen_address.port + port_offset;
    listen_address.port = is_slot_occupied ? 0 : slot_port;
    std::vector<std::string> options;
    if (listen_address.port != slot_port) {  // Later nodes get the slot's port as a seed.
      options = {"--alias-port", std::to_string(slot_port)};
    }
    if (settings_.machine && settings_.machine->machine_index > 0) {
      options.emplace_back("--prepared-job-dir");
      for (const Address& seed : choose_seeds(instance)) {
        options.insert(options.end(), {"--seed", seed});
      }
    }
    std::vector<unsigned> cpus;
    const std::size_t cpu_count = settings_.pins_nodes ? std::max(settings_.node.worker_count, 1U) : 0;
    cpus.reserve(cpu_count);
    for (std::size_t index = 0; index < cpu_count; ++index) {
      cpus.push_back(allowed_cpus_[((local_index * cpu_count) + index) % allowed_cpus_.size()]);
    }
    children_.start_child(instance, make_node_arguments(settings_.node.worker_count, listen_address, options),
                          cpus);
  }

  std::vector<Address> sample_addresses(std::vector<NodeInstance> instances) {
    const MachineShare& machine = *settings_.machine;
    std::ranges::shuffle(instances, random_generator_);
    instances.resize(std::min(instances.size(), seed_count));
    std::vector<Address> addresses;
    addresses.reserve(instances.size());
    for (const NodeInstance& instance : instances) {
      addresses.push_back(format_address(
          {.host = machine.hosts[instance.slot % machine.hosts.size()],
           .port = static_cast<std::uint16_t>(machine.base_port + machine.get_port_offset(instance.slot))}));
    }
    return addresses;
  }

  std::vector<Address> sample_established_addresses() {
    std::vector<Address> addresses = sample_addresses(established_instances_);
    addresses.push_back(
        format_address({.host = settings_.machine->hosts.front(), .port = settings_.machine->base_port}));
    return addresses;
  }

  JobLocation make_job_location() {
    if (settings_.machine) {
      return {.seeds = sample_established_addresses(),
              .token = settings_.node.token,
              .fingerprints = fingerprints_};
    }
    return {.directory = directory_, .token = settings_.node.token};
  }

  void start_progress_monitor() {
    if (::isatty(STDERR_FILENO) != 0) {
      progress_thread_ = start_progress_line(make_job_location());
    }
  }

  /// Only a machine without nodes follows the job, since that traffic would slow its workers.
  void update_end_monitor() {
    if (!settings_.machine || !has_started_ || !is_schedule_active_) {
      return;
    }
    if (!children_.get_children().empty()) {
      end_monitor_thread_ = {};
      remote_end_ = {};
    } else if (!end_monitor_thread_.joinable()) {
      // Until the initial nodes have joined, only the first machine answers, and all monitors would load it.
      const Duration join_duration =
          std::min(settings_.node_count * join_duration_per_node, max_join_duration);
      // Hundreds of machines may wait for the joins of a job that has a single node. Until their monitors
      // start, `relay_` passes them a result.
      const auto node_count = std::max<std::size_t>({established_instances_.size(), settings_.node_count, 1});
      const auto rank = static_cast<Duration::rep>(settings_.machine->machine_index / (2 * node_count));
      const Duration delay =
          start_time_ + join_duration + (rank * monitor_start_interval) - get_monotonic_time();
      remote_end_promise_ = {};
      remote_end_ = remote_end_promise_.get_future();
      end_monitor_thread_ = start_end_monitor(make_job_location(), delay, settings_.node.join_timeout,
                                              [this](std::optional<JobEnd> end) {
                                                remote_end_promise_.set_value(std::move(end));
                                                send_notification();
                                              });
    }
  }

  std::vector<std::uint32_t> find_instances_with_role(Selection role) {
    std::vector<std::uint32_t> numbers;
    try {
      JobClient client(make_job_location());
      const JobStatus status = StatusCollector(client).collect_status(role_query_timeout);
      for (const MemberStatus& member : status.members) {
        const bool has_role =
            role == Selection::voters ? status.run->view.is_voter(member.member.id) : member.is_coordinator();
        for (const auto& [number, child] : children_.get_children()) {
          if (has_role && std::cmp_equal(child.pid, member.member.process.pid)) {
            numbers.push_back(number);
          }
        }
      }
      if (numbers.empty() && status.run) {
        print_diagnostic("a rule of the schedule selects no node, because none of them has its role now");
      }
    } catch (const std::runtime_error& error) {
      print_diagnostic(fmt::format("a rule of the schedule selects no node: {}", error.what()));
    }
    return numbers;
  }

  const LauncherSettings& settings_;
  const JobDirectory& directory_;
  Fingerprints fingerprints_;
  ResultRelay* relay_;
  ChildProcesses children_;
  ScheduleExpander expander_;
  std::vector<unsigned> allowed_cpus_ = get_allowed_cpus();
  std::mt19937_64 random_generator_;
  std::vector<NodeInstance> established_instances_;  ///< Those that were live before the current actions.
  std::set<std::uint32_t> paused_numbers_;
  Time start_time_;
  Time kill_time_ = never;
  Time first_kill_time_ = never;  ///< Before is_kill_due() has postponed it.
  LaunchOutcome outcome_;
  bool is_schedule_active_ = true;
  bool has_started_ = false;
  bool has_storage_node_ = false;  ///< It is running, or has exited by itself.
  bool has_released_storage_node_ = false;
  /// One of the latest exits was an error. After a mere death or a failed leave, the job may go on.
  bool has_node_error_ = false;
  bool has_read_error_ = false;
  bool has_suspended_node_ = false;
  /// One of the latest exits had code 75 without a notice, so the job is suspended or has been unreachable
  /// for the join timeout.
  bool has_suspended_stayer_ = false;
  bool has_forwarded_interrupt_ = false;
  bool has_forwarded_leave_ = false;
  std::promise<std::optional<JobEnd>> remote_end_promise_;
  std::future<std::optional<JobEnd>> remote_end_;
  std::jthread progress_thread_;
  std::jthread end_monitor_thread_;
};

/// Nodes that the launcher has not started may be members too.
bool has_running_member(const LauncherSettings& settings, const JobDirectory& directory) {
  constexpr Duration attempt_timeout = 100ms;
  JobClient client({.directory = directory, .token = settings.node.token});
  for (const Time deadline = get_monotonic_time() + role_query_timeout; get_monotonic_time() < deadline;) {
    try {
      const std::optional<RunDescription> run = client.fetch_description(attempt_timeout);
      return run && (!run->view.has_ended() || is_restarting(run->view));
    } catch (const JobUnreachableError&) {
      if (std::ranges::all_of(directory.read_state().contacts.value_or(RunContacts{}).addresses,
                              [&](const Address& address) { return client.is_absent(address); })) {
        break;
      }
    }
  }
  return false;
}

void record_launched_job(const LauncherSettings& settings, const JobDirectory& directory,
                         std::uint32_t run_number, const Fingerprints& fingerprints) {
  // The wait for --start-time is no part of the job's elapsed time.
  const std::uint64_t start_unix_time_ns = std::max<std::uint64_t>(
      get_unix_time_ns(), from_seconds(settings.start_unix_time_s.value_or(0)).count());
  try {
    directory.restrict_to_run(run_number)
        .record_job({.fingerprints = fingerprints, .start_unix_time_ns = start_unix_time_ns},
                    *settings.node.problem);
  } catch (const SupersededError&) {  // NOLINT(bugprone-empty-catch): the founder of that run records it.
  }
}

LaunchOutcome launch_nodes(const LauncherSettings& settings, const JobDirectory& directory,
                           std::uint32_t run_number, const Fingerprints& fingerprints, ResultRelay* relay) {
  // The nodes take the problem from here, so an input file is read once and may be a pipe.
  record_launched_job(settings, directory, run_number, fingerprints);
  return Launcher(settings, directory, fingerprints, relay).run_nodes();
}

/// For a machine whose nodes all join by seeds, while `directory` holds the runs of some job. That need not
/// be the job of the seeds, so the nodes get a directory of their own (R71).
LaunchOutcome launch_nodes_beside_job(LauncherSettings settings, const JobDirectory& directory,
                                      const Fingerprints& fingerprints, ResultRelay* relay) {
  if (settings.process_log_path.empty()) {
    settings.process_log_path = directory.get_path() / process_log_name;
  }
  TemporaryDirectory temporary_directory("lifeline-job-");
  const JobDirectory node_directory(temporary_directory.get_path(), true);
  LaunchOutcome outcome = launch_nodes(settings, node_directory, 0, fingerprints, relay);
  if (const std::optional<ResultDocument> result = std::exchange(outcome.result, std::nullopt)) {
    outcome.store_result(*result,
                         [&](const auto& document) { return directory.record_private_result(document, {}); });
  }
  if (read_failure_record(node_directory)) {
    temporary_directory.keep_directory();  // The node has printed the command for `replay`.
  }
  return outcome;
}

/// True if a run has been suspended between the two states. An earlier end says nothing about later nodes.
/// A run without contacts never had a member, so its end records the failure of its founder. Those of a
/// FounderHeartbeat have no lease, and do not count.
bool has_new_suspension(const DirectoryState& initial_state, const DirectoryState& state) {
  const bool is_end_new = !initial_state.run_end || state.run_number > initial_state.run_number;
  const bool has_had_member = state.contacts && state.contacts->lease_ms != 0;
  return is_end_new && has_had_member && state.run_end && state.run_end->kind != RunEndKind::restarting;
}

ExitCode run_job(const LauncherSettings& settings, const JobDirectory& directory) {
  directory.create_directory();
  const Bytes& problem = *settings.node.problem;
  const Fingerprints fingerprints{.program = get_program_fingerprint(),
                                  .problem = compute_fingerprint(problem),
                                  .mapped_files = list_mapped_files(),
                                  .invocation = settings.node.invocation};
  const DirectoryState initial_state = directory.read_state();
  DirectoryState state = initial_state;
  directory.check_fingerprints(state, fingerprints);
  const bool joins_by_seeds = settings.machine && settings.machine->machine_index > 0;
  // `lifeline restart` takes back such an end only in the founder's directory, so that launcher decides.
  const bool has_revocable_end =
      settings.machine && state.result && state.result->state != RunState::finished;
  if (has_revocable_end && joins_by_seeds && state.run_number == 0) {
    directory.delete_result();
    state.result.reset();
  }
  const bool had_result = state.result.has_value();
  std::optional<ResultRelay> relay;
  if (settings.machine && (!had_result || has_revocable_end)) {
    relay.emplace(settings, fingerprints);
  }
  LaunchOutcome outcome;
  if (had_result) {
    verify_output_files(directory, *state.result, settings.node.solution_path);
    if (!settings.node.is_quiet) {
      announce_stored_result(*state.result);
    }
  } else {
    directory.check_ownership();
    SnapshotCatalog(directory).check_directory(state);
    ResultRelay* const relay_pointer = relay ? &*relay : nullptr;
    outcome = joins_by_seeds && state.run_number > 0
                  ? launch_nodes_beside_job(settings, directory, fingerprints, relay_pointer)
                  : launch_nodes(settings, directory, state.run_number, fingerprints, relay_pointer);
    state.result = std::move(outcome.result);
  }
  if (!state.result) {
    state = directory.read_state();
  }
  directory.check_fingerprints(state,
                               fingerprints);  // The path may have been given to another job meanwhile.
  if (state.result) {
    const ExitCode exit_code = settings.node.is_quiet
                                   ? state.result->get_exit_code()
                                   : report_result(*state.result, settings.node.prints_json);
    if (state.result->state == RunState::cancelled && !settings.node.is_quiet && !settings.node.prints_json) {
      print_stored_progress(make_final_status(*state.result), directory, false);
    }
    if (relay) {
      relay->serve_result(*state.result);
    }
    if (!had_result && !joins_by_seeds) {
      complete_solution_check(directory, *state.result);
    }
    return outcome.has_storage_error ? ExitCode::failure : exit_code;
  }
  if (settings.machine && !joins_by_seeds && state.run_end && state.run_end->kind == RunEndKind::blocked) {
    print_diagnostic(fmt::format("the job is suspended: {}", state.run_end->cause));
    return ExitCode::suspended;
  }
  const bool is_suspended = !joins_by_seeds && has_new_suspension(initial_state, state);
  if (!is_suspended && !outcome.have_nodes_succeeded && get_interrupt_count() == 0) {
    print_diagnostic("no node remains, and the job has no result");
    return ExitCode::failure;
  }
  if (settings.node.is_quiet) {
    return ExitCode::suspended;
  }
  const std::string cause =
      has_reached_time_limit() ? time_limit_cause : state.run_end.value_or(RunEnd{}).cause;
  if (settings.machine) {
    print_diagnostic(
        is_suspended ? fmt::format("the job is suspended: {}; {}; to resume it, run the same command again",
                                   state.run_end->cause, describe_saved_work(directory))
                     : "this machine has no node left, and the job has no result");
    if (is_suspended || (!joins_by_seeds && has_reached_time_limit())) {
      print_suspended_progress(cause, directory, settings.node.prints_json);
    }
    return is_leave_requested() ? ExitCode::success : ExitCode::suspended;
  }
  if (!state.run_end && get_interrupt_count() == 0 && has_running_member(settings, directory)) {
    print_diagnostic("no node of this launcher remains, and the job continues on other nodes");
    return is_leave_requested() ? ExitCode::success : ExitCode::suspended;
  }
  print_diagnostic(fmt::format("the job is suspended{}; {}; to resume it, run:\n  {}",
                               state.run_end ? ": " + state.run_end->cause : " without a final snapshot",
                               describe_saved_work(directory), format_resume_command(settings, directory)));
  print_suspended_progress(cause, directory, settings.node.prints_json);
  return ExitCode::suspended;
}

/// Keeps a temporary directory that holds the only copy of a result, of the search's progress, of clients'
/// updates or of a failed task.
void keep_if_needed(const LauncherSettings& settings, TemporaryDirectory& temporary_directory,
                    bool has_reported_end) {
  const JobDirectory directory(temporary_directory.get_path());
  const DirectoryState state = directory.read_state();
  if (state.result && state.result->state == RunState::finished && !has_reported_end) {
    temporary_directory.keep_directory();
    print_diagnostic(fmt::format("the result is in {}", (directory.get_path() / "result.json").string()));
  } else if ((!state.result || state.result->state == RunState::failed) &&
             RecoveryFiles(directory).has_snapshot(state.run_number)) {
    temporary_directory.keep_directory();
    print_diagnostic(
        fmt::format("the job has a snapshot; to resume it, run:\n  lifeline restart "
                    "--job-dir {}\n  {}",
                    quote_for_shell(directory.get_path()), format_resume_command(settings, directory)));
  } else if ((!state.result || state.result->state == RunState::failed) && read_failure_record(directory)) {
    temporary_directory.keep_directory();  // The node has printed the command for `replay`.
  }
}

}  // namespace

ExitCode run_launcher(const LauncherSettings& settings) {
  if (!settings.node.job_directory.empty()) {
    return run_job(settings, JobDirectory(settings.node.job_directory));
  }
  TemporaryDirectory temporary_directory("lifeline-job-");
  const JobDirectory directory(temporary_directory.get_path(), true);
  ExitCode exit_code = ExitCode::failure;
  try {
    exit_code = run_job(settings, directory);
  } catch (...) {
    keep_if_needed(settings, temporary_directory, false);
    throw;
  }
  if (exit_code == ExitCode::suspended) {
    temporary_directory.keep_directory();
  } else if (exit_code != ExitCode::success || is_leave_requested()) {  // Else the result is printed.
    keep_if_needed(settings, temporary_directory, true);
  }
  return exit_code;
}

}  // namespace lifeline::detail
