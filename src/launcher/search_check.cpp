#include "launcher/search_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <sstream>

#include "client/job_client.hpp"
#include "launcher/launcher.hpp"
#include "launcher/result_comparison.hpp"
#include "launcher/rollback_check.hpp"
#include "lifeline/skeletons/undo_verifier.hpp"
#include "os/console.hpp"
#include "os/files.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "program/construction_check.hpp"
#include "program/parser_check.hpp"
#include "storage/job_directory.hpp"
#include "storage/json_members.hpp"
#include "storage/solution_parts.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t node_count = 4;
constexpr std::uint32_t worker_count = 2;
constexpr long fault_count = 8;
/// The time that the initial nodes get to start.
constexpr Duration start_delay = 50ms;
constexpr Duration min_fault_interval = 20ms;
/// About the duration of a join, and less than the time to the next fault.
constexpr long max_joiner_fault_delay_ms = 8;

struct CheckSchedule {
  std::string text;
  std::set<Duration> joiner_fault_times;  ///< These faults are meant for a node that is still joining.
};

/// Returns a schedule in which single crashes alternate with leaves and pauses. A new node replaces each one
/// that departs, and the one that follows a crash is itself removed during its join. The schedule depends
/// only on the arguments.
CheckSchedule make_schedule(std::uint64_t seed, Duration duration) {
  std::mt19937_64 generator(seed);
  const long interval_ms = std::max(duration * 9 / 10 / fault_count, min_fault_interval) / 1ms;
  CheckSchedule schedule{.text = fmt::format("seed {}\n", seed)};
  const auto add_replacement = [&](long time_ms, const char* fault, std::uint64_t count,
                                   const char* selection) {
    schedule.text += fmt::format("{0}ms {1} {2} {3}\n{0}ms join {2}\n", time_ms, fault, count, selection);
  };
  if (duration < start_delay) {
    return schedule;  // Faults could hit only the start-up, and each would cost a restart.
  }
  for (long index = 0; index < fault_count; ++index) {
    const long time_ms = (start_delay / 1ms) + (index * interval_ms) +
                         static_cast<long>(generator() % static_cast<std::uint64_t>(interval_ms / 2));
    const char* selection = std::array{"oldest", "random"}.at(generator() % 2);
    const std::uint64_t variant = generator() % 3;
    // A crash comes first, since the search may end during the `make_search` of the first replacement.
    const bool is_crash = index % 2 == 0;
    const std::uint64_t count = is_crash ? 1 : variant;
    if (count == 0) {
      schedule.text += fmt::format("{}ms pause 1 {} for={}ms\n", time_ms, selection, interval_ms / 3);
    } else {
      add_replacement(time_ms, is_crash ? "crash" : "leave", count, selection);
    }
    if (is_crash) {
      const long joiner_time_ms = time_ms + 1 + static_cast<long>(generator() % max_joiner_fault_delay_ms);
      add_replacement(joiner_time_ms, variant == 0 ? "leave" : "crash", 1, "newest");
      schedule.joiner_fault_times.insert(joiner_time_ms * 1ms);
    }
  }
  return schedule;
}

struct FaultCounts {
  unsigned crash_count = 0;
  unsigned leave_count = 0;
  unsigned joiner_fault_count = 0;  ///< Of nodes that had not yet joined. The other counts omit them.
};

std::vector<nlohmann::json> read_json_lines(const std::filesystem::path& path) {
  std::vector<nlohmann::json> lines;
  std::istringstream file(read_file_if_present(path).value_or(""));
  for (std::string line; std::getline(file, line);) {
    if (nlohmann::json value = nlohmann::json::parse(line, nullptr, false); value.is_object()) {
      lines.push_back(std::move(value));
    }
  }
  return lines;
}

