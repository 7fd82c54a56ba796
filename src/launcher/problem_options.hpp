// The arguments that a problem declares. They take precedence over the runtime's options of the same name,
// which are always available with the prefix `--lifeline-`.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "lifeline/arguments.hpp"

namespace lifeline::detail {

/// Precedes the runtime's options. `values` gets one element for each argument. Throws ArgumentError for a
/// name that is invalid, repeated or reserved.
void add_problem_options(CLI::App& command, const std::vector<ArgumentDescription>& arguments,
                         ArgumentValues& values);

/// Returns the name under which `command` has the runtime's option `name`.
std::string get_runtime_name(const CLI::App& command, const std::string& name);

/// Returns the form of a command-line word that means the runtime's option in every program.
std::string add_runtime_prefix(const std::string& word);

/// Returns the command line without the prefixes that `command` does not need.
std::vector<std::string> remove_runtime_prefixes(const CLI::App& command, std::vector<std::string> words);

}  // namespace lifeline::detail
