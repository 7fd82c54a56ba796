// R145: While a member that is short of memory has a key partition in a move, none of its partitions inserts
// keys. Without it, they outgrow the member before the moves end.
#include "keys/memory_pause.hpp"

#include <map>

#include "topology/memory_usage.hpp"

namespace lifeline::detail {
namespace {

/// The copy of a smaller partition ends before the keys can take much memory.
constexpr std::uint64_t min_awaited_bytes = std::uint64_t{1} << 20U;

/// The reported sizes lag, and omit the buffers and two thirds of a primary's index.
bool is_short_of_memory(const MemoryUsage& usage) {
  constexpr std::uint64_t min_free_bytes = std::uint64_t{256} << 20U;
  return usage.get_pressure() > 0 &&
         usage.used_bytes + std::max(usage.limit_bytes / 3, min_free_bytes) > usage.limit_bytes;
}

}  // namespace

std::set<ShardId> find_memory_paused_partitions(const View& view) {
  std::map<NodeId, MemoryUsage> usages;
  for (const ShardConfig& shard : view.shards) {
    if (shard.kind == ShardKind::keys && !shard.learners.empty() && shard.memory_bytes >= min_awaited_bytes) {
      for (const NodeId node : shard.replicas) {
        usages.try_emplace(node, make_memory_usage(view.find_member(node)->process));
      }
    }
  }
  if (usages.empty()) {
    return {};
  }
  for (const ShardConfig& shard : view.shards) {
    for (const NodeId node : shard.replicas) {
      if (const auto entry = usages.find(node); entry != usages.end()) {
        entry->second.used_bytes += shard.memory_bytes;
      }
    }
  }
  std::erase_if(usages, [](const auto& entry) { return !is_short_of_memory(entry.second); });
  std::set<ShardId> partitions;
  for (const ShardConfig& shard : view.shards) {
    if (shard.kind == ShardKind::keys &&
        std::ranges::any_of(shard.replicas, [&](NodeId node) { return usages.contains(node); })) {
      partitions.insert(shard.id);
    }
  }
  return partitions;
}

}  // namespace lifeline::detail
