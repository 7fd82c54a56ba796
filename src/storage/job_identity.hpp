#pragma once

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Whether `directory` has the path and the inode number with which the latest founder saw it.
bool is_original_directory(const JobDirectory& directory, const JobDescription& description);

/// For a founder: gives `description` an id if it has none, and a new instance if it was recorded in another
/// directory. `served_job_id` is that of the founder's previous run, if
/// any.
void assign_job_id(const JobDirectory& directory, JobDescription& description, JobId served_job_id);

}  // namespace lifeline::detail
