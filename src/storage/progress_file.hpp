// DIR/progress.json holds the latest incumbent and proven bound of an optimization.
#pragma once

#include "balancer/progress_report.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Adds the known ones of `incumbent`, `proven_bound`, `gap` and `solutions` to the text of a JSON object
/// that is not empty. They stay text, because a parser would round them.
std::string add_progress_members(std::string object_text, const SearchProgress& progress);

/// Returns one "name: value" line for each known field.
std::string format_progress_fields(const SearchProgress& progress);

/// Returns nothing if the file is absent, damaged or that of another job than job.json.
std::optional<ProgressReport> read_progress_file(const JobDirectory& directory);

/// Writes the file, unless it has `report` or a later one of the same run. Throws SupersededError if
/// `directory` has a later run.
void store_progress_report(const JobDirectory& directory, JobId job_id, const ProgressReport& report);

void delete_progress_file(const JobDirectory& directory);

}  // namespace lifeline::detail
