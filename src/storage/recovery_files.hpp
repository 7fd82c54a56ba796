// The files of a job directory that decide where a new run starts.
//
//   run-N/snapshot-K/           see snapshot_catalog.hpp
//   run-N/solution-size-K       the size of the partial solution file when snapshot K was saved
//   run-N/log-K-ID-SEQUENCE     see log_file.hpp
//   run-N/log-index             see log_index.hpp
//   run-N/replay-plan           see replay_plan.hpp
//   run-N/crash-NONCE           a task crashed that process
//   run-N/memory-alert-NONCE    tasks are about to exhaust that process's memory; if unlocked, it has died
//   run-N/replica-alert-NONCE   the same for its replicas
//   run-N/memory-limit-NONCE    beside the first, while the process is at its limit
//   run-N/restart-approval      see restart_approval.hpp
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "storage/replay_plan.hpp"
#include "storage/restart_approval.hpp"
#include "storage/snapshot_catalog.hpp"

namespace lifeline::detail {

enum class MemoryConsumer : std::uint8_t { tasks, replicas };

struct RestartPoint : SnapshotChoice {
  std::string description = "the root tasks";
  ReplayPlan replay_plan;
  /// Each names a missing or damaged file, without which a start from this point may take back logged
  /// replies.
  std::set<std::string> log_losses;
  std::vector<std::string> loss_warnings;  ///< For the user who has accepted the losses.
  /// The contacts of the previous run, if it may still be running on members that were started with --seed.
  std::vector<Address> detached_contacts;
  bool has_memory_crash = false;  ///< One of `state.crashed_processes` ran out of memory.
  /// One of them has reported its crash, or died at its memory limit. The others may have been killed.
  bool has_certain_crash = false;
  /// The runs, from that of the snapshot on, in which replicas have exhausted the memory of a process.
  std::size_t exhausted_run_count = 0;
  std::optional<std::uint32_t> journal_run_number;  ///< See StoredJournals::run_number.
};

/// Every function may block on the file system, and throws std::system_error if it fails. Thread-safe.
class RecoveryFiles {
 public:
  explicit RecoveryFiles(const JobDirectory& directory) : directory_(&directory), catalog_(directory) {}

  [[nodiscard]] const SnapshotCatalog& get_catalog() const { return catalog_; }
  [[nodiscard]] std::filesystem::path get_crash_path(std::uint32_t run_number, ProcessNonce nonce) const;
  [[nodiscard]] std::filesystem::path get_memory_alert_path(std::uint32_t run_number, ProcessNonce nonce,
                                                            MemoryConsumer consumer) const;
  /// Exists beside the alert of tasks while the process is at its limit.
  [[nodiscard]] std::filesystem::path get_memory_limit_path(std::uint32_t run_number,
                                                            ProcessNonce nonce) const;

  /// For a process that is about to found a run. Throws UnreadableJobError like
  /// SnapshotCatalog::check_directory and JobDirectory::check_run_is_unmixed.
  void check_directory(const DirectoryState& state) const;

  /// Like SnapshotCatalog::record_choice, and stores the run's log index and replay plan.
  void record_start(JobDescription description, std::uint32_t run_number, const RestartPoint& point) const;

  /// Syncs the files that a run needs beside a snapshot. Call it before a process's first publish_snapshot().
  void sync_run(std::uint32_t run_number, const std::string& problem_fingerprint) const;

  /// Makes the snapshot durable, and adds it to the catalog. Throws std::runtime_error
  /// if the file of a shard is missing, and SupersededError if a founder may have missed the snapshot (R210).
  void publish_snapshot(std::uint32_t run_number, const SnapshotManifest& manifest,
                        const std::string& problem_fingerprint) const;

  /// For a member of run `run_number`: deletes the logs, from those of `first_run_number` on, that all listed
  /// snapshots cover. Returns the first run that may have further logs.
  [[nodiscard]] std::uint32_t delete_covered_logs(std::uint32_t run_number,
                                                  std::uint32_t first_run_number) const;

  /// Returns whether one of runs 1 to `last_run_number` has a snapshot with a manifest.
  [[nodiscard]] bool has_snapshot(std::uint32_t last_run_number) const;

  /// Returns the processes of the run that user code has crashed.
  [[nodiscard]] std::set<ProcessNonce> list_crashes(std::uint32_t run_number) const;

  /// For `lifeline restart`, which has claimed or found ended the run of `approval`: stores that, with the
  /// losses that a start from its snapshot has now. Returns warnings that name them.
  [[nodiscard]] std::vector<std::string> approve_restart(const JobDescription& description,
                                                         RestartApproval approval) const;

  /// Like SnapshotCatalog::choose_snapshot. The caller must have claimed the next run (R210). Also throws
  /// UnreadableJobError if a log (R211) or a later snapshot (R67) may still arrive.
  [[nodiscard]] RestartPoint find_restart_point(const JobDescription& description,
                                                std::uint32_t last_run_number) const;

 private:
  void check_run_lineage(std::uint32_t run_number, JobId job_id) const;
  /// Fences runs 1 to `last_run_number`, chooses the snapshot, and finds what clients did after it.
  [[nodiscard]] RestartPoint survey_saved_work(const JobDescription& description,
                                               std::uint32_t last_run_number) const;
  void add_logs(RestartPoint& point, std::uint32_t run_number, const LogFileIndex& index,
                std::uint32_t last_run_number) const;
  void add_crashes(RestartPoint& point, std::uint32_t run_number) const;
  /// Lowers `memory`, which suffices for a snapshot of `first_run_number`, to that of the job's last members.
  void apply_last_member_memory(MemoryLimits& memory, std::uint32_t first_run_number,
                                std::uint32_t last_run_number) const;
  /// Returns the processes of the run that have died during an alert for `consumer`.
  [[nodiscard]] std::set<ProcessNonce> list_memory_crashes(std::uint32_t run_number,
                                                           MemoryConsumer consumer) const;

  const JobDirectory* directory_;
  SnapshotCatalog catalog_;
};

}  // namespace lifeline::detail
