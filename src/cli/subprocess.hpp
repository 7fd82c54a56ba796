#pragma once

#include <string>
#include <vector>

namespace lifeline::detail {

/// Runs `arguments`, whose first element is looked up in PATH, without a shell, and returns its standard
/// output. Throws std::runtime_error, with its standard error, if it cannot start or does not exit with 0.
std::string run_subprocess(std::vector<std::string> arguments);

}  // namespace lifeline::detail
