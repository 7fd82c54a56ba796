#pragma once

#include <sched.h>
#include <sys/types.h>

#include <optional>

namespace lifeline::detail {

/// Makes a sleeping thread wake on the CPU of a thread that is about to sleep. The kernel sees that CPU as
/// busy, and often queues the woken thread behind another worker (journal/blocked-workers.md). A failed
/// system call leaves the choice to the kernel. The owner must serialize the calls.
class CpuHandover {
 public:
  /// Called by the thread itself, before it sleeps.
  void prepare_sleep();

  /// Restricts the sleeping thread to the caller's CPU, if its affinity mask allows that one.
  void pin_to_current_cpu();

  /// Called by the thread itself, once it is awake.
  void restore_affinity();

 private:
  pid_t thread_id_ = 0;
  std::optional<cpu_set_t> original_cpus_;
};

}  // namespace lifeline::detail
