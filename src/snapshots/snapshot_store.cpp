#include "snapshots/snapshot_store.hpp"

#include <algorithm>

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {

std::size_t LoadEvent::get_size() const {
  std::size_t size = bytes.size();
  for (const ClientLogRecord& record : records) {
    size += record.get_size();
  }
  return size;
}

RestoredState make_restored_state(std::uint32_t run_number, const SnapshotManifest& manifest) {
  RestoredState state{.snapshot = {.run_number = run_number,
                                   .id = manifest.id,
                                   .shard_count = static_cast<std::uint32_t>(manifest.shards.size()),
                                   .member_memory = manifest.member_memory,
                                   .phase_index = manifest.phase.index},
                      .phase = manifest.phase,
                      .next_shard_id = manifest.next_shard_id,
                      .deleted_totals = manifest.deleted_totals,
                      .starting_shard = manifest.starting_shard,
                      .search_fingerprint = manifest.search_fingerprint};
  for (const SavedShard& shard : manifest.shards) {
    state.shards.push_back({.id = shard.id, .kind = shard.kind, .memory_bytes = shard.size.overhead_bytes});
    for (const FileExtent& extent : shard.extents) {
      state.shards.back().memory_bytes += extent.size;
    }
    if (shard.parent != ShardId::none) {
      const auto parent = std::ranges::lower_bound(state.shards, shard.parent, {}, &ShardConfig::id);
      if (parent == state.shards.end() || parent->id != shard.parent) {
        throw DecodeError("the manifest lacks the parent of a shard");
      }
      parent->split_range(state.shards.back());
    }
  }
  return state;
}

}  // namespace lifeline::detail
