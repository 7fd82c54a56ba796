// Converts a snapshot of format version 1, so that no protocol layer reads an old format.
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

/// The result has no file sections and no sizes.
SnapshotManifest upgrade_manifest(const Version1Manifest& manifest);

/// `pieces` are the records of the shard's file after its header, so the first is the channel record.
std::vector<Bytes> upgrade_shard(const Version1Manifest& manifest, ShardId shard, std::vector<Bytes> pieces);

}  // namespace lifeline::detail
