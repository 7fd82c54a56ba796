#pragma once

#include <algorithm>
#include <cstdint>

namespace lifeline::detail {

/// Counters of worker activity. They commit with the tasks that they describe.
struct WorkStatistics {
  std::uint64_t task_count = 0;
  std::uint64_t granted_worker_ns = 0;  ///< Worker count times the time since the process started.
  std::uint64_t busy_worker_ns = 0;     ///< Time in tasks that were published, without waits for objects.
  std::uint64_t last_task_unix_time_ns = 0;

  // Where the rest of the granted time went. The remainder is work that is unpublished or was rolled back.
  std::uint64_t joining_worker_ns = 0;      ///< Until the node, under its current id, can take work.
  std::uint64_t waiting_worker_ns = 0;      ///< Waiting for work.
  std::uint64_t object_wait_worker_ns = 0;  ///< Waiting for operations on global references.
  std::uint64_t output_wait_worker_ns = 0;  ///< Paused until emitted solutions are written.
  std::uint64_t publishing_worker_ns = 0;   ///< Splitting, encoding, publishing and decoding bags.
  std::uint64_t leaving_worker_ns = 0;      ///< Idle after Workers::stop.
  std::uint64_t publication_count = 0;

  /// The granted time that went into tasks that are still unpublished, or were rolled back.
  [[nodiscard]] std::uint64_t get_remainder_ns() const {
    const std::uint64_t accounted_ns = busy_worker_ns + joining_worker_ns + waiting_worker_ns +
                                       object_wait_worker_ns + output_wait_worker_ns + publishing_worker_ns +
                                       leaving_worker_ns;
    return granted_worker_ns - std::min(granted_worker_ns, accounted_ns);
  }

  /// The share of the time in tasks that was rolled back, if `unpublished_ns` of the remainder are not.
  [[nodiscard]] double get_repeated_fraction(std::uint64_t unpublished_ns) const {
    const std::uint64_t remainder_ns = get_remainder_ns();
    return static_cast<double>(remainder_ns - std::min(remainder_ns, unpublished_ns)) /
           static_cast<double>(std::max<std::uint64_t>(busy_worker_ns + remainder_ns, 1));
  }

  void merge(const WorkStatistics& other) {
    task_count += other.task_count;
    granted_worker_ns += other.granted_worker_ns;
    busy_worker_ns += other.busy_worker_ns;
    last_task_unix_time_ns = std::max(last_task_unix_time_ns, other.last_task_unix_time_ns);
    joining_worker_ns += other.joining_worker_ns;
    waiting_worker_ns += other.waiting_worker_ns;
    object_wait_worker_ns += other.object_wait_worker_ns;
    output_wait_worker_ns += other.output_wait_worker_ns;
    publishing_worker_ns += other.publishing_worker_ns;
    leaving_worker_ns += other.leaving_worker_ns;
    publication_count += other.publication_count;
  }
};

}  // namespace lifeline::detail
