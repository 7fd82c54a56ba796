#include "workers/task_failure.hpp"

#include <fmt/format.h>

#include <utility>

#include "os/backtrace.hpp"
#include "wire/error_text.hpp"

namespace lifeline::detail {

std::string describe_current_exception() {
  try {
    throw;
  } catch (const std::exception& error) {
    return shorten_error_text(error.what());
  } catch (...) {
    return "a task threw an exception that is not derived from std::exception";
  }
}

TaskFailure make_task_failure(std::string cause, const TaskOrigin* origin) {
  TaskFailure failure{.cause = std::move(cause)};
  if (origin != nullptr && origin->phase != nullptr) {
    failure.bag = {.phase = *origin->phase, .chunk = origin->chunk, .max_task_count = origin->max_task_count};
  }
  return failure;
}

TaskFailure make_task_failure(const Crash& crash) {
  TaskFailure failure = make_task_failure(describe_crash(crash), crash.origin);
  failure.backtrace = format_backtrace(crash.frames);
  return failure;
}

void add_running_task(TaskFailure& failure, const TaskOrigin* origin) {
  const WorkerBag* const running_bag = origin == nullptr ? nullptr : origin->running_bag;
  if (running_bag == nullptr) {
    return;
  }
  try {
    TaskDescription description = running_bag->describe_running_task();
    failure.task_json = std::move(description.json);
    if (failure.bag && !description.chunk.empty()) {
      failure.bag->chunk = SharedBytes(std::move(description.chunk));
      failure.bag->max_task_count = 1;
    }
  } catch (...) {  // NOLINT(bugprone-empty-catch): the earlier state of the bag still leads to the task.
  }
}

}  // namespace lifeline::detail
