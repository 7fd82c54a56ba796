#include "snapshots/snapshot_store.hpp"

#include <algorithm>

namespace lifeline::detail {

RestoredState make_restored_state(std::uint32_t run_number, const SnapshotManifest& manifest) {
  RestoredState state{.snapshot = {.run_number = run_number,
                                   .id = manifest.id,
                                   .shard_count = static_cast<std::uint32_t>(manifest.shards.size()),
                                   .member_memory = manifest.member_memory},
                      .phase = manifest.phase,
                      .next_shard_id = manifest.next_shard_id,
                      .deleted_totals = manifest.deleted_totals,
                      .starting_shard = manifest.starting_shard,
                      .search_fingerprint = manifest.search_fingerprint};
  for (const SavedShard& shard : manifest.shards) {
    state.shards.push_back(
        {.id = shard.id, .kind = shard.kind, .memory_bytes = shard.section.size + shard.size.overhead_bytes});
  }
  return state;
}

}  // namespace lifeline::detail
