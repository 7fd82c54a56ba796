#pragma once

#include <optional>
#include <vector>

#include "lifeline/detail/object_call.hpp"
#include "membership/view.hpp"

namespace lifeline::detail {

struct Route {
  ShardId shard = ShardId::none;
  Epoch term = 0;
  NodeId primary = NodeId::none;  ///< `none` while the shard is unavailable.
  NodeId owner = NodeId::none;
  Address address;
  Epoch version = 0;
  std::vector<NodeId> backups;
};

/// The object shards of one view: first the pool, then those that serve chosen homes. They are never
/// deleted or reordered, not even by a restart, so a reference stays valid.
struct RoutingTable {
  std::uint32_t pool_size = 1;
  std::vector<Route> routes;  ///< Empty until the pool exists.

  /// Returns the home index of the shard that serves `node` as a chosen home, once `node` is its primary.
  [[nodiscard]] std::optional<std::uint32_t> find_home_index(NodeId node) const;
};

RoutingTable make_routing_table(const View& view, std::uint32_t pool_size);

inline std::size_t get_shard_index(const ObjectAddress& address, std::uint32_t pool_size) {
  return address.home_index == 0 ? address.id_low % pool_size
                                 : std::size_t{pool_size} + address.home_index - 1;
}

}  // namespace lifeline::detail
