#pragma once

#include <set>
#include <vector>

#include "membership/view.hpp"

namespace lifeline::detail {

/// R149: gives each shard whose replicas are all in `link_endpoints` a relay: a holder outside that set,
/// which may be a leaver. `previous_shards` are the shards of `view` before place_replicas(), which drops
/// relays.
void place_relays(View& view, const std::vector<ShardConfig>& previous_shards,
                  const std::set<NodeId>& link_endpoints);

}  // namespace lifeline::detail
