// Decides which member reads which shard of the snapshot from which a run starts (R22).
#pragma once

#include "membership/view_planner.hpp"

namespace lifeline::detail {

/// Makes the loader of each loaded shard its only replica, unless the loader is being evicted.
void apply_loads(View& view, const ViewRequests& requests);

/// Returns a shard that the joiner `member` can load as its own, or null. As a retiring shard it would move
/// its contents to the first arrivals.
ShardConfig* find_unloaded_task_shard(View& view, const Member& member);

/// Gives unloaded shards to the members that have little left to read, as far as their memory holds them.
void assign_loaders(View& view, std::uint32_t replica_count);

struct MemoryDemand {
  std::uint64_t required_bytes = 0;   ///< The sum of memory limits with which every shard would be loaded.
  std::uint64_t available_bytes = 0;  ///< That of the staying members.
};

/// Returns nothing unless a shard is unloaded and no member is loading one.
std::optional<MemoryDemand> find_memory_shortage(const View& view, std::uint32_t replica_count);

}  // namespace lifeline::detail