/// On a busy machine, a fault that did not wait for this would hit a job of one or two nodes. That job would
/// restart, and the fault would test nothing.
bool have_nodes_joined(const std::filesystem::path& job_directory, const std::vector<pid_t>& pids) {
  std::set<pid_t> joining_pids(pids.begin(), pids.end());
  for (const nlohmann::json& event : read_json_lines(job_directory / "events.jsonl")) {
    if (event.at("event") == "joined") {
      joining_pids.erase(event.at("pid").get<pid_t>());
    }
  }
  return joining_pids.empty();
}

/// Returns false while the view lacks a voter or a replica, or holds a process that is not among `pids`. A
/// crash could then restart the job, which erases the effects of the earlier faults.
bool has_recovered(const JobDirectory& directory, const std::vector<pid_t>& pids) {
  try {
    const std::optional<RunDescription> run = JobClient({.directory = directory}).fetch_description(200ms);
    const std::size_t replica_count = JobSettings{}.replica_count;
    const auto is_running = [&pids](const Member& member) {
      return std::ranges::count(pids, static_cast<pid_t>(member.process.pid)) > 0 && !member.is_leaving;
    };
    const auto is_replicated = [&](const ShardConfig& shard) {
      return shard.replicas.size() >= replica_count;
    };
    return !run ||
           (run->view.voters.size() >= replica_count && std::ranges::all_of(run->view.members, is_running) &&
            std::ranges::all_of(run->view.shards, is_replicated));
  } catch (const JobUnreachableError&) {
    return false;
  }
}

/// Counts the faults that happened while tasks were spread over several nodes.
FaultCounts count_effective_faults(const std::filesystem::path& job_directory, const ResultDocument& result) {
  std::vector<std::uint64_t> first_task_times;
  std::map<pid_t, std::uint64_t> join_times;
  for (const nlohmann::json& event : read_json_lines(job_directory / "events.jsonl")) {
    if (event.at("event") == "founded") {
      first_task_times.clear();  // A restart has erased the effects of the earlier faults.
    } else if (event.at("event") == "first_task") {
      first_task_times.push_back(event.at("unix_time_ns"));
    } else if (event.at("event") == "joined") {
      join_times.try_emplace(event.at("pid"), event.at("unix_time_ns"));
    }
  }
  std::ranges::sort(first_task_times);
  const std::uint64_t last_task_time =
      nlohmann::json::parse(get_json_member(result.text, R"("statistics")")).at("last_task_unix_time_ns");
  FaultCounts counts;
  for (const nlohmann::json& event : read_json_lines(job_directory / "processes.jsonl")) {
    const std::uint64_t time = event.at("unix_time_ns");
    const bool is_crash = event.at("event") == "crash";
    if ((!is_crash && event.at("event") != "leave") || first_task_times.size() < 2 ||
        time <= first_task_times[1] || time >= last_task_time) {
      continue;
    }
    const auto join_time = join_times.find(event.at("pid"));
    if (join_time == join_times.end() || join_time->second > time) {
      ++counts.joiner_fault_count;
    } else {
      ++(is_crash ? counts.crash_count : counts.leave_count);
    }
  }
  return counts;
}

class SearchCheck {
 public:
  SearchCheck(const CheckSettings& settings, const Program& program)
      : settings_(settings), program_(program) {}

