#pragma once

#include "client/job_status.hpp"

namespace lifeline::detail {

/// Returns what the files of a job show, for a user who may read them but not the token. Throws
/// JobUnreachableError if the job has not ended and no member refreshes the contact file within `timeout`.
JobStatus read_directory_status(const JobDirectory& directory, Duration timeout);

}  // namespace lifeline::detail
