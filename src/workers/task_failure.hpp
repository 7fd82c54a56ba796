// Describes a task that has crashed or thrown.
#pragma once

#include <string>

#include "os/crash_handler.hpp"
#include "os/failure_description.hpp"

namespace lifeline::detail {

/// Returns the message of the exception of user code that is being handled.
std::string describe_current_exception();

/// Runs no user code, and so omits what add_running_task() provides. `origin` may be null.
TaskFailure make_task_failure(std::string cause, const TaskOrigin* origin);
TaskFailure make_task_failure(const Crash& crash);

/// Runs the user's serializers on the state that the failure has left.
void add_running_task(TaskFailure& failure, const TaskOrigin* origin);

}  // namespace lifeline::detail
