#include "succession/succession_simulation.hpp"

#include <fmt/format.h>

#include <deque>

#include "os/system.hpp"
#include "runtime/job_reopening.hpp"
#include "succession/fault_plan.hpp"
#include "succession/model_host.hpp"

namespace lifeline::detail::succession {
namespace {

using namespace std::chrono_literals;

constexpr Duration max_fault_duration = 40s;
constexpr const char* seed_token = "0123456789abcdef0123456789abcdef";
constexpr std::array call_names{"open",  "read", "status", "list", "lock",   "create",
                                "write", "sync", "mkdir",  "link", "rename", "remove"};

struct Outage {
  Time end_time{};
  int error_number = 0;
};

class SuccessionSimulation {
 public:
  explicit SuccessionSimulation(const SuccessionOptions& options)
      : options_(&options), random_(options.seed) {}

  SuccessionOutcome run_phases() {
    trace_event(fmt::format("{}, {} nodes, calls of {:g} s, renames of {:g} s",
                            is_nfs_ ? "NFS" : "local disk", node_count_, to_seconds(call_duration_),
                            to_seconds(rename_duration_)));
    run_until(fault_end_time_, [this] { perform_random_action(); });
    trace_event("the faults end");
    world_.isolated_processes.clear();
    world_.total_task_count = 0;
    for (const std::shared_ptr<ModelRun>& run : world_.runs) {
      world_.total_task_count = std::max(world_.total_task_count, run->state.value_or(JobState{}).task_count);
    }
    world_.total_task_count += 30;
    // Members with seeds may have run many tasks that no snapshot holds, and one node may have to repeat
    // them.
    const Duration repetition_time =
        options_->has_seed_members ? 300ms * static_cast<std::int64_t>(world_.total_task_count) : 0ms;
    const Duration timeout =
        max_fault_duration + 120s + (100 * rename_duration_) + (2000 * call_duration_) + repetition_time;
    if (!run_until(fault_end_time_ + timeout, [] {})) {
      checker_.report_violation("liveness",
                                fmt::format("no result {:g} s after the faults", to_seconds(timeout)));
    }
    const std::optional<std::string> violation = checker_.get_violation();
    for (Process& process : processes_) {
      kill_process(process.state, false);
    }
    join_processes();
    return {.violation = violation,
            .call_count = call_count_,
            .run_count = world_.runs.size(),
            .private_run_count =
                static_cast<std::uint64_t>(std::ranges::count_if(world_.runs, &ModelRun::is_private)),
            .acknowledgement_count = world_.acknowledgement_count};
  }

 private:
  enum class ProcessKind : std::uint8_t { node, seed_member, tool };

  struct Process {
    SimulatedProcess state;
    ProcessKind kind = ProcessKind::node;
    std::thread thread;
  };

  /// Keeps nodes running, as a cluster manager does. Returns false if the time ends before the simulation.
  bool run_until(Time end_time, const std::function<void()>& perform_action) {
    while (get_monotonic_time() < end_time) {
      join_processes();
      if (checker_.get_violation() || (checker_.is_finished() && count_processes(ProcessKind::node) == 0)) {
        return true;
      }
      if (checker_.get_stored_result() && !checker_.is_finished() &&
          count_processes(ProcessKind::tool) == 0) {
        start_restart_command();
      } else if (!checker_.is_finished() && count_processes(ProcessKind::node) < node_count_ &&
                 get_monotonic_time() >= node_return_time_) {
        start_node();
      }
      if (!checker_.is_finished() && count_processes(ProcessKind::seed_member) < seed_member_count_) {
        start_seed_member();
      }
      perform_action();
      scheduler_.sleep_for(random_.draw_log_uniform_duration(1ms, 3s));
    }
    return false;
  }

  void join_processes() {
    for (Process& process : processes_) {
      if (process.state.is_dead && process.thread.joinable()) {
        scheduler_.join_thread(process.thread);
      }
    }
  }

  /// Ignores paused nodes during the faults, so that others take their place.
  [[nodiscard]] std::size_t count_processes(ProcessKind kind) const {
    const Time now = get_monotonic_time();
    const bool counts_paused = kind == ProcessKind::tool || checker_.is_finished() || now >= fault_end_time_;
    return std::ranges::count_if(processes_, [&](const Process& process) {
      return process.kind == kind && !process.state.is_dead &&
             (counts_paused || process.state.resume_time <= now);
    });
  }

