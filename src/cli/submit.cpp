// `lifeline submit` keeps Slurm jobs queued for a search. It is no part of the search, so it may be killed.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <thread>

#include "cli/slurm_queue.hpp"
#include "cli/subcommands.hpp"
#include "cli/subprocess.hpp"
#include "os/backoff.hpp"
#include "os/console.hpp"
#include "os/files.hpp"
#include "os/shell_quoting.hpp"
#include "os/system.hpp"
#include "storage/job_directory.hpp"
#include "storage/timeline_file.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// Submissions whose jobs may exit without any progress of the search before the submitter gives up.
constexpr unsigned max_failed_submission_count = 3;
constexpr Duration max_retry_delay = 10min;
constexpr Duration result_poll_interval = 250ms;
/// From the end of the search to the cancellation of the nodes that have not exited.
constexpr Duration exit_timeout = 5s;

struct SubmitOptions {
  std::vector<std::string> command;  ///< APP and its arguments.
  std::filesystem::path job_directory;
  std::uint32_t max_node_count = 0;
  std::uint32_t cpu_count = 0;
  std::vector<std::string> sbatch_options;
  Duration poll_interval = 10s;
  bool prints_json = false;
};

class Submitter {
 public:
  Submitter(const SubmitOptions& options, const JobDirectory& directory, const SlurmQueue& queue)
      : options_(options),
        directory_(directory),
        queue_(queue),
        owner_path_(directory.get_path() / "slurm" / "submitter"),
        owner_(fmt::format("process {} on {}", ::getpid(), get_host_name())) {}

  /// Returns nothing if another submitter has taken over.
  std::optional<ResultDocument> run_until_result() {
    replace_file(owner_path_, owner_);
    for (Time poll_time{};;
         std::this_thread::sleep_for(std::min(result_poll_interval, options_.poll_interval))) {
      if (std::optional<ResultDocument> result = directory_.read_result()) {
        cancel_remaining_jobs();
        return result;
      }
      if (get_monotonic_time() < poll_time) {
        continue;
      }
      if (const std::string owner = read_shared_file(owner_path_).value_or(owner_); owner != owner_) {
        print_diagnostic(fmt::format("{} has taken over", owner));
        return std::nullopt;
      }
      poll_queue();
      poll_time = get_monotonic_time() + options_.poll_interval;
    }
  }

 private:
  void poll_queue() {
    try {
      const QueueState state = queue_.read_state();
      print_queue_state(state);
      count_failures(state);
      has_reached_failure_limit_ = failure_count_ >= max_failed_submission_count && state.running_ids.empty();
      if (!has_reached_failure_limit_) {
        adjust_job_count(state);
      }
    } catch (const std::runtime_error& error) {
      // Once jobs exist, the controller may be restarting. Before that, the request is probably wrong.
      if (!has_had_jobs_) {
        throw;
      }
      print_diagnostic(fmt::format("warning: {}", error.what()));
      submission_time_ = get_monotonic_time() + retry_backoff_.take_delay();
    }
    if (has_reached_failure_limit_ && !directory_.read_result()) {
      queue_.cancel_all_jobs(false);
      throw std::runtime_error(
          fmt::format("the nodes of {} submissions exited without progress, so no more are submitted; {}",
                      failure_count_, queue_.describe_latest_log()));
    }
  }

  /// A node that leaves cleanly or finds the job suspended looks like a failed one to Slurm, so the search's
  /// progress decides.
  void count_failures(const QueueState& state) {
    const auto reclaimed_count = static_cast<std::size_t>(std::ranges::count_if(
        state.reclaimed_ids, [this](const std::string& id) { return !reclaimed_ids_.contains(id); }));
    reclaimed_ids_ = {state.reclaimed_ids.begin(), state.reclaimed_ids.end()};
    const bool have_jobs_exited = active_count_ > state.get_active_count() + reclaimed_count;
    active_count_ = state.get_active_count();
    has_had_jobs_ |= active_count_ > 0;
    if (!have_jobs_exited) {
      return;
    }
    const std::uint64_t previous_task_count = task_count_;
    for (const TimelineSample& sample : read_timeline(directory_)) {
      task_count_ = std::max(task_count_, sample.totals.work.task_count);
    }
    if (task_count_ > previous_task_count) {
      failure_count_ = 0;
      retry_backoff_ = make_backoff();
    } else if (std::exchange(has_new_submission_, false)) {
      ++failure_count_;
      submission_time_ = get_monotonic_time() + retry_backoff_.take_delay();
    }
  }

