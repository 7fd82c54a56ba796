#pragma once

#include <memory>

#include "lifeline/detail/program.hpp"
#include "runtime/node_settings.hpp"

namespace lifeline::detail {

/// Runs `APP node` and ends the process, without waiting for running tasks. `start_time` is the monotonic
/// time at which the process started. Requires install_signal_handlers().
[[noreturn]] void run_node_process(std::shared_ptr<Program> program, NodeSettings settings, Time start_time);

}  // namespace lifeline::detail
