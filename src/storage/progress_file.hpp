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

/// Returns nothing if the file is absent or damaged.
std::optional<ProgressReport> read_progress_file(const JobDirectory& directory);

void write_progress_file(const JobDirectory& directory, const ProgressReport& report);

}  // namespace lifeline::detail
