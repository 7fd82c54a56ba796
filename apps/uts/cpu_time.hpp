#pragma once

#include <chrono>

namespace uts {

std::chrono::nanoseconds read_thread_cpu_time();

/// Uses at most `duration` of CPU time, and no system call.
void spin_for(std::chrono::nanoseconds duration);

/// Extends the calling thread's CPU time between construction and destruction to `duration`. The error of one
/// scope is carried over to the thread's next scope, so the total over many scopes is accurate.
class CpuTimeScope {
 public:
  explicit CpuTimeScope(std::chrono::nanoseconds duration);
  ~CpuTimeScope();
  CpuTimeScope(const CpuTimeScope&) = delete;
  CpuTimeScope& operator=(const CpuTimeScope&) = delete;

 private:
  std::chrono::nanoseconds start_time_{};
};

}  // namespace uts
