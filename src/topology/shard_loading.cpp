#include "topology/shard_loading.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

/// A member gets another shard while it has less than this left to read. So the first arrivals take only what
/// they can read before the others join.
constexpr std::uint64_t load_window_bytes = std::uint64_t{8} << 20U;

/// Stands for the latency of opening a file.
constexpr std::uint64_t min_load_bytes = std::uint64_t{256} << 10U;

/// Replicas may fill three quarters of all memory. The rest is for captures, messages and workers.
std::uint64_t get_required_limit(std::uint64_t replica_bytes) {
  return replica_bytes / 3 * 4;
}

/// A limit is measured at each start of a process, so that of the same node varies.
bool is_comparable(std::uint64_t limit_bytes, std::uint64_t saved_limit_bytes) {
  return limit_bytes >= saved_limit_bytes - (saved_limit_bytes / 16);
}

/// Whether the members have the memory of those that held the snapshot's shards. The estimates of the shards
/// and the margins then only guide the placement, and keep no shard from being loaded.
bool has_proven_memory(const View& view) {
  const MemoryLimits limits = view.sum_memory_limits(false);
  const MemoryLimits& saved_limits = view.restored_snapshot.member_memory;
  return is_comparable(limits.total_bytes, saved_limits.total_bytes) &&
         is_comparable(limits.max_bytes, saved_limits.max_bytes);
}

struct Loader {
  std::int64_t free_bytes = 0;
  std::uint64_t pending_bytes = 0;

  void reserve_memory(const ShardConfig& shard) {
    free_bytes -= static_cast<std::int64_t>(shard.memory_bytes);
  }

  void add_load(const ShardConfig& shard) {
    reserve_memory(shard);
    pending_bytes += std::max(shard.memory_bytes, min_load_bytes);
  }
};

using Loaders = std::map<NodeId, Loader>;

/// Returns the members that can load, and unassigns the shards of all others.
Loaders update_loaders(View& view) {
  Loaders loaders;
  for (const Member& member : view.members) {
    if (!member.is_leaving) {
      // One member may exceed the mean share, or the last shards would fit nowhere.
      loaders[member.id].free_bytes = static_cast<std::int64_t>(member.process.memory_limit_bytes / 8 * 7);
    }
  }
  const auto reserve_memory = [&](NodeId node, const ShardConfig& shard) {
    if (const auto loader = loaders.find(node); loader != loaders.end()) {
      loader->second.reserve_memory(shard);
    }
  };
  for (ShardConfig& shard : view.shards) {
    std::ranges::for_each(shard.replicas, [&](NodeId node) { reserve_memory(node, shard); });
    std::ranges::for_each(shard.learners,
                          [&](const Learner& learner) { reserve_memory(learner.node, shard); });
    if (const auto loader = loaders.find(shard.loader); loader != loaders.end()) {
      loader->second.add_load(shard);
    } else {
      shard.loader = NodeId::none;
    }
  }
  return loaders;
}

/// Prefers the owner, which would otherwise need a copy. Returns `none` if the shard has to wait.
NodeId choose_loader(const ShardConfig& shard, const Loaders& loaders, bool is_memory_proven) {
  auto best = loaders.find(shard.owner);
  if (shard.kind == ShardKind::tasks && shard.owner != NodeId::none) {
    return best != loaders.end() ? shard.owner : NodeId::none;  // Only the owner may be its primary.
  }
  const auto lacks_memory = [&](const Loader& loader) {
    return std::cmp_less(loader.free_bytes, shard.memory_bytes);
  };
  if (best == loaders.end() || lacks_memory(best->second)) {
    best = std::ranges::min_element(loaders, {}, [&](const auto& entry) {
      const Loader& loader = entry.second;
      return std::pair(lacks_memory(loader) ? UINT64_MAX : loader.pending_bytes, -loader.free_bytes);
    });
  }
  const bool can_load = best != loaders.end() && (is_memory_proven || !lacks_memory(best->second)) &&
                        best->second.pending_bytes < load_window_bytes;
  return can_load ? best->first : NodeId::none;
}

/// Sums the memory limits of the staying members, and the demand of the shards that satisfy `is_counted`.
MemoryDemand sum_memory(const View& view, std::uint64_t copy_count, const auto& is_counted) {
  MemoryDemand demand{.available_bytes = view.sum_memory_limits(false).total_bytes};
  for (const ShardConfig& shard : view.shards) {
    demand.required_bytes += is_counted(shard) ? get_required_limit(copy_count * shard.memory_bytes) : 0;
  }
  return demand;
}

}  // namespace

void apply_loads(View& view, const ViewRequests& requests) {
  for (const auto& [id, loader] : requests.loaded_shards) {
    if (const ShardConfig* config = view.find_shard(id);
        config != nullptr && config->loader == loader &&
        std::ranges::count(requests.evictions, loader, &Eviction::node) == 0) {
      ShardConfig& shard = view.get_shard(id);
      shard.is_unloaded = false;
      shard.replicas = {std::exchange(shard.loader, NodeId::none)};
    }
  }
}

ShardConfig* find_unloaded_task_shard(View& view, const Member& member) {
  const auto shard = std::ranges::find_if(view.shards, [&](const ShardConfig& other) {
    return other.is_unloaded && other.kind == ShardKind::tasks && other.owner == NodeId::none &&
           other.loader == NodeId::none &&
           (get_required_limit(other.memory_bytes) <= member.process.memory_limit_bytes ||
            is_comparable(member.process.memory_limit_bytes, view.restored_snapshot.member_memory.max_bytes));
  });
  return shard != view.shards.end() ? &*shard : nullptr;
}

void assign_loaders(View& view, std::uint32_t replica_count) {
  if (!view.has_unloaded_shard()) {
    return;
  }
  Loaders loaders = update_loaders(view);
  const std::uint64_t copy_count = std::min<std::uint64_t>(
      replica_count,
      static_cast<std::uint64_t>(std::ranges::count(view.members, false, &Member::is_leaving)));
  // Nothing is loaded unless all objects fit. Task shards count one by one, since their results merge.
  MemoryDemand demand = sum_memory(view, copy_count, [](const ShardConfig& shard) {
    return shard.kind != ShardKind::tasks || !shard.is_unloaded || shard.loader != NodeId::none;
  });
  const bool is_memory_proven = has_proven_memory(view);
  for (const bool has_owner : {true, false}) {
    for (ShardConfig& shard : view.shards) {
      const std::uint64_t required_bytes =
          demand.required_bytes +
          (shard.kind == ShardKind::tasks ? get_required_limit(copy_count * shard.memory_bytes) : 0);
      if (!shard.is_unloaded || shard.loader != NodeId::none || (shard.owner != NodeId::none) != has_owner ||
          (required_bytes > demand.available_bytes && !is_memory_proven)) {
        continue;
      }
      shard.loader = choose_loader(shard, loaders, is_memory_proven);
      if (shard.loader != NodeId::none) {
        loaders.at(shard.loader).add_load(shard);
        demand.required_bytes = required_bytes;
      }
    }
  }
}

std::optional<MemoryDemand> find_memory_shortage(const View& view, std::uint32_t replica_count) {
  if (!view.has_unloaded_shard() || std::ranges::any_of(view.shards, [](const ShardConfig& shard) {
        return shard.loader != NodeId::none;
      })) {
    return std::nullopt;
  }
  MemoryDemand demand = sum_memory(view, replica_count, [](const ShardConfig& /*shard*/) { return true; });
  demand.required_bytes = std::min(demand.required_bytes, view.restored_snapshot.member_memory.total_bytes);
  return demand;
}

}  // namespace lifeline::detail
