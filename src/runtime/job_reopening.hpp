// What `lifeline restart` does in the job directory.
#pragma once

#include <functional>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

struct RestartOptions {
  bool accepts_build = false;
  bool accepts_derived_data = false;
  bool starts_from_root = false;
};

/// Returns whether the latest run of the given state shows a sign of life. May wait for one.
using RunProbe = std::function<bool(const DirectoryState&)>;

/// Takes back a failure or a cancellation, so that the next node resumes the job. Returns a warning for each
/// loss that this accepts. Throws std::runtime_error if the job is running or finished.
std::vector<std::string> reopen_job(const JobDirectory& directory, const RestartOptions& options,
                                    const RunProbe& is_run_alive);

}  // namespace lifeline::detail
