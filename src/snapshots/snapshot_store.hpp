#pragma once

#include <optional>
#include <string>
#include <vector>

#include "membership/view.hpp"

namespace lifeline::detail {

/// Written last. A snapshot without a manifest does not exist.
struct SnapshotManifest {
  RunId run_id = RunId::none;
  SnapshotId id = 0;
  Phase phase;
  std::vector<ShardKind> shard_kinds;  ///< By shard id.
};

/// The state from which a run starts.
struct RestoredState {
  struct Shard {
    ShardId id = ShardId::none;
    ShardKind kind = ShardKind::tasks;
    std::vector<Bytes> pieces;
  };

  Phase phase;
  std::vector<Shard> shards;  ///< In order of id. Empty to start from the root tasks.
  ShardId next_shard_id = root_shard;
  ShardTotals deleted_totals;
  std::set<ProcessNonce> crashed_processes;
};

struct StoreCompletion {
  enum class Kind : std::uint8_t { shard, manifest, marker };

  Kind kind = Kind::shard;
  SnapshotId snapshot = 0;
  std::optional<std::string> error;  ///< Nothing if the data is durable.
};

/// Durable storage for one run. No function waits for the disk. The implementation must cause a call of
/// Node::poll after each completion, and when it is no longer congested.
class SnapshotStore {
 public:
  virtual ~SnapshotStore() = default;

  /// A node writes one shard at a time: begin_shard, one or more pieces, and end_shard, which alone
  /// completes. A shard that is not ended before the next begin_shard is discarded.
  virtual void begin_shard(RunId run_id, SnapshotId snapshot, ShardId shard) = 0;
  virtual void append_piece(Bytes piece) = 0;
  virtual void end_shard() = 0;

  /// Whether the caller must pause before it appends another piece.
  [[nodiscard]] virtual bool is_congested() const = 0;

  /// Publishes the snapshot, and deletes those that are no longer needed.
  virtual void write_manifest(SnapshotManifest manifest) = 0;

  /// Syncs a restart marker, and then fails if a later run exists (R13).
  virtual void write_marker(SnapshotId snapshot) = 0;

  virtual std::vector<StoreCompletion> take_completions() = 0;
};

}  // namespace lifeline::detail
