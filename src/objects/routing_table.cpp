#include "objects/routing_table.hpp"

namespace lifeline::detail {

std::optional<std::uint32_t> RoutingTable::find_home_index(NodeId node) const {
  for (std::uint32_t index = pool_size; index < routes.size(); ++index) {
    if (routes[index].owner == node && routes[index].primary == node) {
      return index - pool_size + 1;
    }
  }
  return std::nullopt;
}

RoutingTable make_routing_table(const View& view, std::uint32_t pool_size) {
  RoutingTable table{.pool_size = pool_size};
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
           .backups = {shard.replicas.begin() + (shard.replicas.empty() ? 0 : 1), shard.replicas.end()}});
    }
  }
  return table;
}

}  // namespace lifeline::detail
