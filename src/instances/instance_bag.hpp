#pragma once

#include <memory>

#include "instances/instance_set.hpp"

namespace lifeline::detail {

/// Returns the bag of a worker in a job with `instances`. `service` may be null, and must outlive the bag.
std::unique_ptr<WorkerBag> make_instance_bag(std::shared_ptr<const InstanceSet> instances,
                                             WorkerService* service);

}  // namespace lifeline::detail
