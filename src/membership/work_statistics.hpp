#pragma once

#include <algorithm>
#include <cstdint>

namespace lifeline::detail {

/// Counters of worker activity. They commit with the tasks that they describe.
struct WorkStatistics {
  std::uint64_t task_count = 0;
  std::uint64_t granted_worker_ns = 0;  ///< Worker count times the time since the process started.
  std::uint64_t busy_worker_ns = 0;
  std::uint64_t last_task_unix_time_ns = 0;

  void merge(const WorkStatistics& other) {
    task_count += other.task_count;
    granted_worker_ns += other.granted_worker_ns;
    busy_worker_ns += other.busy_worker_ns;
    last_task_unix_time_ns = std::max(last_task_unix_time_ns, other.last_task_unix_time_ns);
  }
};

}  // namespace lifeline::detail
