// A JSON object that the job reads back ends with a *stamp*: the members `job_id` and `checksum`. The
// checksum covers all text before it, so no value is parsed or rounded.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Requires an object that has a member.
std::string add_job_stamp(std::string object_text, JobId job_id);

/// Returns nothing if `object_text` is damaged, and an unknown id if it has no stamp, as in release 0.4.0.
std::optional<JobId> read_job_stamp(std::string_view object_text);

/// Returns the id in job.json, which is unknown if that is absent or damaged.
JobId read_job_id(const JobDirectory& directory);

/// R71: whether `directory` has runs of another job than `job_id`, as that of a node with seeds may.
bool holds_other_job(const JobDirectory& directory, JobId job_id);

}  // namespace lifeline::detail
