// The `make_root` of a new round may replace a static table that the abandoned tasks of an earlier round
// still read. So the process counts the threads that may be in tasks (journal/state-outside-the-problem.md).
#pragma once

#include <functional>

#include "wire/types.hpp"

namespace lifeline::detail {

/// Encloses the use of a bag. The constructor waits while a TaskExclusion exists. Scopes do not nest.
class TaskScope {
 public:
  TaskScope();
  ~TaskScope();
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
};

/// The calling thread's TaskScope, if it has one, does not count during `function`.
void call_outside_task_scope(const std::function<void()>& function);

/// While it exists, no TaskScope begins.
class TaskExclusion {
 public:
  TaskExclusion();
  ~TaskExclusion();
  TaskExclusion(const TaskExclusion&) = delete;
  TaskExclusion& operator=(const TaskExclusion&) = delete;

  /// Returns whether the scopes of all other threads have ended within `timeout`.
  [[nodiscard]] static bool wait_for_other_scopes(Duration timeout);
  static void wait_for_other_scopes();
};

}  // namespace lifeline::detail
