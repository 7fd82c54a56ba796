// The part of a job's status that its directory keeps when no member runs.
#pragma once

#include "client/job_status.hpp"

namespace lifeline::detail {

/// Adds the incumbent, the proven bound and the task count from `directory`, where `status` lacks them.
void add_stored_progress(JobStatus& status, const JobDirectory& directory);

/// Prints what an unfinished job has found: its status document, or its incumbent and bound.
void print_stored_progress(JobStatus status, const JobDirectory& directory, bool prints_json);

/// The same for a suspended job. Reports an error of the output as a diagnostic.
void print_suspended_progress(std::string cause, const JobDirectory& directory, bool prints_json);

/// Precedes a cancellation. Waits for up to a second until the directory of a running optimization has the
/// current incumbent.
void wait_for_stored_incumbent(const JobLocation& location);

}  // namespace lifeline::detail