  void adjust_job_count(const QueueState& state) {
    if (active_count_ > options_.max_node_count) {
      std::vector<std::string> ids = state.running_ids;
      ids.insert(ids.end(), state.pending_ids.begin(), state.pending_ids.end());
      queue_.cancel_jobs({ids.begin() + options_.max_node_count, ids.end()});
    }
    while (active_count_ < options_.max_node_count && get_monotonic_time() >= submission_time_ &&
           !directory_.read_result()) {
      active_count_ += queue_.submit_jobs(options_.max_node_count - active_count_);
      has_had_jobs_ = has_new_submission_ = true;
    }
  }

  void print_queue_state(const QueueState& state) {
    const std::string line =
        fmt::format("{} running, {} pending", state.running_ids.size(), state.pending_ids.size());
    if (std::exchange(printed_line_, line) != line) {
      print_diagnostic(line);
    }
  }

  void cancel_remaining_jobs() const {
    try {
      queue_.cancel_all_jobs(true);
      const Time deadline = get_monotonic_time() + exit_timeout;
      for (Backoff backoff(100ms, 2s); queue_.read_state().get_active_count() > 0;) {
        if (get_monotonic_time() >= deadline) {
          return queue_.cancel_all_jobs(false);
        }
        std::this_thread::sleep_for(backoff.take_delay());
      }
    } catch (const std::runtime_error& error) {
      print_diagnostic(
          fmt::format("warning: the remaining jobs exit as soon as they start: {}", error.what()));
    }
  }

  [[nodiscard]] Backoff make_backoff() const { return {options_.poll_interval, max_retry_delay}; }

  const SubmitOptions& options_;
  const JobDirectory& directory_;
  const SlurmQueue& queue_;
  std::filesystem::path owner_path_;
  std::string owner_;
  std::string printed_line_ = "0 running, 0 pending";
  std::set<std::string> reclaimed_ids_;
  std::size_t active_count_ = 0;  ///< At the latest poll, plus the jobs submitted since.
  std::uint64_t task_count_ = 0;  ///< The search's, when jobs last exited.
  unsigned failure_count_ = 0;
  bool has_had_jobs_ = false;
  bool has_new_submission_ = false;
  bool has_reached_failure_limit_ = false;
  Backoff retry_backoff_ = make_backoff();
  Time submission_time_{};
};

/// Returns the absolute path of the program that a shell would run for `name`.
std::string find_program(const std::string& name) {
  const char* search_path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe): there is one thread.
  const bool is_path = name.find('/') != std::string::npos || search_path == nullptr;
  for (const std::string& directory : CLI::detail::split(is_path ? "." : search_path, ':')) {
    const std::filesystem::path path = std::filesystem::absolute(std::filesystem::path(directory) / name);
    if (::access(path.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(path)) {
      return path.lexically_normal();
    }
  }
  throw ArgumentError(fmt::format("APP: {} is not an executable file{}", name, is_path ? "" : " in PATH"));
}

/// Refuses a command other than the one that started the job, whose nodes would all be refused.
void record_command(const JobDirectory& directory, const std::string& command) {
  const std::filesystem::path path = directory.get_path() / "slurm" / "command";
  const DirectoryState state = directory.read_state();
  if (const std::string recorded = read_shared_file(path).value_or(command);
      recorded != command && state.description && !state.result) {
    throw ArgumentError(fmt::format(
        "the job was submitted with another command: {}\nChoose another --job-dir, or delete {} if only node "
        "options differ.",
        recorded, path.string()));
  }
  replace_file(path, command);
}