  void start_process(ProcessKind kind, std::function<void()> run_main) {
    Process& process = processes_.emplace_back();
    process.kind = kind;
    process.state = {.index = static_cast<std::uint32_t>(processes_.size()),
                     .machine_index = is_nfs_ ? random_.draw_integer(1U, 4U) : 1};
    process.thread = scheduler_.start_process_thread(process.state, std::move(run_main));
  }

  void start_node() {
    NodeSettings settings{
        .job_directory = directory_.get_path(),
        .job = {.recovery_timeout = recovery_timeout_, .snapshot_interval = snapshot_interval_},
        .join_timeout = 24h};
    if (!checker_.has_saved_work() || random_.draw_boolean(0.5)) {
      settings.problem = "problem";
    }
    if (options_->has_seed_members) {
      settings.token = seed_token;
    }
    start_node_process(ProcessKind::node, std::move(settings));
  }

  /// Some use the shared directory as their own, as the launcher of the first machine does with their result.
  void start_seed_member() {
    start_node_process(
        ProcessKind::seed_member,
        {.job_directory = random_.draw_boolean(0.3) ? directory_.get_path()
                                                    : std::filesystem::path(mount_point) /
                                                          fmt::format("private-{}", processes_.size()),
         .seeds = {fixed_seed},
         .token = seed_token,
         .join_timeout = 24h});
  }

  void start_node_process(ProcessKind kind, NodeSettings settings) {
    start_process(kind, [this, settings = std::move(settings)] {
      ModelHost host(world_, settings, construction_duration_);
      host.run_process();
      kill_process(scheduler_.get_current_process(), false);
    });
  }

  void start_restart_command() {
    start_process(ProcessKind::tool, [this] {
      SimulatedProcess& process = scheduler_.get_current_process();
      const std::uint32_t last_run_number = checker_.get_last_run_number();
      trace_event("runs `lifeline restart`");
      try {
        const std::vector<std::string> warnings =
            reopen_job(directory_, {}, [&](const DirectoryState& state) {
              scheduler_.sleep_for(min_stale_timeout);
              return directory_.read_state().contacts != state.contacts;
            });
        trace_event(fmt::format("reopens the job with {} warnings", warnings.size()));
        if (!process.is_dead) {
          checker_.on_reopened_job(last_run_number);
        }
      } catch (const std::runtime_error& error) {
        trace_event(error.what());
      }
      kill_process(process, false);
    });
  }

  void perform_random_action() {
    if (get_monotonic_time() < node_return_time_ && !world_.runs.empty() && random_.draw_boolean(0.05)) {
      trace_event("a shard is lost");
      world_.runs.back()->end_run(RunState::lost, true);
    }
    if (options_->choose_fault || !random_.draw_boolean(action_probability_)) {
      return;
    }
    const std::shared_ptr<ModelRun> run =
        world_.runs.empty() ? std::make_shared<ModelRun>() : world_.runs.back();
    std::vector<std::pair<const char*, std::function<void()>>> actions{
        {"a shard is lost", [&] { run->end_run(RunState::lost, true); }},
        {"the job is suspended", [&] { run->end_run(RunState::suspended); }},
        {"the job is cancelled", [&] { run->end_run(RunState::cancelled); }},
        {"the operator restarts the job", [&] { start_restart_command(); }},
        {"a node is added", [&] { start_node(); }},
        {"all processes pause", [&] { pause_processes(); }},
        {"the partition heals", [&] { world_.isolated_processes.clear(); }},
        {"a partition begins", [&] { isolate_processes(); }}};
    if (options_->has_seed_members) {
      actions.insert(actions.end(), 4,
                     {"the nodes with the directory leave", [&] { remove_directory_nodes(*run); }});
    }
    const auto& [description, perform_action] = random_.draw_element(actions);
    trace_event(description);
    perform_action();
  }

