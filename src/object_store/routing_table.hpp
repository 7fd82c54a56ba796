#pragma once

#include <optional>
#include <vector>

#include "lifeline/detail/object_call.hpp"
#include "topology/pool_directory.hpp"

namespace lifeline::detail {

struct Route {
  ShardId shard = ShardId::none;
  Term term = 0;
  NodeId primary = NodeId::none;  ///< `none` while the shard is unavailable.
  NodeId owner = NodeId::none;
  Address address;
  Epoch version = 0;
  std::vector<NodeId> backups;
  HashRange range;                          ///< Of `id_high`.
  std::optional<std::uint32_t> root_index;  ///< Absent for the shard of a chosen home.

  /// Returns the backups, and then the primary.
  [[nodiscard]] std::vector<NodeId> list_replicas() const;
};

/// The object shards of one view: those of the pool, and those that serve chosen homes. They are never
/// deleted or reordered, not even by a restart, so a reference stays valid.
struct RoutingTable {
  std::vector<Route> routes;  ///< Empty until the pool exists.
  PoolDirectory pool;
  std::vector<std::uint32_t> home_shard_indices;  ///< In order of home index, which counts from 1.

  /// Returns an index in `routes`, or nothing if this table is older than the home of `address`.
  [[nodiscard]] std::optional<std::uint32_t> find_shard_index(const ObjectAddress& address) const;

  /// Returns the home index of the shard that serves `node` as a chosen home, once `node` is its primary.
  [[nodiscard]] std::optional<std::uint32_t> find_home_index(NodeId node) const;
};

RoutingTable make_routing_table(const View& view, std::uint32_t root_count);

}  // namespace lifeline::detail
