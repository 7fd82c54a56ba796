// The earlier format versions, in the notation of docs/snapshot-format.md.
//
// Version 4 records each step of set-up code under its number among all calls.
//
// Version 3 has one section for each shard, and client journals in place of client logs. Version 2 also lacks
// record 4 of the manifest.
//
// A job keeps the form of keys of the version with which it began. For a snapshot of version 2, that is 1 if
// job.json has `has_version_1_names`.
//
// - -0.0 in a name or in a table's key: itself in version 1, and later 0.0.
// - A 128-bit integer in a name: its bytes in version 1, and later decimal.
// - A spawned integer: in version 2, 8 bytes, or 16 for a 128-bit type. In version 3, 8 bytes if the value is
//   in [-2^64, 2^64), and otherwise 16; then 0xFF if it is negative.
//
// In version 1, shard I is the whole file `shard-I`. The founder of a run reads and checks every file, and
// each loader converts its shard in memory. tasks/format_1.cpp specifies its task shards. Its object shards
// differ from today's as follows:
//
// - No marks of provisional updates: A record, or a register of a type that tasks update, counts as stored by
//   a rolled-back task, unless a recorded set-up step stored it. So does a deferred proposal. The skeletons'
//   record is exempt.
// - -0.0 and 0.0 are two keys, and a 128-bit key is named by its bytes: The job keeps these names.
// - With `-std=c++20`, a 128-bit integer has another type id: The id is replaced.
// - One id for two types; keys with an unordered container; claims with floating-point fields; any class with
//   `insert` is a list: The snapshot is refused with `ambiguous_snapshot`, and kept.
//
// Its other records differ too:
//
// - Manifest, record 2: Run id, snapshot id, the phase's index, its input (bytes), and a list with the kind
//   (8) of each shard. There is no record 3.
// - Every shard, record 2: Last log index; the two maps of counts; a map from a shard id to its outbox, which
//   is a list of: sequence number, log index, payload (bytes).
// - Payload to a task shard: A list of chunks. If that list is empty, lines of the solution file follow
//   (bytes), and then the written size.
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
  for (const auto capture = state.capture_state();
       std::optional<SplicedBytes> piece = capture->read_piece();) {
    pieces.emplace_back(join_splices(*piece).get_view());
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

Bytes make_earlier_steps_piece() {
  ObjectStore store;
  store.mark_earlier_steps();
  const auto capture = store.capture_state();
  capture->read_piece();  // The summary.
  return Bytes(join_splices(capture->read_piece().value()).get_view());
}

}  // namespace lifeline::detail
