// Where `run` and `node` get their problem: from their arguments, or from the job directory.
#pragma once

#include "lifeline/detail/program.hpp"
#include "runtime/node_settings.hpp"

namespace lifeline::detail {

/// Sets `problem`, `invocation` and `solution_path` of `settings`. If the job directory holds the same
/// problem with another path for its solutions, as after a move, or as an earlier release encoded it, that is
/// the problem.
void parse_problem_arguments(Program& program, const ArgumentValues& values, NodeSettings& settings);

/// The same for the instances in the file at `path`, of which `values` are the defaults.
void parse_instance_arguments(const Program& program, const std::string& path, const ArgumentValues& values,
                              NodeSettings& settings);

/// Follows either of them, and constructs the search if that may refuse the problem. Throws InputError.
/// It appends the states of the C library's generators to the problem if the nodes need them.
/// `is_only_parser` is false if other commands may parse the same arguments before the job directory has the
/// problem.
void verify_parsed_problem(Program& program, const ArgumentValues& values, NodeSettings& settings,
                           bool has_nodes, bool is_only_parser);

/// Sets `settings.problem` if the job directory holds a job. Throws std::runtime_error if it cannot be read.
void read_problem_from_directory(NodeSettings& settings);

}  // namespace lifeline::detail
