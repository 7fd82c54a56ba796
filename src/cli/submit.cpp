// `lifeline submit` keeps Slurm jobs queued for a search. It is no part of the search, so it may be killed.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "cli/slurm_allocation.hpp"
#include "cli/subcommands.hpp"
#include "cli/subprocess.hpp"
#include "client/job_client.hpp"
#include "client/search_status.hpp"
#include "os/backoff.hpp"
#include "os/console.hpp"
#include "os/files.hpp"
#include "os/shell_quoting.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "storage/deadline_file.hpp"
#include "storage/job_directory.hpp"
#include "storage/recovery_files.hpp"
#include "storage/saved_work.hpp"
#include "storage/timeline_file.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// Submissions whose jobs may exit without any progress of the search before the submitter gives up.
constexpr unsigned max_failed_submission_count = 3;
/// A shorter suspension, as by a gang scheduler, costs less than a replacement.
constexpr unsigned max_suspended_poll_count = 6;
constexpr Duration member_query_timeout = 2s;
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

/// Excludes other submitters of the directory, which would otherwise count the same jobs and each submit the
/// missing ones. Has no effect in a file system without locks.
class SubmissionLock {
 public:
  explicit SubmissionLock(const JobDirectory& directory)
      : file_(directory.get_path() / "slurm" / "lock", O_RDWR | O_CREAT, 0600) {
    constexpr Duration silent_wait_duration = 5s;
    Time report_time = get_monotonic_time() + silent_wait_duration;
    for (Backoff backoff(1ms, 100ms);
         ::flock(file_.get_number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;) {
      if (get_monotonic_time() >= report_time) {
        print_diagnostic("waiting for another submitter of this job, which is calling Slurm or is stopped");
        report_time = never;
      }
      std::this_thread::sleep_for(backoff.take_delay());
    }
  }

 private:
  FileDescriptor file_;
};

std::filesystem::path get_deadline_path(const JobDirectory& directory) {
  return directory.get_path() / "slurm" / "deadline";
}

bool has_deadline_passed(const JobDirectory& directory) {
  return get_unix_time_ns() >= read_deadline(get_deadline_path(directory)).value_or(UINT64_MAX);
}

/// Whether a stopped node may hold state that neither the other nodes nor a snapshot have.
bool may_need_stopped_nodes(const JobDirectory& directory) {
  if (directory.read_unchecked_state().run_number == 0) {
    return false;
  }
  try {
    JobClient client({.directory = directory});
    if (const std::optional<RunDescription> run = client.fetch_description(member_query_timeout)) {
      std::vector<Address> addresses;
      std::ranges::transform(run->view.members, std::back_inserter(addresses),
                             [](const Member& member) { return member.process.address; });
      return std::ranges::any_of(run->view.shards,
                                 [](const ShardConfig& shard) { return !shard.evicted_replicas.empty(); }) ||
             client.ask_members(addresses, SummaryRequest{}, member_query_timeout).size() < addresses.size();
    }
  } catch (const JobUnreachableError&) {  // NOLINT(bugprone-empty-catch): a restart repeats only tasks.
  }
  return false;
}

class Submitter {
 public:
  /// Takes over from any other submitter. Requires the SubmissionLock.
  Submitter(const SubmitOptions& options, const JobDirectory& directory, const SlurmQueue& queue)
      : options_(options),
        directory_(directory),
        queue_(queue),
        allocation_(queue, directory.get_path() / "slurm" / "jobs"),
        owner_path_(directory.get_path() / "slurm" / "submitter"),
        owner_(fmt::format("process {} on {}", ::getpid(), get_host_name())) {
    replace_file(owner_path_, owner_);
    // The time limit starts again, unless this submitter continues the submission of another.
    if (has_shared_file(deadline_path_) &&
        (has_deadline_passed(directory_) || allocation_.count_listed_jobs() == 0)) {
      remove_files(deadline_path_);
    }
  }

  [[nodiscard]] bool has_adopted_jobs() const { return allocation_.has_adopted_jobs(); }

