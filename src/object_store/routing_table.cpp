#include "object_store/routing_table.hpp"

namespace lifeline::detail {

std::vector<NodeId> Route::list_replicas() const {
  std::vector<NodeId> replicas = backups;
  if (primary != NodeId::none) {
    replicas.push_back(primary);
  }
  return replicas;
}

std::optional<std::uint32_t> RoutingTable::find_shard_index(const ObjectAddress& address) const {
  if (routes.empty() || address.home_index > home_shard_indices.size()) {
    return std::nullopt;
  }
  return address.home_index == 0 ? pool.find_shard_index(address.id_low, address.id_high)
                                 : home_shard_indices[address.home_index - 1];
}

std::optional<std::uint32_t> RoutingTable::find_home_index(NodeId node) const {
  for (std::uint32_t index = 0; index < home_shard_indices.size(); ++index) {
    if (const Route& route = routes[home_shard_indices[index]];
        route.owner == node && route.primary == node) {
      return index + 1;
    }
  }
  return std::nullopt;
}

RoutingTable make_routing_table(const View& view, std::uint32_t root_count) {
  RoutingTable table{.pool = make_pool_directory(view, ShardKind::objects, root_count)};
  for (const ShardConfig& shard : view.shards) {
    if (shard.kind == ShardKind::objects) {
      const Member* primary = view.find_member(shard.get_primary());
      table.routes.push_back(
          {.shard = shard.id,
           .term = shard.term,
           .primary = shard.get_primary(),
           .owner = shard.owner,
           .address = primary != nullptr ? primary->process.address : Address(),
           .version = shard.version,
           .backups = {shard.replicas.begin() + (shard.replicas.empty() ? 0 : 1), shard.replicas.end()},
           .range = shard.range});
    }
  }
  for (const PoolDirectory::Entry& entry : table.pool.entries) {
    table.routes[entry.shard_index].root_index = entry.root_index;
  }
  for (std::uint32_t index = 0; index < table.routes.size(); ++index) {
    if (!table.routes[index].root_index) {
      table.home_shard_indices.push_back(index);
    }
  }
  return table;
}

}  // namespace lifeline::detail
