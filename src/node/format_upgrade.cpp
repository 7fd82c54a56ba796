#include "node/format_upgrade.hpp"

#include <algorithm>
#include <ranges>

#include "objects/type_registry.hpp"
#include "replication/replica.hpp"
#include "tasks/format_1.hpp"

namespace lifeline::detail {

SnapshotManifest upgrade_manifest(const Version1Manifest& manifest) {
  SnapshotManifest upgraded{.run_id = manifest.run_id,
                            .id = manifest.id,
                            .phase = {.index = manifest.phase_index, .input = manifest.phase_input}};
  for (const ShardKind kind : manifest.shard_kinds) {
    upgraded.shards.push_back({.id = upgraded.next_shard_id, .kind = kind});
    upgraded.next_shard_id = ShardId{to_number(upgraded.next_shard_id) + 1};
  }
  return upgraded;
}

std::vector<Bytes> upgrade_shard(const Version1Manifest& manifest, ShardId shard, std::vector<Bytes> pieces) {
  std::ranges::for_each(pieces, check_version_1_types);
  if (manifest.shard_kinds.at(to_number(shard)) == ShardKind::tasks) {
    pieces = upgrade_task_shard(std::move(pieces), manifest.shard_kinds);
  }
  // This step comes last, because it splits the first piece.
  std::vector<Bytes> upgraded = upgrade_channel_record(pieces.at(0));
  std::ranges::move(pieces | std::views::drop(1), std::back_inserter(upgraded));
  return upgraded;
}

}  // namespace lifeline::detail
