#pragma once

#include <string>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Returns a clause that says which work the latest snapshot holds, or that there is none. Reads only its
/// manifest, and puts any error into the clause.
std::string describe_saved_work(const JobDirectory& directory);

/// Returns the completed tasks of the latest snapshot, or 0 if it is absent or cannot be read.
std::uint64_t count_saved_tasks(const JobDirectory& directory);

}  // namespace lifeline::detail
