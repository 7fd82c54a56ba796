// Converts a snapshot of an earlier format version, so that no protocol layer reads an old format.
#pragma once

#include <vector>

#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail {

struct Version1Manifest {
  RunId run_id = RunId::none;
  SnapshotId id = 0;
  std::uint64_t phase_index = 0;
  SharedBytes phase_input;
  std::vector<ShardKind> shard_kinds;  ///< By shard id.
};

/// A shard in a manifest of version 2 or 3. It is a single section.
struct Version2Shard {
  ShardId id = ShardId::none;
  ShardKind kind = ShardKind::tasks;
  NodeId writer = NodeId::none;
  std::uint64_t offset = 0;
  std::uint64_t section_size = 0;
  ShardSize size;
  ShardId parent = ShardId::none;
};

struct Version2Manifest {
  RunId run_id = RunId::none;
  SnapshotId id = 0;
  PhaseDescriptor phase;
  ShardId next_shard_id = root_shard;
  ShardTotals deleted_totals;
  ShardId starting_shard = root_shard;
  std::vector<Version2Shard> shards;
  SavedSearchFingerprint search_fingerprint;
  MemoryLimits member_memory;
};

SnapshotManifest upgrade_manifest(const Version2Manifest& manifest);

/// The result has no sizes, and one empty extent for each shard.
SnapshotManifest upgrade_manifest(const Version1Manifest& manifest);

/// `pieces` are the records of the shard's file after its header, so the first is the channel record.
std::vector<Bytes> upgrade_shard(const Version1Manifest& manifest, ShardId shard, std::vector<Bytes> pieces);

/// Returns the piece to restore after those of an object shard of a version before 5.
Bytes make_earlier_steps_piece();

}  // namespace lifeline::detail