  /// Returns nothing if another submitter has taken over.
  std::optional<JobEnd> run_until_end() {
    for (Time poll_time{};;
         std::this_thread::sleep_for(std::min(result_poll_interval, options_.poll_interval))) {
      bool is_poll_due = get_monotonic_time() >= poll_time;
      try {
        if (!is_suspending_ && has_deadline_passed(directory_)) {
          is_suspending_ = is_poll_due = true;
        }
        if (std::optional<ResultDocument> result = directory_.read_result()) {
          cancel_remaining_jobs();
          return result;
        }
        if (is_poll_due && !poll_as_owner()) {
          return std::nullopt;
        }
        if (is_suspending_ && is_job_suspended()) {
          cancel_remaining_jobs();
          std::optional<ResultDocument> result = directory_.read_result();
          return result ? JobEnd(std::move(*result)) : JobEnd(RunEnd{.cause = time_limit_cause});
        }
      } catch (const std::system_error& error) {
        if (!has_had_jobs_) {
          throw;
        }
        if (is_poll_due) {  // The search survives an outage of its directory.
          print_diagnostic(fmt::format("warning: {}", error.what()));
        }
      }
      poll_time = is_poll_due ? get_monotonic_time() + options_.poll_interval : poll_time;
    }
  }

 private:
  /// Delays submissions after each failure of one kind, for longer each time.
  struct RetryTimer {
    Backoff backoff;
    Time retry_time{};

    void record_failure() { retry_time = get_monotonic_time() + backoff.take_delay(); }
    [[nodiscard]] bool has_expired() const { return get_monotonic_time() >= retry_time; }
  };

  /// The final snapshot may take any time, so the nodes get no notice before it is saved.
  [[nodiscard]] bool is_job_suspended() const {
    const std::optional<RunEnd> end = directory_.read_unchecked_state().run_end;
    return allocation_.get_running_count() == 0 || (end && end->kind != RunEndKind::restarting);
  }

  /// Returns false if another submitter has taken over.
  bool poll_as_owner() {
    const SubmissionLock lock(directory_);
    if (const std::string owner = read_shared_file(owner_path_).value_or(owner_); owner != owner_) {
      print_diagnostic(fmt::format("{} has taken over", owner));
      return false;
    }
    poll_queue();
    return true;
  }

  void poll_queue() {
    try {
      const std::size_t previous_job_count = allocation_.get_job_count();
      allocation_.poll_jobs();
      if (allocation_.get_job_count() < previous_job_count) {
        rejection_timer_ = make_retry_timer();  // A limit on the user's jobs may now admit more.
      }
      cancel_suspended_jobs();
      print_job_counts();
      if (is_suspending_) {
        return allocation_.cancel_all_jobs(true);
      }
      count_failures();
      if (!has_reached_failure_limit()) {
        adjust_job_count();
      }
    } catch (const std::runtime_error& error) {
      // Once jobs exist, the controller may be restarting. Before that, the request is probably wrong.
      if (!has_had_jobs_ && allocation_.get_job_count() == 0) {
        throw;
      }
      print_diagnostic(fmt::format("warning: {}", error.what()));
    }
    has_had_jobs_ |= allocation_.get_job_count() > 0;
    if (has_reached_failure_limit() && !directory_.read_result()) {
      allocation_.cancel_all_jobs(false);
      throw std::runtime_error(
          fmt::format("the nodes of {} submissions exited without progress, so no more are submitted; {}",
                      failure_count_, queue_.describe_latest_log()));
    }
  }

  void cancel_suspended_jobs() const {
    const Time time = get_monotonic_time() - (max_suspended_poll_count * options_.poll_interval);
    if (allocation_.get_first_suspension_time() <= time && !may_need_stopped_nodes(directory_)) {
      allocation_.cancel_suspended_jobs(time);
    }
  }

  /// New nodes also exit because suspended members do not answer, and those may hold the only replicas.
  [[nodiscard]] bool has_reached_failure_limit() const {
    return failure_count_ >= max_failed_submission_count && allocation_.get_running_count() == 0 &&
           allocation_.get_first_suspension_time() == never;
  }

