// Both functions may block, and throw std::system_error if the file system fails.
#pragma once

#include <set>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// What `lifeline restart` has accepted. The crashes in runs 1 to `run_number` no longer count.
struct RestartApproval {
  std::uint32_t run_number = 0;
  /// A run may start from this snapshot or a later one, whatever those runs have answered without the log. {}
  /// stands for the root tasks. Nothing if the file is damaged.
  std::optional<SnapshotName> snapshot;
  std::set<std::string> log_losses;  ///< See RestartPoint::log_losses.
  bool accepts_replay_mismatch = false;

  [[nodiscard]] bool covers_snapshot(SnapshotName origin) const { return snapshot && *snapshot <= origin; }
};

/// Returns the latest approval in runs 1 to `last_run_number`, or an empty one.
RestartApproval read_restart_approval(const JobDirectory& directory, std::uint32_t last_run_number);

/// Requires `approval.snapshot`.
void write_restart_approval(const JobDirectory& directory, const RestartApproval& approval);

}  // namespace lifeline::detail
