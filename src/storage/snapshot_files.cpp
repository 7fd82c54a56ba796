// The records of a manifest, in the notation of docs/snapshot-format.md.
//
// - Record 1: The problem's fingerprint, as text without a count.
// - Record 2: Run id, snapshot id, the phase's index, its input if that has at most 4 KiB (bytes), optionally
//   the hash and size of a larger one, which the root shard holds, whether all nodes need the input (8), the
//   next shard id (32), the totals of deleted shards, the shard that adds the phase's root chunk (32), a list
//   of shards, optionally the hash of the derived search, the program's fingerprint (bytes), and the sum and
//   the maximum of the members' memory limits.
// - Record 3: The time of writing, in nanoseconds since 1970.
// - Record 4: The job's key version (8).
// - Record 5: Optional, only in version 3, and ignored: the files that `make_search` had looked up.
//
// - Totals: The 11 counters of `WorkStatistics`, the first of which counts completed tasks; the counts, then
//   the hashes, of sent and received transfers.
// - Shard: Id (32), kind (8; 0 for tasks, 1 for objects, 2 for keys), a list of extents, completed tasks,
//   estimated memory beyond the extents' size, the shard whose split made it (32; all ones for none).
// - Extent: The snapshot K that wrote it, the writing node ID (32), offset, size. Its file is `node-ID`, or
//   `base-K-ID` if K is an earlier snapshot. Versions 2 and 3 have the last three fields in place of the
//   list.
//
// The header record of each section has the run id, the id of the snapshot that wrote it, and the shard id
// (32).
#include "storage/snapshot_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <ranges>
#include <system_error>

#include "lifeline/detail/codec.hpp"
#include "os/file_system.hpp"
#include "os/files.hpp"
#include "os/system.hpp"
#include "storage/link_or_copy.hpp"
#include "storage/record_file.hpp"
#include "storage/section_reader.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view node_file_prefix = "node-";
constexpr std::string_view suspect_prefix = "suspect-";
constexpr const char* discard_marker_name = "discarded";
constexpr std::string_view pending_manifest_prefix = ".manifest.";  ///< See TemporaryFile.

/// `snapshot_path` is the directory of `snapshot`.
fs::path get_extent_path(const fs::path& snapshot_path, SnapshotId snapshot, const FileExtent& extent) {
  return extent.snapshot == snapshot ? get_node_file_path(snapshot_path, extent.writer)
                                     : snapshot_path / fmt::format("base-{}-{}", to_number(extent.snapshot),
                                                                   to_number(extent.writer));
}

/// Gives the snapshot its own names for the files of earlier ones, so that it outlives their deletion. Throws
/// if one is missing or truncated; the next snapshots then reuse nothing (R215).
void link_base_files(const fs::path& snapshot_path, const SnapshotManifest& manifest) {
  std::map<std::pair<SnapshotId, NodeId>, FileExtent> last_extents;
  for (const SavedShard& shard : manifest.shards) {
    for (const FileExtent& extent : shard.extents) {
      if (extent.snapshot != manifest.id) {
        FileExtent& last_extent = last_extents[{extent.snapshot, extent.writer}];
        last_extent = extent.offset >= last_extent.offset ? extent : last_extent;
      }
    }
  }
  const SnapshotId base = manifest.id - 2;
  for (const FileExtent& extent : std::views::values(last_extents)) {
    const fs::path source =
        get_extent_path(get_snapshot_path(snapshot_path.parent_path(), base), base, extent);
    if (FileDescriptor(source, O_RDONLY).read_size() < extent.offset + extent.size) {
      throw std::runtime_error(fmt::format("{} is truncated", source.string()));
    }
    link_or_copy_unless_present(source, get_extent_path(snapshot_path, manifest.id, extent));
  }
}

/// Calls `parse` and adds the file's name to a DecodeError.
template <typename Parse>
void parse_file(const fs::path& path, const Parse& parse) {
  try {
    parse();
  } catch (const DecodeError& error) {
    throw DecodeError(fmt::format("{}: {}", path.filename().string(), error.what()));
  }
}

}  // namespace

fs::path get_snapshot_path(const fs::path& run_path, SnapshotId snapshot) {
  return run_path / fmt::format("{}{}", snapshot_prefix, to_number(snapshot));
}

fs::path get_node_file_path(const fs::path& snapshot_path, NodeId writer) {
  return snapshot_path / fmt::format("{}{}", node_file_prefix, to_number(writer));
}

