#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "cli/slurm_queue.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// The Slurm jobs of one search that may hold a node now or later.
///
/// A job counts from its submission until squeue shows a final state or its cancellation has succeeded, so
/// incomplete output of squeue never causes a surplus job. A file passes the jobs to the next submitter, and
/// squeue adds those that the file lacks. Functions that call Slurm throw as SlurmQueue does.
class SlurmAllocation {
 public:
  SlurmAllocation(const SlurmQueue& queue, std::filesystem::path record_path);

  [[nodiscard]] std::size_t get_job_count() const { return jobs_.size(); }
  [[nodiscard]] std::size_t get_running_count() const;

  /// Returns the number of jobs that have ended since the last call, without a reclaim or a cancellation.
  [[nodiscard]] std::size_t take_exit_count();

  /// Whether any job has come from the file or from squeue, and so from another submitter.
  [[nodiscard]] bool has_adopted_jobs() const { return has_adopted_jobs_; }

  /// Returns the number of pending and running jobs that squeue lists now. Changes nothing.
  [[nodiscard]] std::size_t count_listed_jobs() const;

  /// Updates the jobs from squeue.
  void poll_jobs();

  /// Submits jobs until `job_count` exist. Tries smaller arrays if Slurm rejects one, since a site may limit
  /// the array size or a user's queued jobs.
  void grow_to(std::size_t job_count);

  /// Cancels the jobs beyond `job_count`: pending ones first, and the newest first. Keeps suspended ones,
  /// which would get no notice.
  void shrink_to(std::size_t job_count);

  /// Returns since when the longest current suspension of a job is known, or `never`.
  [[nodiscard]] Time get_first_suspension_time() const;

  /// Cancels the jobs that have been suspended since `time`. Slurm gives them no notice.
  void cancel_suspended_jobs(Time time) const;

  void cancel_all_jobs(bool only_pending) const;

 private:
  struct Job {
    SlurmJobId id;
    bool was_listed = false;
    bool is_running = false;
    unsigned missing_poll_count = 0;  ///< Consecutive calls of squeue that did not list it.
    Time suspension_time = never;     ///< Since then, each call has listed it as suspended.

    [[nodiscard]] bool is_suspended() const { return suspension_time != never; }
  };

  [[nodiscard]] std::set<std::string> get_polled_clusters() const;
  void load_record();
  void store_record() const;
  void merge_listing(const std::string& cluster);
  void cancel_missing_jobs();

  const SlurmQueue& queue_;
  std::filesystem::path record_path_;
  std::vector<Job> jobs_;           ///< Oldest first.
  std::set<std::string> clusters_;  ///< Those that have accepted a submission.
  std::size_t exit_count_ = 0;
  bool has_adopted_jobs_ = false;
};

}  // namespace lifeline::detail
