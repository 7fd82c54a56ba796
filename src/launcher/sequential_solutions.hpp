#pragma once

#include "lifeline/detail/program.hpp"
#include "membership/job_definition.hpp"
#include "wire/solution_digest.hpp"

namespace lifeline::detail {

/// Like run_sequential, and writes the solution file of `job` if it has one, whose digest is then `digest`.
SequentialOutcome run_sequential_with_solutions(const Program& program, const JobDefinition& job,
                                                SolutionDigest& digest);

}  // namespace lifeline::detail
