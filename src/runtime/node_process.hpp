#pragma once

#include "os/exit_code.hpp"
#include "runtime/node_host.hpp"

namespace lifeline::detail {

/// Founds or joins the runs of a job until the node has to exit. Does not wait for running tasks.
ExitCode run_node_process(NodeHost& host);

}  // namespace lifeline::detail
