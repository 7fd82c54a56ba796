#include "node/format_upgrade.hpp"

#include <algorithm>
#include <ranges>

#include "lifeline/detail/codec.hpp"
#include "objects/type_registry.hpp"
#include "replication/replica.hpp"
#include "tasks/format_1.hpp"
#include "tasks/task_payload.hpp"

namespace lifeline::detail {
namespace {

/// Version 1 has the input of the phase in its manifest. A large one now belongs to the root shard.
void append_large_input(const Version1Manifest& manifest, std::vector<Bytes>& pieces) {
  const BytesView input = manifest.phase_input.get_view();
  const std::optional<ValueId> id = ValueStore().add_value(manifest.phase_input).get_handle().id;
  for (std::size_t offset = 0; id && offset < input.size(); offset += piece_bytes) {
    pieces.push_back(encode(TaskPiece(ValuePart{.id = *id,
                                                .phase_index = manifest.phase_index - 1,
                                                .offset = offset,
                                                .bytes = input.substr(offset, piece_bytes)})));
  }
}

}  // namespace

SnapshotManifest upgrade_manifest(const Version1Manifest& manifest) {
  SnapshotManifest upgraded{.run_id = manifest.run_id,
                            .id = manifest.id,
                            .phase = {.index = manifest.phase_index,
                                      .input = ValueStore().add_value(manifest.phase_input).get_handle()}};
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
  if (shard == root_shard) {
    append_large_input(manifest, pieces);
  }
  // This step comes last, because it splits the first piece.
  std::vector<Bytes> upgraded = upgrade_channel_record(pieces.at(0));
  std::ranges::move(pieces | std::views::drop(1), std::back_inserter(upgraded));
  return upgraded;
}

}  // namespace lifeline::detail
