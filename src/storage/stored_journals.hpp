// Reads the client journals and restart markers of a job that release 0.3 has stored. Nothing writes
// them.
//
//   run-N/marker-K                  clients were answered after the capture of snapshot K
//   run-N/no-marker                 present instead of a marker; not empty if the run has a replay file
//   run-N/clients-K/process-NONCE   journals from the time when K was the latest started snapshot
//   run-N/clients-K/large-NONCE     the large journals of that process
//   run-N/replay                    the journals with which run N started
//
// Every function may block, and throws std::system_error if it fails.
#pragma once

#include "snapshots/snapshot_store.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

inline constexpr std::string_view incomplete_journals_text =
    "some client journals are missing or may be incomplete, so updates that external clients made after the "
    "snapshot may be lost";

struct StoredJournals {
  std::vector<SavedJournal> journals;  ///< Those of earlier runs first.
  bool may_lack_updates = false;
  std::optional<std::uint32_t> run_number;  ///< The latest run of such a release, if it matters.
};

/// Returns the journals that a run must replay over `origin`, which is {} for the root tasks. Adds the shards
/// that `state` lacks for them.
StoredJournals read_stored_journals(const JobDirectory& directory, const JobDescription& description,
                                    std::uint32_t last_run_number, SnapshotName origin, RestoredState& state);

void delete_stored_journals(const JobDirectory& directory, std::uint32_t run_number);

}  // namespace lifeline::detail