  void remove_directory_nodes(ModelRun& run) {
    node_return_time_ = get_monotonic_time() + draw_fault_duration();
    for (Process& process : processes_) {
      if (process.kind == ProcessKind::node) {
        kill_process(process.state, false);
      }
    }
    if (!std::ranges::all_of(run.members, &ModelMember::has_shared_directory) && !run.view->has_ended()) {
      std::erase_if(run.members, [](const ModelMember& member) { return member.has_shared_directory; });
      run.update_view();
    }
  }

  void isolate_processes() {
    const double share = random_.draw_element({0.5, 1.0});
    for (const Process& process : processes_) {
      if (random_.draw_boolean(share)) {
        world_.isolated_processes.insert(process.state.index);
      }
    }
  }

  Duration draw_fault_duration() {
    return random_.draw_boolean(0.3) ? random_.draw_log_uniform_duration(1ms, max_fault_duration)
                                     : random_.draw_duration(3s, max_fault_duration / 2);
  }

  void pause_processes() {
    const Time end_time = get_monotonic_time() + draw_fault_duration();
    for (Process& process : processes_) {
      process.state.resume_time = std::max(process.state.resume_time, end_time);
    }
  }

  void kill_process(SimulatedProcess& process, bool has_machine_failed) {
    if (!std::exchange(process.is_dead, true)) {
      file_system_.release_descriptors(process, has_machine_failed);
      if (has_machine_failed && is_nfs_) {
        world_.silent_processes.insert(process.index);
      }
    }
  }

  void fail_machine(std::uint32_t machine_index) {
    for (Process& process : processes_) {
      if (process.state.machine_index == machine_index) {
        kill_process(process.state, true);
      }
    }
    if (!is_nfs_) {
      file_system_.lose_power();
      checker_.on_power_loss();
    }
  }

  CallFault on_call(const FileCall& call) {
    ++call_count_;
    checker_.check_files();
    SimulatedProcess& process = scheduler_.get_current_process();
    std::optional<FaultKind> kind;
    if (get_monotonic_time() < fault_end_time_) {
      kind = options_->choose_fault ? options_->choose_fault(call) : fault_plan_.draw_fault(call, process);
    }
    CallFault fault = kind ? inject_fault(*kind, call, process) : CallFault{};
    scheduler_.sleep_for(call.kind == CallKind::rename && rename_duration_ > 0s
                             ? rename_duration_
                             : random_.draw_duration({}, 2 * call_duration_));
    checker_.check_files();
    if (const Outage& outage = outages_[process.machine_index];
        get_monotonic_time() < outage.end_time && can_fail(call.kind, outage.error_number)) {
      fault = {.error_number = outage.error_number};
    }
    process.has_seen_error |=
        fault.error_number != 0 && fault.error_number != ENOENT && fault.error_number != EEXIST;
    if (options_->mutate_call) {
      options_->mutate_call(call, fault);
    }
    if (options_->traces_calls || fault.error_number != 0) {
      trace_call(call, fault.error_number == 0 ? ""
                                               : fmt::format("gets error {}{}", fault.error_number,
                                                             fault.has_effect ? " after its effect" : ""));
    }
    return fault;
  }

  static bool can_fail(CallKind kind, int error_number) {
    return error_number != ENOSPC || (kind >= CallKind::create && kind != CallKind::remove);
  }

  CallFault inject_fault(FaultKind kind, const FileCall& call, SimulatedProcess& process) {
    switch (kind) {
      case FaultKind::pause:
        trace_call(call, "pauses");
        process.resume_time = get_monotonic_time() + draw_fault_duration();
        break;
      case FaultKind::pause_of_all:
        trace_call(call, "pauses with all others");
        pause_processes();
        break;
      case FaultKind::end_of_job:
        if (!world_.runs.empty() && world_.runs.back()->state && call.kind >= CallKind::create) {
          trace_event("the latest run ends the job");
          world_.runs.back()->end_run(random_.draw_element({RunState::finished, RunState::cancelled}));
        }
        [[fallthrough]];
      case FaultKind::overtaking:
        trace_call(call, "pauses, and all others resume");
        for (Process& other : processes_) {
          other.state.resume_time = {};
        }
        process.resume_time = get_monotonic_time() + draw_fault_duration();
        break;
      case FaultKind::slow_call:
        trace_call(call, "blocks");
        scheduler_.sleep_for(draw_fault_duration());
        break;
      case FaultKind::kill:
        trace_call(call, "is killed");
        kill_process(process, false);
        break;
      case FaultKind::machine_failure:
        trace_call(call, "loses its machine");
        fail_machine(process.machine_index);
        break;
      case FaultKind::error:
        return draw_error(call, process);
      case FaultKind::repeated_request:
        if (is_nfs_ && call.kind >= CallKind::mkdir) {
          return {.error_number = call.kind >= CallKind::rename ? ENOENT : EEXIST, .has_effect = true};
        }
    }
    return {};
  }

