#pragma once

#include "storage/job_directory.hpp"
#include "tasks/solution_store.hpp"

namespace lifeline::detail {

/// Reads the root shard of a snapshot, and returns the lines that it counts as written. Throws like
/// SnapshotReader.
WrittenSolutions read_saved_solutions(const JobDirectory& directory, SnapshotName snapshot);

}  // namespace lifeline::detail
