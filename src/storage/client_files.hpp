// The files with which a run restores what external clients did after the snapshot from which it starts.
//
//   run-N/clients-K/process-NONCE   a ClientRecord from the time when K was the latest started snapshot
//   run-N/replay                    the JournalReplay with which run N started
//
// Every function may block, and throws std::system_error if it fails.
#pragma once

#include "snapshots/snapshot_store.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Throws SupersededError if a later run exists once `record` is durable (R89).
void write_client_record_file(const JobDirectory& directory, SnapshotName snapshot, ProcessNonce writer,
                              const ClientRecord& record);

/// Returns those of the run of `snapshot` since its start. `is_intact` becomes false if one is damaged.
std::vector<ClientRecord> read_client_records(const JobDirectory& directory, SnapshotName snapshot,
                                              bool& is_intact);

/// Deletes those of the run of `snapshot` that precede its start.
void delete_client_records(const JobDirectory& directory, SnapshotName snapshot);

struct StoredReplay {
  SnapshotName origin;  ///< Empty for the root tasks.
  JournalReplay replay;
};

std::filesystem::path get_replay_path(const JobDirectory& directory, std::uint32_t run_number);
void write_replay_file(const std::filesystem::path& path, const StoredReplay& replay);
/// Returns nothing if the file is missing or damaged.
std::optional<StoredReplay> read_replay_file(const std::filesystem::path& path);

}  // namespace lifeline::detail