  CallFault draw_error(const FileCall& call, const SimulatedProcess& process) {
    const int error_number = random_.draw_element({EIO, ENOSPC, is_nfs_ ? ESTALE : EIO});
    if (random_.draw_boolean(0.2)) {
      outages_[process.machine_index] = {.end_time = get_monotonic_time() + draw_fault_duration(),
                                         .error_number = error_number};
    }
    return {.error_number = can_fail(call.kind, error_number) ? error_number : EIO,
            .has_effect = is_nfs_ && error_number == EIO && random_.draw_boolean(0.3)};
  }

  void trace_call(const FileCall& call, std::string_view event) {
    if (options_->trace != nullptr) {
      trace_event(fmt::format("  {} {} {}", call_names.at(to_number(call.kind)),
                              call.path.string().substr(mount_point.size()), event));
    }
  }

  void trace_event(std::string_view event) {
    if (const SimulatedProcess& process = scheduler_.get_current_process();
        options_->trace != nullptr && !process.is_dead) {
      *options_->trace << fmt::format("{:10.6f} p{}/m{} {}\n", to_seconds(get_monotonic_time() - start_time_),
                                      process.index, process.machine_index, event);
    }
  }

  const SuccessionOptions* options_;
  Random random_;
  ThreadScheduler scheduler_{random_};
  Time start_time_ = get_monotonic_time();

  bool is_nfs_ = random_.draw_boolean(0.6);
  std::size_t node_count_ = random_.draw_element<std::size_t>({1, 1, 2, 3, 4});
  Duration call_duration_ = random_.draw_log_uniform_duration(20us, 10ms);
  Duration rename_duration_ = random_.draw_boolean(0.03) ? random_.draw_duration(1s, 7s) : 0s;
  Duration construction_duration_ = random_.draw_boolean(0.2) ? random_.draw_duration(0s, 8s) : 0s;
  Duration recovery_timeout_ = random_.draw_element<Duration>({5s, 5s, 30s});
  Duration snapshot_interval_ = random_.draw_element<Duration>({1s, 4s, 20s});
  double action_probability_ = random_.draw_element({options_->has_seed_members ? 0.1 : 0.0, 0.05, 0.2});
  Time fault_end_time_ = start_time_ + random_.draw_duration(10s, 90s);
  std::size_t seed_member_count_ = options_->has_seed_members ? random_.draw_integer<std::size_t>(1, 5) : 0;
  Time node_return_time_{};  ///< No node with the directory is replaced before it.

  FaultPlan fault_plan_{random_};
  std::map<std::uint32_t, Outage> outages_;  ///< By machine.
  ModelFileSystem file_system_{scheduler_, random_, is_nfs_,
                               [this](const FileCall& call) { return on_call(call); }};
  JobDirectory directory_{std::filesystem::path(mount_point) / "job"};
  SuccessionChecker checker_{file_system_, directory_};
  World world_{.random = &random_,
               .scheduler = &scheduler_,
               .checker = &checker_,
               .trace_event = [this](std::string_view event) { trace_event(event); },
               .total_task_count = random_.draw_element<std::uint64_t>({20, 100, UINT64_MAX}),
               .update_probability = random_.draw_element({0.0, 0.2, 0.8, 0.8})};
  std::deque<Process> processes_;
  std::uint64_t call_count_ = 0;
};

}  // namespace

SuccessionOutcome simulate_succession(const SuccessionOptions& options) {
  return SuccessionSimulation(options).run_phases();
}

}  // namespace lifeline::detail::succession
