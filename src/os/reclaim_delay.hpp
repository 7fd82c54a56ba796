// A workload manager that reclaims a node signals all of its processes, and a child may get its signal first.
// A task then computes with the output of a killed child, and neither an exit status nor anything else need
// show that. So whatever tasks produce stays in the process until the node has been without a notice for
// `reclaim_delay` after its latest child process. See journal/child-processes.md.
#pragma once

#include "wire/types.hpp"

namespace lifeline::detail {

/// The longest time from a child's signal to that of its node.
inline constexpr Duration reclaim_delay = std::chrono::seconds(1);

/// Returns the release time of all that user code has produced so far. It is in the past unless the process
/// has had a child recently. Like the functions below, it is thread-safe.
Time get_release_time();

[[nodiscard]] bool is_released(Time release_time);

/// True if the notice has come first, so that the output is never released.
[[nodiscard]] bool is_discarded(Time release_time);

/// Blocks until one of the two is true, and returns is_released().
[[nodiscard]] bool wait_for_release(Time release_time);

}  // namespace lifeline::detail