/// R25: the writer creates its pending file and then looks for the discard marker. A deletion creates the
/// marker and then removes the pending files. So the rename either precedes the deletion's check, or fails.
void write_manifest_file(const fs::path& snapshot_path, const SnapshotManifest& manifest,
                         const std::string& problem_fingerprint) {
  const std::vector<Bytes> records{problem_fingerprint, encode(manifest), encode(get_unix_time_ns()),
                                   encode(served_key_version.load())};
  const TemporaryFile file(snapshot_path / manifest_name);
  file.write_contents(encode_record_file(records), {.is_durable = true});
  if (has_shared_file(snapshot_path / discard_marker_name)) {
    throw std::runtime_error("a later snapshot has started");
  }
  // A member whose job directory is a clone reports shards that are not here.
  std::vector<std::uint64_t> writers = list_numbered_entries(snapshot_path, node_file_prefix);
  std::ranges::sort(writers);
  for (const SavedShard& shard : manifest.shards) {
    for (const FileExtent& extent : shard.extents) {
      if (extent.snapshot == manifest.id && !std::ranges::binary_search(writers, to_number(extent.writer))) {
        throw std::runtime_error(
            fmt::format("{} is missing; all nodes without --seed must share this directory",
                        get_node_file_path(snapshot_path, extent.writer).string()));
      }
    }
  }
  link_base_files(snapshot_path, manifest);
  sync_path(snapshot_path);
  file.rename_to(snapshot_path / manifest_name);
  sync_path(snapshot_path);
}

void discard_unpublished_snapshot(const fs::path& snapshot_path) {
  const fs::path marker_path = snapshot_path / discard_marker_name;
  try {
    replace_file(marker_path, "");
  } catch (const std::system_error& error) {
    // Only this deletion may free the space, and no writer can create its pending file without that.
    if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) {
      throw;
    }
  }
  for (const std::string& name : list_directory(snapshot_path)) {
    if (name.starts_with(pending_manifest_prefix)) {
      remove_files(snapshot_path / name);
    }
  }
  // An NFS 3 client may list a name whose absence it still caches.
  const std::vector<std::string> names = list_directory(snapshot_path);
  if (std::ranges::count(names, manifest_name) > 0 || has_shared_file(snapshot_path / manifest_name)) {
    return remove_files(marker_path);
  }
  // The marker goes last, so a writer that does not find it misses the node files.
  for (const std::string& name : names) {
    if (name != discard_marker_name) {
      remove_files(snapshot_path / name);
    }
  }
  remove_files(marker_path);
  get_file_system().remove_file(snapshot_path);  // Fails if a writer has added a name since.
}

std::optional<SnapshotReader> SnapshotReader::open_snapshot(const fs::path& snapshot_path) {
  const std::optional<std::string> file = read_shared_file(snapshot_path / manifest_name);
  if (!file) {
    return std::nullopt;
  }
  SnapshotReader reader;
  reader.path_ = snapshot_path;
  parse_file(manifest_name, [&] {
    const auto [version, records] = decode_record_file(*file);
    const bool has_search_files = version == 3 && records.size() == 5;  // That record is ignored.
    if (records.size() != std::min(version, 3U) + 1 &&
        !has_search_files) {  // Versions 2 and 3 have added one.
      throw DecodeError(fmt::format("the file has {} records", records.size()));
    }
    reader.version_ = version;
    reader.problem_fingerprint_ = records[0];
    if (version == 1) {
      reader.manifest_ =
          upgrade_manifest(reader.version_1_manifest_.emplace(decode<Version1Manifest>(records[1])));
      reader.key_version_ = KeyVersion::version_1;
    } else {
      reader.manifest_ = version < 4 ? upgrade_manifest(decode<Version2Manifest>(records[1]))
                                     : decode<SnapshotManifest>(records[1]);
      reader.unix_time_ns_ = decode<std::uint64_t>(records[2]);
    }
    if (version >= 3) {
      reader.key_version_ = decode<KeyVersion>(records[3]);
    }
    if (version < 5) {  // No other build can compare it.
      reader.manifest_.search_fingerprint.search.reset();
    }
  });
  return reader;
}

fs::path SnapshotReader::get_file_path(ShardId shard, const FileExtent& extent) const {
  if (version_1_manifest_) {
    return path_ / fmt::format("shard-{}", to_number(shard));
  }
  return get_extent_path(path_, manifest_.id, extent);
}

