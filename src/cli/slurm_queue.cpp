#include "cli/slurm_queue.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <regex>
#include <set>
#include <sstream>

#include "cli/subprocess.hpp"
#include "os/files.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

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

/// A job in any state that is not known to be final may still hold a node. One that exits within the
/// grace time of a preemption ends as COMPLETED or FAILED.
SlurmJobState parse_job_state(const std::string& name, bool was_preempted) {
  static const std::set<std::string> reclaimed_states{"PREEMPTED", "CANCELLED", "TIMEOUT", "NODE_FAIL"};
  static const std::set<std::string> exited_states{"COMPLETED", "FAILED", "OUT_OF_MEMORY", "BOOT_FAIL",
                                                   "DEADLINE"};
  if (reclaimed_states.contains(name)) {
    return SlurmJobState::reclaimed;
  }
  if (exited_states.contains(name)) {
    return was_preempted ? SlurmJobState::reclaimed : SlurmJobState::exited;
  }
  if (name == "SUSPENDED") {
    return SlurmJobState::suspended;
  }
  return name == "PENDING" ? SlurmJobState::pending : SlurmJobState::running;
}

}  // namespace

SlurmQueue::SlurmQueue(SlurmJobTemplate job)
    : job_(std::move(job)),
      job_name_("lifeline-" + compute_fingerprint(job_.log_directory.string()).substr(0, 12)) {}

std::vector<std::string> SlurmQueue::make_command(std::string program, const std::string& cluster) const {
  std::vector<std::string> arguments{std::move(program), "--name=" + job_name_,
                                     fmt::format("--user={}", ::getuid())};
  if (!cluster.empty()) {
    arguments.push_back("--clusters=" + cluster);
  }
  return arguments;
}

std::vector<SlurmJob> SlurmQueue::list_jobs(const std::string& cluster) const {
  std::vector<std::string> arguments = make_command("squeue", cluster);
  arguments.insert(arguments.end(), {"--noheader", "--all", "--array", "--states=all", "--sort=i",
                                     "--Format=JobArrayID:32,State:24,PreemptTime:64"});
  std::istringstream lines(run_subprocess(std::move(arguments)));
  // Other lines, such as "CLUSTER: name" or the banner of a site's wrapper, do not describe a job.
  static const std::regex job_line(R"(\s*(\d+_\d+)\s+([A-Z_]+)(\s.*)?)");
  std::vector<SlurmJob> jobs;
  for (std::string line; std::getline(lines, line);) {
    if (std::smatch match; std::regex_match(line, match, job_line)) {
      // A job without a preemption has a word such as "N/A" in place of the time.
      const bool was_preempted = match.str(3).find_first_of("0123456789") != std::string::npos;
      jobs.push_back({{cluster, match[1]}, parse_job_state(match[2], was_preempted)});
    }
  }
  return jobs;
}

std::vector<SlurmJobId> SlurmQueue::submit_array(std::size_t job_count) const {
  const std::filesystem::path script_path = job_.log_directory / "node.sbatch";
  replace_file(script_path, batch_script);
  // Later options override earlier ones, so the user's cannot change those by which jobs are counted.
  std::vector<std::string> arguments{
      "sbatch", job_.cpu_count == 0 ? "--exclusive" : fmt::format("--cpus-per-task={}", job_.cpu_count),
      "--output=" + make_log_pattern(job_.log_directory)};
  arguments.insert(arguments.end(), job_.sbatch_options.begin(), job_.sbatch_options.end());
  arguments.insert(arguments.end(),
                   {"--parsable", "--nodes=1", "--ntasks=1", "--no-requeue", "--job-name=" + job_name_,
                    fmt::format("--array=0-{}", job_count - 1), script_path, job_.shell_command});
  const std::string output = run_subprocess(std::move(arguments));
  // A site's wrapper of sbatch may ignore --parsable.
  static const std::regex id_line(R"(^(?:Submitted batch job )?(\d+)(?:(?:;| on cluster )(\S+))?$)",
                                  std::regex::multiline);
  std::smatch match;
  if (!std::regex_search(output, match, id_line)) {
    throw std::runtime_error(
        fmt::format("sbatch printed no job id, so its jobs, which have the name {}, cannot be counted; its "
                    "output is '{}'",
                    job_name_, output));
  }
  std::vector<SlurmJobId> ids;
  for (std::size_t index = 0; index < job_count; ++index) {
    ids.push_back({match[2], fmt::format("{}_{}", match.str(1), index)});
  }
  return ids;
}

void SlurmQueue::cancel_jobs(const std::vector<SlurmJobId>& ids) const {
  std::map<std::string, std::vector<std::string>> commands;
  for (const SlurmJobId& id : ids) {
    commands.try_emplace(id.cluster, make_command("scancel", id.cluster)).first->second.push_back(id.element);
  }
  for (auto& [cluster, arguments] : commands) {
    arguments.insert(arguments.begin() + 1, "--quiet");
    try {
      run_subprocess(std::move(arguments));
    } catch (const SubprocessError& error) {
      // With --quiet, an unknown job id fails the command without a message.
      if (error.has_message) {
        throw;
      }
    }
  }
}

void SlurmQueue::cancel_all_jobs(const std::string& cluster, bool only_pending) const {
  std::vector<std::string> arguments = make_command("scancel", cluster);
  arguments.emplace_back("--quiet");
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
