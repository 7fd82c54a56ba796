#pragma once

#include <chrono>
#include <cstdint>

#include "wire/types.hpp"

namespace lifeline::detail {

/// Returns how many chunks the busy workers of a node keep available, so that a worker that runs out need not
/// wait for the end of another one's task (journal/steal-policy.md). That wait is negligible for short tasks.
/// A single worker would only take its own chunks back, and an ordered search would run the reserve late.
inline std::uint32_t get_reserve_count(std::uint32_t worker_count, Duration task_duration, bool is_ordered) {
  constexpr Duration min_task_duration = std::chrono::microseconds(20);
  return worker_count > 1 && task_duration >= min_task_duration && !is_ordered ? 2 : 0;
}

}  // namespace lifeline::detail
