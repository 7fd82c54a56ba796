#pragma once

#include <cstdint>
#include <optional>

#include "membership/work_statistics.hpp"

namespace lifeline::detail {

/// The sums over all members that one wave collects.
struct ClusterTotals {
  std::uint64_t busy_worker_count = 0;
  WorkStatistics work;                      ///< Committed. Lacks a shard that has no primary.
  std::uint64_t unpublished_worker_ns = 0;  ///< See TaskService::get_unpublished_worker_ns.
  std::uint64_t oldest_task_age_ns = 0;     ///< The maximum, not a sum.
};

/// The state of a run at one time. The counts of membership changes are cumulative in the run, so a timeline
/// from which samples are dropped still accounts for every change.
struct TimelineSample {
  std::uint64_t unix_time_ns = 0;
  std::uint32_t run_number = 0;
  std::uint32_t node_count = 0;
  std::uint32_t worker_count = 0;
  std::uint32_t join_count = 0;
  std::uint32_t crash_count = 0;
  ClusterTotals totals;
  std::optional<double> incumbent_value{};
  std::optional<double> proven_bound{};

  [[nodiscard]] std::uint32_t get_leave_count() const { return join_count - crash_count - node_count; }
};

}  // namespace lifeline::detail
