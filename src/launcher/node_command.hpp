#pragma once

#include <memory>

#include "lifeline/detail/program.hpp"
#include "os/exit_code.hpp"
#include "runtime/node_settings.hpp"

namespace lifeline::detail {

/// Runs `APP node`. `start_time` is the monotonic time at which the command started. Requires
/// install_signal_handlers(). Waits neither for a long task nor for a blocked write.
ExitCode run_node_command(std::shared_ptr<Program> program, NodeSettings settings, Time start_time);

/// Waits for the user code and the writes of the previous run_node_command(), if any, and frees its
/// resources.
void destroy_previous_node();

/// Gives the program its actions for SIGTERM, SIGINT and the other handled signals back.
void restore_handled_signals();

}  // namespace lifeline::detail
