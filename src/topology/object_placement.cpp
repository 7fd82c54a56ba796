#include "topology/object_placement.hpp"

#include <algorithm>
#include <span>

#include "topology/memory_usage.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

struct OwnerLoad {
  std::size_t shard_count = 0;
  MemoryUsage memory;

  void add_shard(const ShardConfig& shard) {
    ++shard_count;
    memory.used_bytes += shard.memory_bytes;
  }
};

void balance_owners(View& view, std::span<const ShardId> pool) {
  std::map<NodeId, OwnerLoad> loads;
  for (const Member& member : view.members) {
    if (!member.is_leaving) {
      loads.emplace_hint(loads.end(), member.id, OwnerLoad{.memory = make_memory_usage(member.process)});
    }
  }
  if (loads.empty()) {
    return;
  }
  // The slack lets a backup take over from a leaver for good, and keeps a small change from moving shards.
  const std::size_t max_load = ((pool.size() + loads.size() - 1) / loads.size()) + 1;
  std::vector<ShardConfig*> unowned_shards;
  for (const ShardId id : pool) {
    ShardConfig& shard = view.get_shard(id);
    if (const auto owner = loads.find(shard.owner);
        owner != loads.end() && owner->second.shard_count < max_load &&
        owner->second.memory.get_pressure(shard.memory_bytes) == 0) {
      owner->second.add_shard(shard);
    } else {
      unowned_shards.push_back(&shard);
    }
  }
  for (ShardConfig* shard : unowned_shards) {
    const auto best = std::ranges::min_element(loads, {}, [&](const auto& entry) {
      const auto& [node, load] = entry;
      return std::tuple(load.memory.get_pressure(shard->memory_bytes),
                        load.shard_count >= max_load || !shard->has_replica(node), load.shard_count,
                        hash_pair(to_number(node), to_number(shard->id)));
    });
    shard->owner = best->first;
    best->second.add_shard(*shard);
  }
}

}  // namespace

void assign_object_shards(View& view, const ViewRequests& requests, std::uint32_t pool_size) {
  std::vector<ShardId> ids;
  const auto add_shard = [&] {
    ids.push_back(view.add_shard(ShardKind::objects).id);
    return &view.shards.back();
  };
  for (const ShardConfig& shard : view.shards) {
    if (shard.kind == ShardKind::objects) {
      ids.push_back(shard.id);
    }
  }
  if (ids.empty() &&
      (!requests.needs_object_pool || std::ranges::all_of(view.members, &Member::is_leaving))) {
    return;
  }
  while (ids.size() < pool_size) {
    add_shard();
  }
  balance_owners(view, std::span(ids).first(pool_size));
  for (const NodeId node : requests.object_homes) {
    const Member* member = view.find_member(node);
    if (member == nullptr || member->is_leaving) {
      continue;
    }
    const auto get_cost = [node](const ShardConfig& shard) {
      return std::pair(shard.owner != node, !shard.has_replica(node));
    };
    ShardConfig* best = nullptr;
    for (const ShardId id : std::span(ids).subspan(pool_size)) {
      ShardConfig& shard = view.get_shard(id);
      if ((shard.owner == node || shard.owner == NodeId::none) &&
          (best == nullptr || get_cost(shard) < get_cost(*best))) {
        best = &shard;
      }
    }
    (best != nullptr ? best : add_shard())->owner = node;
  }
}

void assign_key_partitions(View& view, const ViewRequests& requests) {
  constexpr std::size_t min_partition_count = 16;
  std::vector<ShardId> ids;
  for (const ShardConfig& shard : view.shards) {
    if (shard.kind == ShardKind::keys) {
      ids.push_back(shard.id);
    }
  }
  if (ids.empty() && requests.needs_key_pool && !std::ranges::all_of(view.members, &Member::is_leaving)) {
    while (ids.size() < min_partition_count) {
      ids.push_back(view.add_shard(ShardKind::keys).id);
    }
  }
  if (!ids.empty()) {
    balance_owners(view, ids);
  }
}

}  // namespace lifeline::detail
