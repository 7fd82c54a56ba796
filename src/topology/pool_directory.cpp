#include "topology/pool_directory.hpp"

#include <algorithm>
#include <unordered_map>

namespace lifeline::detail {
namespace {

std::pair<std::uint32_t, std::uint64_t> get_start(const PoolDirectory::Entry& entry) {
  return {entry.root_index, entry.range.first};
}

}  // namespace

std::uint32_t PoolDirectory::find_shard_index(std::uint64_t root_hash, std::uint64_t hash) const {
  const auto root_index = static_cast<std::uint32_t>(root_hash % root_count);
  return entries.size() == root_count
             ? root_index
             : std::prev(std::ranges::upper_bound(entries, std::pair(root_index, hash), {}, get_start))
                   ->shard_index;
}

PoolDirectory make_pool_directory(const View& view, ShardKind kind, std::uint32_t root_count) {
  PoolDirectory directory{.root_count = root_count};
  std::unordered_map<ShardId, std::uint32_t> root_indices;
  std::uint32_t index = 0;
  for (const ShardConfig& shard : view.shards) {
    if (shard.kind == kind && (index < root_count || shard.parent != ShardId::none)) {
      const std::uint32_t root_index = index < root_count ? index : root_indices.at(shard.parent);
      root_indices[shard.id] = root_index;
      directory.entries.push_back({.root_index = root_index, .range = shard.range, .shard_index = index});
    }
    index += shard.kind == kind ? 1 : 0;
  }
  std::ranges::sort(directory.entries, {}, get_start);
  return directory;
}

}  // namespace lifeline::detail
