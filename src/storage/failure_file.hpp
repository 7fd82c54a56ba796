// The file `failed-task` of a job directory, which holds the latest failure of user code for `APP replay`.
#pragma once

#include <optional>
#include <string>

#include "os/failure_description.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

struct FailureRecord {
  TaskFailure failure;
  Fingerprints fingerprints;
  std::optional<SharedBytes> problem;  ///< Present in a private directory, which has no file for it.
};

/// Throws std::system_error.
void write_failure_record(const JobDirectory& directory, const FailureRecord& record);

/// A damaged file counts as absent.
std::optional<FailureRecord> read_failure_record(const JobDirectory& directory);

/// Returns the command that repeats the saved failure.
std::string format_replay_command(const JobDirectory& directory);

}  // namespace lifeline::detail
