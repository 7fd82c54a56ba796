#pragma once

#include "processes/worker_process.hpp"

namespace lifeline::detail {

/// Returns a bag whose tasks are in `process`, and use the objects of `service`. Its functions throw
/// ProcessLost if the process ends. The caller has then seen nothing of the tasks since its last
/// take_result(). `program` makes its accumulators, and must outlive it.
std::unique_ptr<WorkerBag> make_proxy_bag(const Program& program, std::shared_ptr<WorkerProcess> process,
                                          const Phase& phase, WorkerService* service,
                                          std::shared_ptr<const SharedSignals> signals);

}  // namespace lifeline::detail
