#include "cli/slurm_queue.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>

#include "cli/subprocess.hpp"
#include "os/files.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_array_size = 1000;
constexpr std::streamoff log_tail_size = 1000;

// Only tasks of srun receive the first notice of a preemption. The command is one argument, because sbatch
// and srun treat a separate ":" as the start of another job component.
constexpr const char* batch_script = R"(#!/bin/sh
exec srun --ntasks=1 --cpus-per-task="${SLURM_CPUS_PER_TASK:-$SLURM_CPUS_ON_NODE}" /bin/sh -c "$1"
)";

/// Returns the sbatch file name pattern of the logs in `directory`.
std::string make_log_pattern(const std::filesystem::path& directory) {
  std::string pattern;
  for (const char letter : directory.string()) {
    pattern.append(letter == '%' ? 2 : 1, letter);
  }
  return pattern + "/%A_%a.log";
}

}  // namespace

SlurmQueue::SlurmQueue(SlurmJobTemplate job)
    : job_(std::move(job)),
      job_name_("lifeline-" + compute_fingerprint(job_.log_directory.string()).substr(0, 12)),
      user_option_(fmt::format("--user={}", ::getuid())) {}

QueueState SlurmQueue::read_state() const {
  static const std::set<std::string> reclaimed_states{"PREEMPTED", "CANCELLED", "TIMEOUT", "NODE_FAIL"};
  static const std::set<std::string> exited_states{"COMPLETED", "FAILED", "OUT_OF_MEMORY", "BOOT_FAIL",
                                                   "DEADLINE"};
  std::istringstream lines(
      run_subprocess({"squeue", "--noheader", "--all", "--array", "--states=all", "--sort=i",
                      "--format=%i %T", "--name=" + job_name_, user_option_}));
  QueueState queue;
  for (std::string id, state; lines >> id >> state;) {
    if (reclaimed_states.contains(state)) {
      queue.reclaimed_ids.push_back(id);
    } else if (!exited_states.contains(state)) {
      (state == "PENDING" ? queue.pending_ids : queue.running_ids).push_back(id);
    }
  }
  return queue;
}

std::size_t SlurmQueue::submit_jobs(std::size_t job_count) const {
  const std::filesystem::path script_path = job_.log_directory / "node.sbatch";
  replace_file(script_path, batch_script);
  for (job_count = std::min(job_count, max_array_size);; job_count /= 2) {
    // Later options override earlier ones, so the user's cannot change those by which jobs are counted.
    std::vector<std::string> arguments{
        "sbatch", job_.cpu_count == 0 ? "--exclusive" : fmt::format("--cpus-per-task={}", job_.cpu_count),
        "--output=" + make_log_pattern(job_.log_directory)};
    arguments.insert(arguments.end(), job_.sbatch_options.begin(), job_.sbatch_options.end());
    arguments.insert(arguments.end(),
                     {"--nodes=1", "--ntasks=1", "--no-requeue", "--job-name=" + job_name_,
                      fmt::format("--array=0-{}", job_count - 1), script_path, job_.shell_command});
    try {
      run_subprocess(std::move(arguments));
      return job_count;
    } catch (const std::runtime_error&) {
      if (job_count == 1) {
        throw;
      }
    }
  }
}

void SlurmQueue::cancel_jobs(const std::vector<std::string>& ids) const {
  std::vector<std::string> arguments{"scancel", "--quiet", "--name=" + job_name_};
  arguments.insert(arguments.end(), ids.begin(), ids.end());
  run_subprocess(std::move(arguments));
}

void SlurmQueue::cancel_all_jobs(bool only_pending) const {
  std::vector<std::string> arguments{"scancel", "--quiet", "--name=" + job_name_, user_option_};
  if (only_pending) {
    arguments.emplace_back("--state=PENDING");
  }
  run_subprocess(std::move(arguments));
}

std::string SlurmQueue::describe_latest_log() const {
  std::optional<std::filesystem::directory_entry> latest;
  for (const auto& entry : std::filesystem::directory_iterator(job_.log_directory)) {
    if (entry.path().extension() == ".log" && entry.file_size() > 0 &&
        (!latest || entry.last_write_time() > latest->last_write_time())) {
      latest = entry;
    }
  }
  if (!latest) {
    return fmt::format("{} holds no output; the nodes must be able to write to it",
                       job_.log_directory.string());
  }
  std::ifstream file(latest->path());
  file.seekg(std::max<std::streamoff>(static_cast<std::streamoff>(latest->file_size()) - log_tail_size, 0));
  return fmt::format("{} ends with:\n{}", latest->path().string(),
                     std::string(std::istreambuf_iterator<char>(file), {}));
}

}  // namespace lifeline::detail
