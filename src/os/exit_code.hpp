#pragma once

#include <cstdint>
#include <stdexcept>

namespace lifeline::detail {

enum class ExitCode : std::uint8_t {
  success = 0,    ///< The job finished, or the node left cleanly.
  failure = 1,    ///< The job failed or was cancelled, or the node could not join.
  bad_input = 2,  ///< Bad arguments or bad input.
  other_job = 3,  ///< Only for `lifeline submit`. See NodeSettings::is_job_check.
  suspended = 75,
};

/// An argument is unusable. The message names it, and the process exits with ExitCode::bad_input. Every other
/// exception that reaches `main` means ExitCode::failure.
class ArgumentError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace lifeline::detail
