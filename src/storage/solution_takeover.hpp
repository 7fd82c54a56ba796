// Gives a new run's partial file the ranges that a snapshot counts as written (journal/solution-stream.md).
//
// R26: a run continues in an earlier run's file only after it has renamed the file, and has then found no
// WriteIntent that reaches beyond the assigned ranges. Otherwise it moves the lines into a new file, which
// the late write cannot reach. Neither way needs disk space for a second copy.
//
// Any number of processes may do this at once, and each may stop or pause between any two system calls. So
// every step derives from the files that exist, and a file is shortened only under an intermediate name:
//
//   staged    the earlier run's file, after the rename
//   rest-M    the same during a move; it holds the lines below offset M
//   target    holds the lines from offset M on
//   copy-ID   an incomplete copy of a file that belongs to another job directory
#pragma once

#include "storage/solution_parts.hpp"
#include "tasks/solution_store.hpp"

namespace lifeline::detail {

/// Returns false only if a takeover by the run after that of `parts` would find no file with the saved lines.
/// Reads them, and changes no file.
bool may_have_saved_lines(const SolutionParts& parts, const WrittenSolutions& saved);

/// Creates the partial file of the current run unless it exists, and returns the digest of the saved lines.
/// Throws std::runtime_error, and discards nothing, if no file has them.
SolutionDigest take_over_solutions(const SolutionParts& parts, const WrittenSolutions& saved);

}  // namespace lifeline::detail
