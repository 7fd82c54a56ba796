// The files with which a run restores what external clients did after the snapshot from which it starts.
//
//   run-N/clients-K/process-NONCE   a ClientRecord from the time when K was the latest started snapshot
//   run-N/clients-K/large-NONCE     a second one with its large journals, which is written afterwards
//   run-N/replay                    the JournalReplay with which run N started
//
// Every function may block, and throws std::system_error if it fails.
#pragma once

#include "snapshots/snapshot_store.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// For how long a process that leaves a run waits for the write of its record.
inline constexpr Duration client_journal_timeout = std::chrono::seconds(5);

void write_client_record_file(const JobDirectory& directory, SnapshotName snapshot, ClientRecord record);

/// Returns the intact ones of the run of `snapshot` since its start.
std::vector<ClientRecord> read_client_records(const JobDirectory& directory, SnapshotName snapshot);

/// Returns whether any run has begun to write a record.
bool has_client_records(const JobDirectory& directory);

/// Deletes the records and replays that precede the start of `snapshot`, in any run.
void delete_client_files(const JobDirectory& directory, SnapshotName snapshot);

struct StoredReplay {
  SnapshotName origin;  ///< Empty for the root tasks.
  JournalReplay replay;
};

std::filesystem::path get_replay_path(const JobDirectory& directory, std::uint32_t run_number);
void write_replay_file(const std::filesystem::path& path, const StoredReplay& replay);
/// Returns nothing if the file is missing or damaged.
std::optional<StoredReplay> read_replay_file(const std::filesystem::path& path);

}  // namespace lifeline::detail
