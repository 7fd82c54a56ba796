#pragma once

#include "membership/view_planner.hpp"

namespace lifeline::detail {

/// Adds the requested object shards to `view`, and gives each shard of the pool, which is the first
/// `pool_size` of them, an owner such that no member owns many more than its share. Each further shard serves
/// one chosen home, and serves another once its owner has departed.
void assign_object_shards(View& view, const ViewRequests& requests, std::uint32_t pool_size);

/// Adds the key partitions to `view` once they are requested, and gives them owners in the same way.
void assign_key_partitions(View& view, const ViewRequests& requests);

}  // namespace lifeline::detail
