#pragma once

#include <sys/types.h>

#include <map>

#include "os/background_thread.hpp"
#include "wire/resource_usage.hpp"

namespace lifeline::detail {

/// Measures how much of the CPU time that this node asks for it gets. Only the network thread may call it.
class CpuMeter {
 public:
  /// Returns the thread times, which stay zero on a kernel without scheduler statistics.
  ResourceUsage read_usage();

  /// Keeps one thread runnable for `duration`, unless an earlier call still does.
  void start_load(Duration duration);

 private:
  /// Returns the share of its allowed CPUs that the node has used since the previous call.
  double measure_utilization(Duration worker_process_time);

  Time last_read_time_{};
  double last_cpu_seconds_ = 0;
  std::map<pid_t, ThreadTimes> last_times_;  ///< By thread id.
  ResourceUsage usage_;
  Time load_end_time_{};
  BackgroundThread load_thread_;
};

}  // namespace lifeline::detail
