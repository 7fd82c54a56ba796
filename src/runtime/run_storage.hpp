// What a node process does in the shared job directory before and after a run. The functions block.
#pragma once

#include <optional>

#include "storage/recovery_files.hpp"
#include "storage/solution_file.hpp"

namespace lifeline::detail {

/// For the process that has claimed `run_number`: loads the state from which the run starts. Meanwhile it
/// refreshes a contact file without addresses, so that no other process takes the run for dead.
RestartPoint load_restart_point(const JobDirectory& directory, std::uint32_t run_number,
                                const std::string& problem_fingerprint);

/// Publishes the solutions of the run that `view` finished, unless another member has. Returns false if the
/// partial file is lost.
bool publish_solutions(const JobDirectory& directory, const SolutionFile& solutions, const View& view,
                       NodeId node);

/// Stores the result of the run that `view` ended, after giving the members that precede `node` time to do
/// so. Returns the job's result, or nothing if the run was superseded and its end is void.
std::optional<ResultDocument> store_result(const JobDirectory& directory, std::uint32_t run_number,
                                           const View& view, NodeId node, const ResultDocument& result);

/// Like store_result, for a run that does not end its job.
void store_run_end(const JobDirectory& directory, std::uint32_t run_number, const View& view, NodeId node);

}  // namespace lifeline::detail