  /// A node that leaves cleanly or finds the job suspended looks like a failed one to Slurm, so the search's
  /// progress decides.
  void count_failures() {
    const bool have_jobs_exited = allocation_.take_exit_count() > 0;
    if (!have_jobs_exited && (failure_count_ == 0 || allocation_.get_running_count() == 0)) {
      return;
    }
    const std::uint64_t previous_task_count = task_count_;
    for (const TimelineSample& sample : read_timeline(directory_)) {
      if (sample.run_number >= first_run_number_) {
        task_count_ = std::max(task_count_, sample.totals.work.task_count);
      }
    }
    if (task_count_ > previous_task_count) {
      failure_count_ = 0;
      failure_timer_ = make_retry_timer();
    } else if (have_jobs_exited && has_new_submission_) {
      has_new_submission_ = false;
      ++failure_count_;
      failure_timer_.record_failure();
    }
  }

  void adjust_job_count() {
    allocation_.shrink_to(options_.max_node_count);
    if (allocation_.get_job_count() >= options_.max_node_count || !failure_timer_.has_expired() ||
        !rejection_timer_.has_expired() || directory_.read_result()) {
      return;
    }
    has_new_submission_ = true;
    try {
      allocation_.grow_to(options_.max_node_count);
    } catch (const std::runtime_error&) {
      rejection_timer_.record_failure();
      throw;
    }
    has_had_jobs_ = true;
    rejection_timer_ = make_retry_timer();
  }

  void print_job_counts() {
    const std::size_t running_count = allocation_.get_running_count();
    std::string line =
        fmt::format("{} running, {} pending", running_count, allocation_.get_job_count() - running_count);
    if (line != printed_line_) {
      print_diagnostic(line);
      printed_line_ = std::move(line);
    }
  }

  void cancel_remaining_jobs() {
    try {
      allocation_.poll_jobs();
      allocation_.cancel_all_jobs(true);
      const Time deadline = get_monotonic_time() + exit_timeout;
      for (Backoff backoff(100ms, 2s); allocation_.poll_jobs(), allocation_.get_job_count() > 0;) {
        if (get_monotonic_time() >= deadline) {
          return allocation_.cancel_all_jobs(false);
        }
        std::this_thread::sleep_for(backoff.take_delay());
      }
    } catch (const std::runtime_error& error) {
      print_diagnostic(
          fmt::format("warning: the remaining jobs exit as soon as they start: {}", error.what()));
    }
  }

  [[nodiscard]] RetryTimer make_retry_timer() const { return {{options_.poll_interval, max_retry_delay}}; }

