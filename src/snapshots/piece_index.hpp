#pragma once

#include <map>
#include <optional>
#include <set>

#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail {

/// A collision would restore the wrong piece unnoticed, so it has 128 bits.
using PieceHash = std::pair<std::uint64_t, std::uint64_t>;

PieceHash hash_piece(BytesView piece);

/// Finds the large pieces that this node has already stored, so that a snapshot names their extents instead
/// of writing them again (journal/incremental-snapshots.md).
///
/// R215: snapshot K reuses only extents of snapshot K - 2. The two kept snapshots therefore share no file.
class PieceIndex {
 public:
  using Extents = std::map<PieceHash, FileExtent>;

  /// A smaller piece is always written, and may share a section. A full piece of the smallest objects is
  /// larger.
  static constexpr std::size_t min_piece_size = piece_bytes / 16;

  void on_view(const View& view);

  /// Returns the extent for a piece of the running snapshot, unless the piece must be written.
  std::optional<FileExtent> find_extent(ShardId shard, PieceHash hash, std::size_t piece_size);

  /// Requires that the manifest of the running snapshot will name `extents`.
  void add_shard(ShardId shard, Extents extents) { current_.shards[shard] = std::move(extents); }

 private:
  using FileId = std::pair<SnapshotId, NodeId>;

  struct Generation {
    SnapshotId snapshot = 0;
    bool is_saved = false;
    std::map<ShardId, Extents> shards;
    std::uint64_t total_bytes = 0;
    std::uint64_t unchanged_bytes = 0;  ///< Of pieces that the previous snapshot has too.
    std::uint64_t stored_bytes = 0;     ///< Of the files that it needs, with their outdated pieces.

    [[nodiscard]] const FileExtent* find_extent(ShardId shard, PieceHash hash) const;
    /// Returns the files that hold most of its bytes.
    [[nodiscard]] std::set<FileId> list_largest_files(std::size_t max_file_count) const;
  };

  [[nodiscard]] bool is_base_usable() const;

  Generation base_;
  Generation previous_;
  Generation current_;
  std::set<FileId> reusable_files_;  ///< Of `base_`.
};

}  // namespace lifeline::detail
