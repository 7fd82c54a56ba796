#pragma once

#include <atomic>
#include <cstdint>

#include "os/static_variables.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Finds a task that changes a static or thread_local variable, such as a table that it builds at its first
/// use. All instances of a process would share that value. It is constructed before any task runs.
class TaskWriteDetector {
 public:
  /// Throws InputError if the variables are unknown.
  TaskWriteDetector();

  /// Records the calling thread's thread_local variables, unless it has done so before.
  void prepare_thread() const;

  /// Throws InputError if a variable has changed. Thread-safe. If a call takes over 1 ms, it skips calls, so
  /// that it takes at most 1% of one thread's time.
  void verify_variables() const;

 private:
  StaticVariables values_;
  std::uint64_t id_;
  mutable std::atomic<Time> next_check_time_{};
};

}  // namespace lifeline::detail