void SnapshotReader::read_extent(ShardId shard, const FileExtent& extent,
                                 const std::function<void(Bytes)>& consume) const {
  const fs::path path = get_file_path(shard, extent);
  if (!has_shared_file(path)) {
    throw DecodeError("the file is missing");
  }
  SectionReader reader(
      path, extent.offset,
      version_1_manifest_ ? static_cast<std::uint64_t>(read_required_status(path).st_size) : extent.size);
  const ShardHeader expected_header{.run_id = manifest_.run_id, .snapshot = extent.snapshot, .shard = shard};
  for (std::size_t section_count = 0; section_count == 0 || !reader.is_at_end(); ++section_count) {
    RecordDecoder decoder([&reader](std::uint64_t size) { return reader.read_bytes(size); });
    if (decoder.read_record() != encode(expected_header)) {
      throw DecodeError("it belongs to another snapshot");
    }
    std::size_t piece_count = 0;
    for (; const std::optional<BytesView> record = decoder.read_record(); ++piece_count) {
      consume(Bytes(*record));
    }
    if (piece_count == 0) {
      throw DecodeError(fmt::format("shard {} ends too early", to_number(shard)));
    }
  }
}

void SnapshotReader::read_shard(ShardId id, const std::function<void(Bytes)>& consume) const {
  const auto entry = std::ranges::lower_bound(manifest_.shards, id, {}, &SavedShard::id);
  if (entry == manifest_.shards.end() || entry->id != id || entry->extents.empty()) {
    throw DecodeError(fmt::format("{}: it has no shard {}", manifest_name, to_number(id)));
  }
  for (const FileExtent& extent : entry->extents) {
    parse_file(get_file_path(id, extent), [&] {
      if (!version_1_manifest_) {
        return read_extent(id, extent, consume);
      }
      std::vector<Bytes> pieces;
      read_extent(id, extent, [&pieces](Bytes piece) { pieces.push_back(std::move(piece)); });
      for (Bytes& piece : upgrade_shard(*version_1_manifest_, id, std::move(pieces))) {
        consume(std::move(piece));
      }
    });
  }
  if (version_ < 5 && entry->kind == ShardKind::objects) {
    consume(make_earlier_steps_piece());
  }
}

void SnapshotReader::check_files() {
  const std::vector<std::uint64_t> suspects = list_numbered_entries(path_, suspect_prefix);
  std::map<fs::path, std::uint64_t> required_sizes;
  for (SavedShard& shard : manifest_.shards) {
    if (version_1_manifest_) {
      read_shard(shard.id, [&shard](const Bytes& piece) { shard.size.overhead_bytes += piece.size(); });
      continue;
    }
    if (std::ranges::count(suspects, to_number(shard.id)) > 0) {
      read_shard(shard.id, [](const Bytes& /*piece*/) {});
    }
    for (const FileExtent& extent : shard.extents) {
      std::uint64_t& size = required_sizes[get_file_path(shard.id, extent)];
      size = std::max(size, extent.offset + extent.size);
    }
  }
  for (const auto& [path, required_size] : required_sizes) {
    if (const auto status = read_file_status(path);
        !status || std::cmp_less(status->st_size, required_size)) {
      throw DecodeError(
          fmt::format("{}: the file is {}", path.filename().string(), status ? "truncated" : "missing"));
    }
  }
}

bool mark_suspect_shard(const fs::path& snapshot_path, ShardId shard) {
  try {
    return create_file_exclusively(snapshot_path / fmt::format("{}{}", suspect_prefix, to_number(shard)), "");
  } catch (const std::system_error&) {
    return false;
  }
}

std::optional<RestoredState> read_snapshot(const fs::path& snapshot_path, std::uint32_t run_number,
                                           const std::string& problem_fingerprint) {
  std::optional<SnapshotReader> reader = SnapshotReader::open_snapshot(snapshot_path);
  if (!reader) {
    return std::nullopt;
  }
  if (reader->get_problem_fingerprint() != problem_fingerprint) {
    throw DecodeError(fmt::format("{}: it belongs to another problem", manifest_name));
  }
  reader->check_files();
  RestoredState state = make_restored_state(run_number, reader->get_manifest());
  state.key_version = reader->get_key_version();
  return state;
}

}  // namespace lifeline::detail
