#pragma once

#include "processes/node_connection.hpp"
#include "workers/worker_requests.hpp"

namespace lifeline::detail {

/// Serves the requests of the node in a worker process, until the node closes the channel. Constructs the
/// search unless the template has, and refuses every request if it lacks the fingerprint in `settings`.
void serve_worker(const Program& program, const ForkWorker& settings, NodeConnection& connection,
                  const SharedSignals& signals, OwnedDescriptor bound_cells, std::atomic<bool>& is_busy);

}  // namespace lifeline::detail
