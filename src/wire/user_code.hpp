// Tells a crash handler whether its thread is in user code, and for which task. A thread counts as user code
// unless it is marked, because user code starts threads of its own.
#pragma once

#include <cstdint>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// The state from which a thread's current work can be repeated.
struct TaskOrigin {
  const Phase* phase = nullptr;            ///< Null while the thread has no bag.
  SharedBytes chunk;                       ///< An earlier state of the bag.
  std::uint64_t max_task_count = 0;        ///< Bounds the tasks that have started since that state.
  const WorkerBag* running_bag = nullptr;  ///< Set during WorkerBag::process_tasks, and after it has thrown.
  /// The tasks are in a worker process, and none has ended one yet. So its end only repeats them.
  bool may_end_process = false;
};

struct ThreadRole {
  bool is_user_code = true;
  const TaskOrigin* origin = nullptr;
};

/// Async-signal-safe.
ThreadRole& get_thread_role();

/// From now on, the calling thread runs user code only inside a UserCodeScope.
inline void mark_runtime_thread() {
  get_thread_role() = {.is_user_code = false};
}

/// From now on, the calling thread must run no user code, whose duration has no bound.
void mark_network_thread();
bool is_network_thread();

/// Undoes mark_network_thread().
void unmark_network_thread();

class UserCodeScope {
 public:
  /// Keeps the origin of an enclosing scope. Throws InvariantViolation on the network thread.
  UserCodeScope();

  /// The threads that user code starts inherit `origin`, so it should outlive them.
  explicit UserCodeScope(const TaskOrigin& origin) : UserCodeScope() { get_thread_role().origin = &origin; }

  ~UserCodeScope() { get_thread_role() = previous_role_; }
  UserCodeScope(const UserCodeScope&) = delete;
  UserCodeScope& operator=(const UserCodeScope&) = delete;

 private:
  ThreadRole previous_role_ = get_thread_role();
};

}  // namespace lifeline::detail
