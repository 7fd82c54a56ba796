#pragma once

#include "os/crash_handler.hpp"

namespace lifeline::detail {

/// The CrashCallback of a process that is not a node: prints the cause, the task and a backtrace.
void print_crash(const Crash& crash);

}  // namespace lifeline::detail