  ExitCode run_trials(const ArgumentValues& problem_values, const SequentialRunner& run_reference) {
    parse_problem(problem_values);
    std::optional<RollbackCheck> rollback_check(std::in_place, directory_.get_path(), problem_);
    const Time start_time = get_monotonic_time();
    verifies_spaces = true;
    reference_ = run_reference(problem_);
    verifies_spaces = false;
    const Duration sequential_duration = get_monotonic_time() - start_time;
    if (reference_.state != RunState::finished) {
      return report_result(reference_, false);
    }
    reference_solutions_ = take_solution_digest("sequential");
    print_output(fmt::format("sequential: {} tasks in {:.3g} s\n", reference_.task_count,
                             to_seconds(sequential_duration)));
    const auto speedup = std::min<long>(std::ssize(get_allowed_cpus()), long{node_count} * worker_count);
    duration_ = std::chrono::ceil<std::chrono::milliseconds>(
        settings_.schedule_duration > 0s ? settings_.schedule_duration : sequential_duration / speedup);
    install_signal_handlers();
    if (!pass_rollback_check(*rollback_check)) {
      return ExitCode::failure;
    }
    rollback_check.reset();
    const std::uint64_t first_seed = settings_.schedule_seed.value_or(generate_random_number() % 1'000'000);
    for (std::uint32_t index = 0; index < settings_.trial_count; ++index) {
      if (!run_trial(first_seed + index)) {
        return ExitCode::failure;
      }
    }
    if (faults_.crash_count == 0) {
      print_output(
          fmt::format("INCONCLUSIVE: the results are equal, but the search was too short for any crash to "
                      "hit it. Choose a "
                      "problem that takes 5 s or more sequentially; this one takes {:.3g} s.\n",
                      to_seconds(sequential_duration)));
      return ExitCode::bad_input;
    }
    print_output(fmt::format("PASSED: the result equals the sequential one after {} crashes and {} leaves\n",
                             faults_.crash_count, faults_.leave_count));
    return ExitCode::success;
  }

 private:
  /// Redirects the solutions, if the program has any, so that they are compared too.
  void parse_problem(ArgumentValues values) {
    const std::vector<ArgumentDescription> arguments = program_.describe_arguments();
    if (program_.can_emit_solutions()) {
      values.at(std::ranges::find(arguments, solutions_option, &ArgumentDescription::name) -
                arguments.begin()) = directory_.get_path() / "solutions";
    }
    problem_ = parse_with_static_check(program_, [&] { return program_.parse_problem(values); });
    problem_ += encode_private_generators();
  }

  [[nodiscard]] SolutionDigest take_solution_digest(const std::string& name) const {
    const std::filesystem::path path = directory_.get_path() / (name + "-solutions.jsonl");
    std::error_code error;  // The program may have no solution file.
    std::filesystem::rename(directory_.get_path() / "solutions", path, error);
    return error ? SolutionDigest{} : read_solution_digest(path);
  }

  bool pass_rollback_check(RollbackCheck& check) const {
    check.set_reference_task_count(reference_.task_count);
    const std::optional<std::string> failure = check.find_failure([this](const RollbackOutcome& outcome) {
      return outcome.error ? fmt::format("the search failed: {}", *outcome.error)
                           : find_difference(outcome.document, outcome.solutions);
    });
    print_output(
        fmt::format("every task repeated: {}\n", failure ? "different\nFAILED: " + *failure : "equal"));
    return !failure;
  }

