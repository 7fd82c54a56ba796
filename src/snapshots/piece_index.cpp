#include "snapshots/piece_index.hpp"

#include <xxhash.h>

#include <algorithm>
#include <ranges>

namespace lifeline::detail {
namespace {

/// The first two snapshots of each period are complete. That bounds the time for which a file can be damaged
/// unnoticed.
constexpr std::uint64_t full_snapshot_period = 256;

/// One node makes the hard links of a snapshot, with a few round trips to the file server for each.
constexpr std::size_t max_link_count = 4096;

}  // namespace

PieceHash hash_piece(BytesView piece) {
  const XXH128_hash_t hash = XXH3_128bits(piece.data(), piece.size());
  return {hash.high64, hash.low64};
}

const FileExtent* PieceIndex::Generation::find_extent(ShardId shard, PieceHash hash) const {
  const auto extents = shards.find(shard);
  return extents != shards.end() && extents->second.contains(hash) ? &extents->second.at(hash) : nullptr;
}

std::set<PieceIndex::FileId> PieceIndex::Generation::list_largest_files(std::size_t max_file_count) const {
  std::map<FileId, std::uint64_t> sizes;
  for (const Extents& extents : std::views::values(shards)) {
    for (const FileExtent& extent : std::views::values(extents)) {
      sizes[{extent.snapshot, extent.writer}] += extent.size;
    }
  }
  while (sizes.size() > max_file_count) {
    sizes.erase(std::ranges::min_element(sizes, {}, [](const auto& entry) { return entry.second; }));
  }
  const auto files = std::views::keys(sizes);
  return {files.begin(), files.end()};
}

void PieceIndex::on_view(const View& view) {
  const RecoveryState& recovery = view.recovery;
  current_.is_saved |= recovery.saved_snapshot == current_.snapshot;
  if (recovery.started_snapshot == current_.snapshot) {
    return;
  }
  base_ = std::exchange(previous_, std::exchange(current_, {.snapshot = recovery.started_snapshot}));
  reusable_files_.clear();
  if (is_base_usable()) {
    reusable_files_ = base_.list_largest_files(1 + (max_link_count / (view.members.size() + 1)));
    current_.stored_bytes = base_.stored_bytes;
  }
}

// A failed snapshot may have got a manifest, which displaces the base. One reused piece keeps its whole file,
// so the base is used only while most of the state is unchanged and most of the base's bytes are current.
bool PieceIndex::is_base_usable() const {
  return base_.is_saved && previous_.is_saved && base_.snapshot + 2 == current_.snapshot &&
         to_number(current_.snapshot) % full_snapshot_period >= 2 &&
         2 * previous_.unchanged_bytes > previous_.total_bytes &&
         2 * base_.stored_bytes <= 3 * base_.total_bytes;
}

std::optional<FileExtent> PieceIndex::find_extent(ShardId shard, PieceHash hash, std::size_t piece_size) {
  current_.total_bytes += piece_size;
  current_.unchanged_bytes += previous_.find_extent(shard, hash) != nullptr ? piece_size : 0;
  if (const FileExtent* extent = base_.find_extent(shard, hash);
      extent != nullptr && reusable_files_.contains({extent->snapshot, extent->writer})) {
    return *extent;
  }
  current_.stored_bytes += piece_size;
  return std::nullopt;
}

}  // namespace lifeline::detail
