#pragma once

#include <compare>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "membership/job_definition.hpp"
#include "membership/recovery_state.hpp"

namespace lifeline::detail {

struct SnapshotName {
  std::uint32_t run_number = 0;
  SnapshotId id = 0;

  friend auto operator<=>(const SnapshotName&, const SnapshotName&) = default;
};

/// Where the latest run writes its solutions, and what shows that its directory was moved or copied since.
struct SolutionRecord {
  SolutionLocation location;
  std::uint64_t job_directory_inode = 0;
};

/// The contents of job.json.
struct JobDescription {
  Fingerprints fingerprints;
  std::uint64_t start_unix_time_ns = 0;
  /// The latest run that has chosen its restart point, or the first before that. Of the snapshots of earlier
  /// runs, only those in `snapshots` belong to the job's history. 0 if that list is unknown, as in a
  /// directory of release 0.1.
  std::uint32_t run_number = 1;
  std::vector<SnapshotName> snapshots;  ///< The job's saved work, latest first (R25).
  std::optional<SolutionRecord> solutions;
  bool has_version_1_names = false;              ///< The job began with snapshot format 1.
  std::string directory_fingerprint;             ///< Of the directory for which the job id was assigned.
  std::map<std::string, std::int64_t> settings;  ///< See merge_job_options.
  /// From this run on, each that has chosen its restart point has a log index (R211).
  std::optional<std::uint32_t> first_log_index_run_number;
  /// The first run whose files stored_journals.hpp may have to read.
  std::optional<std::uint32_t> first_marker_record_run_number;
  /// Of the job directory when run `run_number` started; 0 if unknown. Another one shows a transfer (R67).
  std::uint64_t directory_inode = 0;
  std::string slurm_job_name;  ///< Of the node that has created the description, if it ran under Slurm.
  /// The snapshots of earlier runs resume with any derived data (R168).
  std::uint32_t first_compared_run_number = 0;
};

std::string format_job_description(const JobDescription& description);

/// Returns nothing if `text` is damaged.
std::optional<JobDescription> parse_job_description(const std::string& text);

/// Whether `text` is well-formed JSON of another program, which no damage of a job.json produces.
bool is_foreign_description(const std::string& text);

}  // namespace lifeline::detail
