#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace lifeline::detail {

struct SlurmJobId {
  std::string cluster;  ///< Empty for the cluster that Slurm's commands use by default.
  std::string element;  ///< The array's id and the index, such as "17_3".

  friend auto operator<=>(const SlurmJobId&, const SlurmJobId&) = default;
};

enum class SlurmJobState : std::uint8_t {
  pending,
  running,
  suspended,
  reclaimed,  ///< Preempted, cancelled, timed out, or on a failed node.
  exited,
};

struct SlurmJob {
  SlurmJobId id;
  SlurmJobState state = SlurmJobState::pending;
};

struct SlurmJobTemplate {
  std::filesystem::path log_directory;  ///< Absolute. Its fingerprint is in the name of the jobs.
  std::string shell_command;
  std::uint32_t cpu_count = 0;  ///< 0 requests a whole node.
  std::vector<std::string> sbatch_options;
};

/// Slurm's commands for the one-node jobs of one search, which share a job name. Every function throws
/// SubprocessError if a command fails.
class SlurmQueue {
 public:
  explicit SlurmQueue(SlurmJobTemplate job);

  [[nodiscard]] const std::string& get_job_name() const { return job_name_; }

  /// Returns the jobs of `cluster`, oldest first. Slurm lists an ended job for MinJobAge, by default 300 s.
  [[nodiscard]] std::vector<SlurmJob> list_jobs(const std::string& cluster) const;

  /// Submits one array of `job_count` jobs. The array may exist although this throws.
  [[nodiscard]] std::vector<SlurmJobId> submit_array(std::size_t job_count) const;

  /// Ignores the jobs that Slurm does not know.
  void cancel_jobs(const std::vector<SlurmJobId>& ids) const;
  void cancel_all_jobs(const std::string& cluster, bool only_pending) const;

  /// Returns the path and the last lines of the most recently written log that is not empty, if any.
  [[nodiscard]] std::string describe_latest_log() const;

 private:
  /// Returns the start of a command line that selects this search's jobs in `cluster`.
  [[nodiscard]] std::vector<std::string> make_command(std::string program, const std::string& cluster) const;

  SlurmJobTemplate job_;
  std::string job_name_;
};

}  // namespace lifeline::detail