  const SubmitOptions& options_;
  const JobDirectory& directory_;
  const SlurmQueue& queue_;
  SlurmAllocation allocation_;
  std::filesystem::path owner_path_;
  std::string owner_;
  std::filesystem::path deadline_path_ = get_deadline_path(directory_);
  bool is_suspending_ = false;  ///< The time limit has expired.
  std::string printed_line_ = "0 running, 0 pending";
  /// `lifeline restart --from-root` may have discarded the tasks of earlier runs.
  std::uint32_t first_run_number_ = directory_.read_unchecked_state().run_number;
  std::uint64_t task_count_ = 0;  ///< The search's, at the latest check of its progress.
  unsigned failure_count_ = 0;
  bool has_had_jobs_ = false;
  bool has_new_submission_ = false;
  RetryTimer rejection_timer_ = make_retry_timer();  ///< For failures of sbatch.
  RetryTimer failure_timer_ = make_retry_timer();    ///< For jobs that exit without progress of the search.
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

/// A program below `base_directory` gets a relative path, so the text survives a move of that directory.
std::string format_command(std::vector<std::string> words, const std::filesystem::path& base_directory) {
  const std::filesystem::path path = std::filesystem::path(words.front()).lexically_relative(base_directory);
  if (!path.empty() && *path.begin() != "..") {
    words.front() = "." / path;
  }
  return join_for_shell(words);
}

std::filesystem::path choose_job_directory(const std::vector<std::string>& words) {
  const auto get_name = [](const std::string& command) {
    return "lifeline-job-" + compute_fingerprint(command).substr(0, 8);
  };
  // Release 0.2 named the directory after the absolute path.
  const std::string absolute_name = get_name(join_for_shell(words));
  return std::filesystem::exists(absolute_name)
             ? absolute_name
             : get_name(format_command(words, std::filesystem::current_path()));
}

std::filesystem::path get_command_path(const JobDirectory& directory) {
  return directory.get_path() / "slurm" / "command";
}

/// The job directory may have moved together with the program, or alone, so it has both forms.
std::filesystem::path get_absolute_command_path(const JobDirectory& directory) {
  return directory.get_path() / "slurm" / "absolute-command";
}

bool is_time_limit_option(const std::string& word) {
  return word.starts_with("--time-limit-s") || word.starts_with("--lifeline-time-limit-s");
}

/// Returns each --time-limit-s of a command from join_for_shell, with its value.
std::vector<std::string> list_time_limits(const std::string& command) {
  const std::vector<std::string> words = CLI::detail::split(command, ' ');
  std::vector<std::string> limits;
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (const std::string& word = words[index]; is_time_limit_option(word)) {
      const std::size_t separator = word.find('=');
      limits.push_back(separator != std::string::npos ? word.substr(separator + 1)
                                                      : words[std::min(index + 1, words.size() - 1)]);
    }
  }
  return limits;
}

/// Slurm jobs keep their command, and the first that starts fixes the deadline of all. So none may remain if
/// the time limit changes.
void check_time_limit_change(const JobDirectory& directory, const SlurmQueue& queue,
                             const std::string& recorded_command) {
  SlurmAllocation allocation(queue, directory.get_path() / "slurm" / "jobs");
  if (has_deadline_passed(directory)) {  // The running jobs are exiting.
    allocation.poll_jobs();
    allocation.cancel_all_jobs(true);
  } else if (allocation.count_listed_jobs() > 0) {
    throw ArgumentError(fmt::format(
        "Slurm still has jobs for this --job-dir that were submitted with another --time-limit-s: {}\nEnd "
        "their submitter, run `scancel --name {}`, which suspends the job, and wait until they have ended.",
        recorded_command, queue.get_job_name()));
  }
}

bool differs_from_recorded_command(const JobDirectory& directory, const std::vector<std::string>& words) {
  const std::optional<std::string> recorded = read_shared_file(get_command_path(directory));
  return recorded && *recorded != format_command(words, directory.get_path().parent_path()) &&
         read_shared_file(get_absolute_command_path(directory)).value_or(*recorded) != join_for_shell(words);
}

/// Throws like run_subprocess unless `node_command` has the build and the problem of the recorded job.
void run_job_check(std::vector<std::string> node_command) {
  node_command.insert(node_command.begin() + 2, {"--lifeline-quiet", "--lifeline-job-check"});
  run_subprocess(std::move(node_command));
}

/// Only the program knows which of its arguments are the problem, and it may not run on this machine.
bool is_confirmed_as_same_job(const std::vector<std::string>& node_command) {
  try {
    run_job_check(node_command);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

/// Unless `is_same_job`, refuses a command other than the one that started the job, whose nodes would all be
/// refused, and other than that of the queued jobs, which would start their own problem. Requires the
/// SubmissionLock.
void record_command(const JobDirectory& directory, const SlurmQueue& queue,
                    const std::vector<std::string>& words, bool is_same_job) {
  const std::filesystem::path path = get_command_path(directory);
  const DirectoryState state = directory.read_state();
  const std::optional<std::string> recorded = read_shared_file(path);
  const bool is_other_command = !is_same_job && differs_from_recorded_command(directory, words);
  if (is_other_command && state.description && !state.result) {
    throw ArgumentError(fmt::format(
        "the job was submitted with another command: {}\nChoose another --job-dir, or delete {} if only node "
        "options differ.",
        *recorded, path.string()));
  }
  // Queued jobs that no file of the directory knows are those of a deleted directory with this path.
  const bool is_first_submission =
      !recorded && !has_shared_file(directory.get_path() / "slurm" / "submitter");
  if (!state.result && (is_other_command || is_first_submission) &&
      SlurmAllocation(queue, directory.get_path() / "slurm" / "jobs").count_listed_jobs() > 0) {
    throw ArgumentError(fmt::format(
        "Slurm still has jobs for this --job-dir that were submitted {}\nChoose another --job-dir, or run "
        "`scancel --name {}` and wait until they have ended.",
        recorded ? "with another command: " + *recorded : "before it was deleted", queue.get_job_name()));
  }
  if (!state.result && recorded && list_time_limits(*recorded) != list_time_limits(join_for_shell(words))) {
    check_time_limit_change(directory, queue, *recorded);
  }
  replace_file(get_absolute_command_path(directory), join_for_shell(words));
  replace_file(path, format_command(words, directory.get_path().parent_path()));
}

/// Another command may have used the directory, or the program or an input file may have changed. A node
/// compares the fingerprints and exits at once. For a new job, the program need not run on this machine.
void check_result_fingerprints(const std::vector<std::string>& node_command, bool is_existing_job) {
  if (is_existing_job) {
    run_subprocess(node_command);
    return;
  }
  std::string cause;
  try {
    run_job_check(node_command);  // The nodes have just verified the solution file, which this does not read.
    return;
  } catch (const SubprocessError& error) {
    cause = error.what();
    if (error.exit_code == to_number(ExitCode::other_job)) {
      throw;
    }
  } catch (const std::system_error& error) {
    cause = error.what();
  }
  print_diagnostic(fmt::format("warning: cannot check that the result is that of this command: {}", cause));
}

ExitCode submit_search(SubmitOptions options) {
  if (options.command.empty()) {
    throw ArgumentError("expected -- APP PROBLEM after the options of `submit`; see --help");
  }
  options.command.front() = find_program(options.command.front());
  if (options.job_directory.empty()) {
    options.job_directory = choose_job_directory(options.command);
  }
  const JobDirectory directory(
      std::filesystem::weakly_canonical(std::filesystem::absolute(options.job_directory)));
  if (directory.get_path().string().find('\\') != std::string::npos) {
    throw ArgumentError("--job-dir: Slurm cannot write logs to a path that contains a backslash");
  }
  directory.create_directory();
  create_directory_exclusively(directory.get_path() / "slurm");
  const DirectoryState initial_state = directory.read_state();
  const bool is_existing_job = initial_state.description.has_value();

  std::vector<std::string> node_command = options.command;
  if (options.cpu_count > 0) {
    // Not every site confines a job to its CPUs. A --workers of the user comes later, and overrides this one.
    node_command.insert(node_command.begin() + 1, fmt::format("--workers={}", options.cpu_count));
  }
  if (std::ranges::any_of(node_command, is_time_limit_option)) {
    node_command.insert(node_command.begin() + 1,
                        fmt::format("--lifeline-deadline-file={}", get_deadline_path(directory).string()));
  }
  node_command.insert(node_command.begin() + 1,
                      {"node", "--default-problem", "--job-dir", directory.get_path()});
  // Slurm creates the logs with the umask of sbatch. The program gets the user's.
  const mode_t user_mask = ::umask(0);
  ::umask(user_mask | S_IWGRP | S_IWOTH);
  const SlurmQueue queue(
      {.log_directory = std::filesystem::canonical(directory.get_path() / "slurm"),
       .shell_command = fmt::format("umask {:03o}; exec {}", user_mask, join_for_shell(node_command)),
       .cpu_count = options.cpu_count,
       .sbatch_options = options.sbatch_options});
  const bool is_same_job = is_existing_job && !initial_state.result &&
                           differs_from_recorded_command(directory, options.command) &&
                           is_confirmed_as_same_job(node_command);
  std::optional<SubmissionLock> lock(directory);
  record_command(directory, queue, options.command, is_same_job);
  Submitter submitter(options, directory, queue);
  lock.reset();
  print_diagnostic(fmt::format("job directory {}, Slurm job name {}", quote_for_shell(directory.get_path()),
                               queue.get_job_name()));
  const std::optional<JobEnd> end = submitter.run_until_end();
  if (!end) {
    return ExitCode::suspended;
  }
  const auto* result = std::get_if<ResultDocument>(&*end);
  if (result == nullptr) {
    print_diagnostic(fmt::format("the job is suspended: {}; {}; to resume it, run the same command again",
                                 time_limit_cause, describe_saved_work(directory)));
    print_suspended_progress(time_limit_cause, directory, options.prints_json);
    return ExitCode::suspended;
  }
  const bool is_new_job = !is_existing_job && !submitter.has_adopted_jobs();
  const bool has_founded_job =
      is_new_job &&
      directory.read_description().value_or(JobDescription{}).slurm_job_name == queue.get_job_name();
  if (result->state == RunState::finished && !has_founded_job) {
    check_result_fingerprints(node_command, !is_new_job);
  }
  if (initial_state.result) {
    announce_stored_result(*result);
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
