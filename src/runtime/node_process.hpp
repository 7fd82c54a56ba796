#pragma once

#include "os/exit_code.hpp"
#include "runtime/node_context.hpp"

namespace lifeline::detail {

/// Founds or joins the runs of a job until the node has to exit. Does not wait for running tasks. Requires
/// install_signal_handlers().
ExitCode run_node_process(NodeContext& context);

}  // namespace lifeline::detail
