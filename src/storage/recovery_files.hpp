// The files of a job directory that decide where a new run starts.
//
//   run-N/snapshot-K/           see snapshot_catalog.hpp
//   run-N/solution-size-K       the size of the partial solution file when snapshot K was saved
//   run-N/clients-K/, replay    see client_files.hpp
//   run-N/marker-K              external clients were answered after the capture of snapshot K
//   run-N/no-marker             stands in for the marker until there is one, so that a missing one shows;
//                               not empty if the run has a replay file
//   run-N/crash-NONCE           a task crashed that process
//   run-N/memory-alert-NONCE    tasks are about to exhaust that process's memory; if unlocked, it has died
//   run-N/replica-alert-NONCE   the same for its replicas
//   run-N/waiver                runs 1 to N prevent no start from the snapshot that it names, or a later one
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "storage/client_files.hpp"
#include "storage/snapshot_catalog.hpp"

namespace lifeline::detail {

enum class MemoryConsumer : std::uint8_t { tasks, replicas };

inline constexpr std::string_view incomplete_journals_text =
    "some client journals are missing or may be incomplete, so updates that external clients made after the "
    "snapshot may be lost";

struct RestartPoint : SnapshotChoice {
  std::string description = "the root tasks";
  /// A start from this point would take back what an external client wrote or read.
  bool loses_client_operations = false;
  StoredReplay client_operations;
  bool may_lack_client_updates = false;  ///< R139: `client_operations` is not proven to be complete.
  /// The previous run may still be running, on members that were started with --seed.
  bool has_detached_predecessor = false;
  bool has_memory_crash = false;  ///< One of `state.crashed_processes` ran out of memory.
  /// The runs, from that of the snapshot on, in which replicas have exhausted the memory of a process.
  std::size_t exhausted_run_count = 0;
};

/// Every function may block on the file system, and throws std::system_error if it fails. Thread-safe.
class RecoveryFiles {
 public:
  explicit RecoveryFiles(const JobDirectory& directory) : directory_(&directory), catalog_(directory) {}

  [[nodiscard]] const SnapshotCatalog& get_catalog() const { return catalog_; }
  [[nodiscard]] std::filesystem::path get_crash_path(std::uint32_t run_number, ProcessNonce nonce) const;
  [[nodiscard]] std::filesystem::path get_memory_alert_path(std::uint32_t run_number, ProcessNonce nonce,
                                                            MemoryConsumer consumer) const;

  /// For a process that is about to found a run. Throws UnreadableJobError like
  /// SnapshotCatalog::check_directory and JobDirectory::check_run_is_unmixed.
  void check_directory(const DirectoryState& state) const;

  /// Like SnapshotCatalog::record_choice, and records that the run has no marker, and what it replays.
  void record_start(JobDescription description, std::uint32_t run_number, const RestartPoint& point) const;

  /// Makes the snapshot durable, and adds it to the catalog. Throws std::runtime_error
  /// if the file of a shard is missing.
  void publish_snapshot(std::uint32_t run_number, const SnapshotManifest& manifest,
                        const std::string& problem_fingerprint) const;

  /// Throws SupersededError if a later run exists once the marker is durable (R13).
  void write_marker(std::uint32_t run_number, SnapshotId snapshot,
                    const std::string& problem_fingerprint) const;
  /// Returns whether the run has a marker and no later snapshot, or its marker may be missing. Loads nothing,
  /// so it trusts each manifest.
  [[nodiscard]] bool has_unsaved_client_operations(std::uint32_t run_number) const;
  /// Returns whether one of runs 1 to `last_run_number` may be alive with a marker that permits replies.
  [[nodiscard]] bool may_answer_clients(std::uint32_t last_run_number) const;
  /// Returns the last started run if it has answered clients since `origin`, and its journals are not proven
  /// to be complete.
  [[nodiscard]] std::optional<std::uint32_t> find_run_with_incomplete_journals(
      const JobDescription& description, std::uint32_t last_run_number, SnapshotName origin) const;
  /// Returns whether one of runs 1 to `last_run_number` has a snapshot with a manifest.
  [[nodiscard]] bool has_snapshot(std::uint32_t last_run_number) const;

  /// Returns the processes of the run that user code has crashed.
  [[nodiscard]] std::set<ProcessNonce> list_crashes(std::uint32_t run_number) const;

  void delete_markers(std::uint32_t run_number) const;
  /// Accepts a start from `restart_point`, which is {} for the root tasks, or from a later snapshot.
  void write_waiver(std::uint32_t run_number, SnapshotName restart_point) const;

  /// Like SnapshotCatalog::choose_snapshot. The caller must have claimed the next run, so that no earlier one
  /// can add a marker unseen (R13). Also throws UnreadableJobError if a marker (R66), a replay file or a
  /// later snapshot (R67) may still arrive.
  [[nodiscard]] RestartPoint find_restart_point(const JobDescription& description,
                                                std::uint32_t last_run_number) const;

 private:
  /// Returns the run that `description` names, or a later one if job.json was lost or is from a backup.
  [[nodiscard]] std::uint32_t find_last_started_run(const JobDescription& description,
                                                    std::uint32_t last_run_number) const;
  /// Gives `point` the journals of the latest run that replayed any over it. Throws UnreadableJobError if a
  /// run after `waiver_run_number` has lost its replay file, and has no marker to block the start.
  void add_last_replay(RestartPoint& point, std::uint32_t last_run_number,
                       std::uint32_t waiver_run_number) const;
  /// Adds the journals of `run` to `point`. Returns false if they may lack an acknowledged update.
  bool add_journals(RestartPoint& point, std::uint32_t run) const;
  /// R88: adds the last replay up to `run` to `point`, and the journals of `run` if `lifeline restart` has
  /// ended it. `waiver_run_number` is 0 if no waiver covers `point`.
  void add_client_operations(RestartPoint& point, std::uint32_t run, std::uint32_t waiver_run_number) const;
  [[nodiscard]] bool has_waiver(std::uint32_t run_number) const;
  /// Returns nothing if the waiver is absent, damaged, or of a release that named no restart point.
  [[nodiscard]] std::optional<SnapshotName> read_waiver(std::uint32_t run_number) const;
  /// Lowers `memory`, which suffices for a snapshot of `first_run_number`, to that of the job's last members.
  void apply_last_member_memory(MemoryLimits& memory, std::uint32_t first_run_number,
                                std::uint32_t last_run_number) const;
  void write_no_marker(std::uint32_t run_number, bool is_durable) const;
  /// Returns the highest marker of the run. Throws UnreadableJobError if `must_have_record` and the run has
  /// neither a marker nor the file that says so.
  [[nodiscard]] std::optional<SnapshotId> read_marker(std::uint32_t run_number, bool must_have_record) const;
  /// Returns the processes of the run that have died during an alert for `consumer`.
  [[nodiscard]] std::set<ProcessNonce> list_memory_crashes(std::uint32_t run_number,
                                                           MemoryConsumer consumer) const;
  [[nodiscard]] std::filesystem::path get_marker_path(std::uint32_t run_number, SnapshotId snapshot) const;
  [[nodiscard]] std::vector<std::uint64_t> list_numbers(std::uint32_t run_number,
                                                        std::string_view prefix) const;

  const JobDirectory* directory_;
  SnapshotCatalog catalog_;
};

}  // namespace lifeline::detail
