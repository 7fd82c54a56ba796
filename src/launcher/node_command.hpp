#pragma once

#include <memory>

#include "lifeline/detail/program.hpp"
#include "os/exit_code.hpp"
#include "runtime/node_settings.hpp"

namespace lifeline::detail {

/// Runs `APP node`. `start_time` is the monotonic time at which the command started. Requires
/// install_signal_handlers().
ExitCode run_node_command(std::shared_ptr<Program> program, NodeSettings settings, Time start_time);

}  // namespace lifeline::detail
