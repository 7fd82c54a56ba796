#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace lifeline::detail {

/// The ids, such as "17_3", of a search's Slurm jobs, oldest first.
struct QueueState {
  std::vector<std::string> running_ids;
  std::vector<std::string> pending_ids;
  /// Preempted, cancelled, timed out, or on a failed node. Slurm lists them for MinJobAge, by default 300 s.
  std::vector<std::string> reclaimed_ids;

  [[nodiscard]] std::size_t get_active_count() const { return running_ids.size() + pending_ids.size(); }
};

struct SlurmJobTemplate {
  std::filesystem::path log_directory;  ///< Absolute. Its fingerprint is in the name of the jobs.
  std::string shell_command;
  std::uint32_t cpu_count = 0;  ///< 0 requests a whole node.
  std::vector<std::string> sbatch_options;
};

/// The one-node Slurm jobs of one search. All state is in Slurm, under a job name, so any process can take
/// over. Every function throws std::runtime_error if a Slurm command fails.
class SlurmQueue {
 public:
  explicit SlurmQueue(SlurmJobTemplate job);

  [[nodiscard]] const std::string& get_job_name() const { return job_name_; }
  [[nodiscard]] QueueState read_state() const;

  /// Submits one array of up to `job_count` jobs, and returns its size. Tries smaller arrays if Slurm rejects
  /// it, since a site may limit the array size or a user's queued jobs.
  [[nodiscard]] std::size_t submit_jobs(std::size_t job_count) const;

  void cancel_jobs(const std::vector<std::string>& ids) const;
  void cancel_all_jobs(bool only_pending) const;

  /// Returns the path and the last lines of the most recently written log that is not empty, if any.
  [[nodiscard]] std::string describe_latest_log() const;

 private:
  SlurmJobTemplate job_;
  std::string job_name_;
  std::string user_option_;
};

}  // namespace lifeline::detail
