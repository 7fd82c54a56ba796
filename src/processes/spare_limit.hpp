// Each spare thread of a node with worker processes needs a process, which calls `make_worker`. It only gains
// speed, so it must not bring the node near a limit (journal/bugs/spare-processes-exhaust-limits.md).
#pragma once

#include <cstdint>

namespace lifeline::detail {

/// Returns whether `spare_count` processes like the largest worker take only a small share of the available
/// memory and process ids.
bool can_start_spare_process(std::uint32_t spare_count);

}  // namespace lifeline::detail
