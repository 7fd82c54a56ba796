#pragma once

#include <set>

#include "membership/view.hpp"

namespace lifeline::detail {

/// R145: returns the key partitions that must insert nothing, since one of their holders is short of memory
/// and a partition of that member is being copied.
std::set<ShardId> find_memory_paused_partitions(const View& view);

}  // namespace lifeline::detail
