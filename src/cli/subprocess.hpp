#pragma once

#include <sys/wait.h>

#include <stdexcept>
#include <string>
#include <vector>

namespace lifeline::detail {

/// A child process did not exit with 0.
struct SubprocessError : std::runtime_error {
  SubprocessError(const std::string& program, const std::string& standard_error, int wait_status)
      : std::runtime_error(program + " failed: " + standard_error),
        has_message(!standard_error.empty()),
        exit_code(WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : -1) {}

  bool has_message;
  int exit_code;  ///< -1 after a signal.
};

/// Runs `arguments`, whose first element is looked up in PATH, without a shell, and returns its standard
/// output. Throws SubprocessError, or std::system_error if it cannot start.
std::string run_subprocess(std::vector<std::string> arguments);

}  // namespace lifeline::detail
