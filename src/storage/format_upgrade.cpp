#include "storage/format_upgrade.hpp"

#include <algorithm>
#include <ranges>

#include "lifeline/detail/codec.hpp"
#include "object_store/object_state.hpp"
#include "object_store/packed_updates.hpp"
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

/// A checkpoint of version 1 also took the proposals of running tasks, so these updates confirm nothing.
Bytes make_proposals_provisional(BytesView batch) {
  Bytes upgraded;
  visit_operations(unpack_updates(batch), [&](const Operation& operation) {
    Call call{.key = operation.key,
              .type = operation.type,
              .opcode = operation.opcode,
              .argument = Bytes(operation.argument)};
    if (can_be_provisional(call.type)) {
      make_call_provisional(call, version_1_proposer);
    }
    append_deferred_operation(upgraded, make_operation(call));
  });
  return upgraded;
}

/// `pieces` starts with the channel record, which stays.
void mark_provisional_values(std::vector<Bytes>& pieces) {
  ObjectState state;
  for (Bytes& piece : pieces | std::views::drop(1)) {
    state.restore_piece(std::exchange(piece, {}));
  }
  state.get_store().mark_version_1_values();
  pieces.resize(1);
  for (const auto capture = state.capture_state(); std::optional<Bytes> piece = capture->read_piece();) {
    pieces.push_back(std::move(*piece));
  }
}

}  // namespace

SnapshotManifest upgrade_manifest(const Version2Manifest& manifest) {
  SnapshotManifest upgraded{.run_id = manifest.run_id,
                            .id = manifest.id,
                            .phase = manifest.phase,
                            .next_shard_id = manifest.next_shard_id,
                            .deleted_totals = manifest.deleted_totals,
                            .starting_shard = manifest.starting_shard,
                            .search_fingerprint = manifest.search_fingerprint,
                            .member_memory = manifest.member_memory};
  for (const Version2Shard& shard : manifest.shards) {
    const FileExtent extent{
        .snapshot = manifest.id, .writer = shard.writer, .offset = shard.offset, .size = shard.section_size};
    upgraded.shards.push_back({.id = shard.id,
                               .kind = shard.kind,
                               .extents = {extent},
                               .size = shard.size,
                               .parent = shard.parent});
  }
  return upgraded;
}

SnapshotManifest upgrade_manifest(const Version1Manifest& manifest) {
  SnapshotManifest upgraded{.run_id = manifest.run_id,
                            .id = manifest.id,
                            .phase = {.index = manifest.phase_index,
                                      .input = ValueStore().add_value(manifest.phase_input).get_handle()}};
  for (const ShardKind kind : manifest.shard_kinds) {
    upgraded.shards.push_back(
        {.id = upgraded.next_shard_id, .kind = kind, .extents = {{.snapshot = manifest.id}}});
    upgraded.next_shard_id = ShardId{to_number(upgraded.next_shard_id) + 1};
  }
  return upgraded;
}

std::vector<Bytes> upgrade_shard(const Version1Manifest& manifest, ShardId shard, std::vector<Bytes> pieces) {
  std::ranges::for_each(pieces, upgrade_version_1_types);
  if (manifest.shard_kinds.at(to_number(shard)) == ShardKind::tasks) {
    pieces = upgrade_task_shard(std::move(pieces), manifest.shard_kinds, make_proposals_provisional);
  } else {
    mark_provisional_values(pieces);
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