  bool run_trial(std::uint64_t seed) {
    const std::string options =
        fmt::format("--schedule-seed {} --schedule-duration-ms {}", seed, duration_ / 1ms);
    print_output(fmt::format("{}: ", options));
    const JobDirectory job(directory_.get_path() / "job");
    std::filesystem::remove_all(job.get_path());
    const CheckSchedule schedule = make_schedule(seed, duration_);
    replace_file(directory_.get_path() / "schedule.txt", schedule.text);
    // Checkpoints are frequent enough that a crash takes back a part of a node's work, not all of it.
    const long checkpoint_interval_ms = std::clamp<long>(duration_ / fault_count / 4ms, 5, 500);
    run_launcher(
        {.node = {.job_directory = job.get_path(),
                  .problem = problem_,
                  .worker_count = worker_count,
                  .listen_address = HostAndPort{.host = "127.0.0.1"},
                  .is_quiet = true},
         .node_arguments = {fmt::format("--checkpoint-interval-ms={}", checkpoint_interval_ms),
                            "--recovery-timeout-s=2",
                            fmt::format("--event-log={}", (job.get_path() / "events.jsonl").string())},
         .node_count = node_count,
         .schedule = parse_schedule(schedule.text),
         .is_ready_for_action = [&](Duration action_time, const std::vector<pid_t>& pids) {
           return schedule.joiner_fault_times.contains(action_time) || pids.empty() ||
                  (have_nodes_joined(job.get_path(), pids) && has_recovered(job, pids));
         }});
    if (get_interrupt_count() > 0 || is_leave_requested()) {
      print_output("interrupted\n");
      return false;
    }
    const std::optional<ResultDocument> result = job.read_result();
    if (const std::optional<std::string> failure = find_failure(result)) {
      directory_.keep_directory();
      replace_file(directory_.get_path() / "sequential-result.json", reference_.text);
      print_output(fmt::format(
          "different\nFAILED: {}\nCommon causes are state that tasks share outside their fields and the "
          "result, "
          "and a `combine` that is not associative and commutative. A floating-point sum that cancels to 0 "
          "differs by its rounding errors, and needs --ignore-field.\nTo repeat the schedule, add: --trials "
          "1 "
          "{}\nThe schedule, the logs and both results are in {}\n",
          *failure, options, directory_.get_path().string()));
      return false;
    }
    const FaultCounts faults = count_effective_faults(job.get_path(), *result);
    faults_.crash_count += faults.crash_count;
    faults_.leave_count += faults.leave_count;
    print_output(fmt::format("equal; crashes: {}, leaves: {}, interrupted joins: {}\n", faults.crash_count,
                             faults.leave_count, faults.joiner_fault_count));
    return true;
  }

  [[nodiscard]] std::optional<std::string> find_failure(const std::optional<ResultDocument>& result) const {
    if (!result || result->state != RunState::finished) {
      return fmt::format("the job did not finish: {}", result ? result->error : "all nodes exited");
    }
    return find_difference(result->text, take_solution_digest("trial"));
  }

  [[nodiscard]] std::optional<std::string> find_difference(const std::string& document,
                                                           const SolutionDigest& solutions) const {
    if (solutions != reference_solutions_) {
      return fmt::format("the {} emitted solutions differ from the {} of the sequential search",
                         solutions.line_count, reference_solutions_.line_count);
    }
    return find_result_difference(reference_.text, document, settings_.ignored_fields, settings_.tolerance,
                                  program_.stops_at_target());
  }

  const CheckSettings& settings_;
  const Program& program_;
  TemporaryDirectory directory_{"lifeline-check-"};
  Bytes problem_;
  ResultDocument reference_;
  SolutionDigest reference_solutions_;
  Duration duration_{};
  FaultCounts faults_;
};

}  // namespace

void add_check_options(CLI::App& command, CheckSettings& settings) {
  add_integer_option(command, "--trials", "Runs under faults (default: 3)", settings.trial_count, 1, 100'000);
  add_parsed_option(
      command, "--schedule-seed", "N", "Seed of the first trial's schedule (default: random)",
      [&settings](const std::string& text) { settings.schedule_seed = parse_number<std::uint32_t>(text); });
  add_duration_option(command, "--schedule-duration-ms",
                      "Time over which the faults are spread; 0 derives it from the sequential search",
                      settings.schedule_duration, 1ms, 0);
  add_parsed_option(command, "--ignore-field", "NAME",
                    "A field of the result that may differ, like `witness`; can be repeated",
                    [&settings](const std::string& name) { settings.ignored_fields.insert(name); })
      ->take_all();
  add_parsed_option(
      command, "--result-tolerance", "X",
      "Relative difference allowed in floating-point results (default: 1e-9)",
      [&settings](const std::string& text) { settings.tolerance = parse_number<double>(text, 0, 1); });
}

ExitCode run_check(const CheckSettings& settings, const Program& program,
                   const ArgumentValues& problem_values, const SequentialRunner& run_reference) {
  return SearchCheck(settings, program).run_trials(problem_values, run_reference);
}

}  // namespace lifeline::detail
