#pragma once

#include <memory>
#include <vector>

#include "workers/worker.hpp"

namespace lifeline::detail {

/// The body of the monitor thread. While a request to busy workers is pending, it publishes for each worker
/// that cannot answer because it is inside a long task. Returns once `coordinator` has shut down.
void monitor_long_tasks(WorkerCoordinator& coordinator, const std::vector<std::shared_ptr<Worker>>& workers);

}  // namespace lifeline::detail
