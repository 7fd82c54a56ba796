// `APP replay`: repeats the saved failure of a job in the calling thread, for a debugger.
#pragma once

#include "lifeline/detail/program.hpp"
#include "os/exit_code.hpp"
#include "storage/failure_file.hpp"

namespace lifeline::detail {

/// Loads the problem into `program`, prints the saved failure, and returns its bag. Throws ArgumentError if
/// `directory` holds no task.
SavedBag load_failed_task(Program& program, const JobDirectory& directory);

/// Runs the failing task of `saved_bag`, and returns if it does not fail. An exception must find no handler
/// in the callers: the stack is then not unwound, and the backtrace and a debugger show where it was thrown.
ExitCode replay_failed_task(const Program& program, const SavedBag& saved_bag);

}  // namespace lifeline::detail