ExitCode submit_search(SubmitOptions options) {
  if (options.command.empty()) {
    throw ArgumentError("expected -- APP PROBLEM after the options of `submit`; see --help");
  }
  options.command.front() = find_program(options.command.front());
  const std::string command = join_for_shell(options.command);
  if (options.job_directory.empty()) {
    options.job_directory = "lifeline-job-" + compute_fingerprint(command).substr(0, 8);
  }
  const JobDirectory directory(
      std::filesystem::weakly_canonical(std::filesystem::absolute(options.job_directory)));
  if (directory.get_path().string().find('\\') != std::string::npos) {
    throw ArgumentError("--job-dir: Slurm cannot write logs to a path that contains a backslash");
  }
  directory.create_directory();
  std::filesystem::create_directory(directory.get_path() / "slurm");
  record_command(directory, command);
  const bool is_existing_job = directory.read_state().description.has_value();

  std::vector<std::string> node_command = options.command;
  if (options.cpu_count > 0) {
    // Not every site confines a job to its CPUs. A --workers of the user comes later, and overrides this one.
    node_command.insert(node_command.begin() + 1, fmt::format("--workers={}", options.cpu_count));
  }
  node_command.insert(node_command.begin() + 1,
                      {"node", "--default-problem", "--job-dir", directory.get_path()});
  const SlurmQueue queue({.log_directory = std::filesystem::canonical(directory.get_path() / "slurm"),
                          .shell_command = "exec " + join_for_shell(node_command),
                          .cpu_count = options.cpu_count,
                          .sbatch_options = options.sbatch_options});
  print_diagnostic(fmt::format("job directory {}, Slurm job name {}", quote_for_shell(directory.get_path()),
                               queue.get_job_name()));
  const std::optional<ResultDocument> result = Submitter(options, directory, queue).run_until_result();
  if (!result) {
    return ExitCode::suspended;
  }
  if (is_existing_job && result->state == RunState::finished) {
    // The program or an input file may have changed. A node compares the fingerprints and exits at once.
    run_subprocess(node_command);
  }
  return report_result(*result, options.prints_json);
}

}  // namespace

CommandAction define_submit_command(CLI::App& command, std::vector<std::string> program_command) {
  const auto options = std::make_shared<SubmitOptions>(SubmitOptions{.command = std::move(program_command)});
  add_integer_option(command, "--max-nodes", "Slurm jobs, of one node each, to keep running or pending",
                     options->max_node_count, 1, 10'000)
      ->required();
  add_parsed_option(
      command, "--job-dir", "DIR",
      "The job directory, on a shared file system (default: ./lifeline-job-HASH of the command)",
      [options](const std::string& path) { options->job_directory = path; });
  add_integer_option(command, "--cpus-per-node", "CPUs of each Slurm job (default: a whole node)",
                     options->cpu_count, 1, max_cpu_count);
  for (const std::string name : {"--partition", "--qos", "--account", "--time"}) {
    add_parsed_option(command, name, "VALUE", "Passed to sbatch", [options, name](const std::string& value) {
      options->sbatch_options.push_back(fmt::format("{}={}", name, value));
    });
  }
  add_parsed_option(command, "--sbatch-option", "OPTION",
                    "Any other option, as in --sbatch-option=--mem=8G; can be repeated",
                    [options](const std::string& option) {
                      if (!option.starts_with('-')) {
                        throw ArgumentError(fmt::format("expected --NAME or --NAME=VALUE, got '{}'", option));
                      }
                      options->sbatch_options.push_back(option);
                    })
      ->take_all();
  add_duration_option(command, "--poll-interval-s", "Time between calls of squeue", options->poll_interval,
                      1s, 0.05);
  command.add_flag("--json", options->prints_json, "Print the result document on standard output");
  command.footer("After the options: -- APP PROBLEM, where PROBLEM may include options of `APP node`.");
  return [options] { return submit_search(*options); };
}

}  // namespace lifeline::detail
