// Decides which snapshot a run starts from, and which ones may be deleted (journal/job-directory.md).
//
// R25: job.json lists the snapshots that hold the job's saved work. No run starts from the root tasks while
// the list has an entry or a snapshot is damaged. A complete snapshot of an earlier run is deleted only when
// two later ones displace it from the list. One that a founder could not read leaves the list, and stays.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "snapshots/snapshot_store.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

struct SnapshotChoice {
  RestoredState state;
  /// For JobDescription::snapshots. The first is that of `state`; there is none for the root tasks.
  std::vector<SnapshotName> snapshots;
  std::vector<std::string> warnings;            ///< One for each snapshot that was passed over.
  std::vector<SnapshotName> damaged_snapshots;  ///< Those snapshots, latest first.
  bool lacks_listed_snapshot = false;           ///< The whole directory of one of those is missing.
  /// Those that are later than job.json and may have object shards. A backup has then replaced job.json, and
  /// so also the index of the client logs.
  std::vector<SnapshotName> unlisted_object_snapshots;
  std::vector<SnapshotName> failed_snapshots;  ///< Their run ended before it had completed them.

  /// Returns {} for the root tasks.
  [[nodiscard]] SnapshotName get_origin() const {
    return snapshots.empty() ? SnapshotName{} : snapshots.front();
  }
};

std::string describe_snapshot(SnapshotName snapshot);

/// Every function may block on the file system, and throws std::system_error if it fails. Thread-safe.
class SnapshotCatalog {
 public:
  explicit SnapshotCatalog(const JobDirectory& directory) : directory_(&directory) {}

  [[nodiscard]] std::filesystem::path get_snapshot_path(SnapshotName snapshot) const;

  /// Returns those of the run that have a manifest, latest first. Loads nothing.
  [[nodiscard]] std::vector<SnapshotName> list_complete_snapshots(std::uint32_t run_number) const;

  /// Returns the one from which a run starts unless it is damaged. Loads nothing.
  [[nodiscard]] std::optional<SnapshotName> find_latest_snapshot() const;

  /// For a process that is about to write to the directory. Throws UnreadableJobError if job.json or a run
  /// is missing beside saved work, as during a transfer of the directory.
  void check_directory(const DirectoryState& state) const;

  /// Loads the latest intact snapshot of runs 1 to `last_run_number`. Changes nothing. Throws
  /// UnreadableJobError if the job has saved work but no intact snapshot, or UnsupportedVersionError.
  [[nodiscard]] SnapshotChoice choose_snapshot(const JobDescription& description,
                                               std::uint32_t last_run_number) const;

  /// Stores `description` for a run that starts from `choice`. The snapshots that it passed over are then no
  /// part of the job. Throws SupersededError.
  void record_choice(JobDescription description, std::uint32_t run_number,
                     const SnapshotChoice& choice) const;

  /// Records beside job.json, which may be lost, that the snapshots of the runs before `run_number` are no
  /// part of the job.
  void discard_earlier_runs(std::uint32_t run_number) const;

  /// Lists a snapshot whose manifest is durable, and deletes those that it displaces. Those of the same
  /// run only lose their manifest, and so await delete_failed_snapshots(). Does nothing in a superseded run.
  void add_snapshot(SnapshotName snapshot) const;

  /// Deletes the snapshots of the same run before `snapshot` that have no manifest.
  void delete_failed_snapshots(SnapshotName snapshot) const;

 private:
  void delete_snapshots(const std::vector<SnapshotName>& snapshots) const;
  [[nodiscard]] std::vector<SnapshotName> list_snapshots(std::uint32_t run_number) const;
  [[nodiscard]] bool has_manifest(SnapshotName snapshot) const;
  [[nodiscard]] std::optional<SnapshotName> find_any_snapshot(std::uint32_t first_run_number = 0) const;
  /// Returns the first run that may have a snapshot of the job which `description` does not list.
  [[nodiscard]] std::uint32_t find_first_unlisted_run(const JobDescription& description,
                                                      std::uint32_t last_run_number) const;
  [[nodiscard]] std::optional<std::filesystem::path> find_saved_work() const;
  [[nodiscard]] bool may_delete_snapshots(std::uint32_t run_number) const;

  const JobDirectory* directory_;
};

}  // namespace lifeline::detail
