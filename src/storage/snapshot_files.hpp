// The files of one snapshot, which docs/snapshots.md specifies.
//
//   node-ID     the sections that this node wrote, each with the format of a record file
//   base-K-ID   a hard link to node-ID of the earlier snapshot K, some of whose sections are still current
//   manifest    names the extents of every shard
//   discarded   a node is deleting the snapshot unless it has a manifest
//   suspect-I   a node could not load shard I, so a founder verifies it
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "storage/format_upgrade.hpp"

namespace lifeline::detail {

inline constexpr const char* manifest_name = "manifest";
inline constexpr std::string_view snapshot_prefix = "snapshot-";

std::filesystem::path get_snapshot_path(const std::filesystem::path& run_path, SnapshotId snapshot);
std::filesystem::path get_node_file_path(const std::filesystem::path& snapshot_path, NodeId writer);

/// Makes the snapshot of the job that this process serves durable, except for the name of its directory.
/// Throws std::runtime_error if a file is missing.
void write_manifest_file(const std::filesystem::path& snapshot_path, const SnapshotManifest& manifest,
                         const std::string& problem_fingerprint);

/// Deletes a snapshot unless it has a manifest, also one that write_manifest_file() adds concurrently.
void discard_unpublished_snapshot(const std::filesystem::path& snapshot_path);

/// Reads a snapshot of any known format version, and returns its contents in the current one. Every function
/// throws DecodeError, with the file's name, if the snapshot is damaged, and std::system_error if a read
/// fails.
class SnapshotReader {
 public:
  /// Reads the manifest. Returns nothing if there is none. Throws UnsupportedVersionError.
  static std::optional<SnapshotReader> open_snapshot(const std::filesystem::path& snapshot_path);

  [[nodiscard]] const std::string& get_problem_fingerprint() const { return problem_fingerprint_; }
  [[nodiscard]] const SnapshotManifest& get_manifest() const { return manifest_; }

  /// When the manifest was written. Format version 1 has neither that nor the sizes of the shards.
  [[nodiscard]] std::optional<std::uint64_t> get_unix_time_ns() const { return unix_time_ns_; }

  /// Format version 2 does not store it.
  [[nodiscard]] std::optional<KeyVersion> get_key_version() const { return key_version_; }

  /// Passes each piece of the shard to `consume`, after it has verified the piece's checksum.
  void read_shard(ShardId id, const std::function<void(Bytes)>& consume) const;

  /// Checks what a founder can afford: the size of every file, and the contents of the suspect shards. For
  /// version 1, which one node could hold, it reads every shard, and sets its size in the manifest.
  void check_files();

 private:
  [[nodiscard]] std::filesystem::path get_file_path(ShardId shard, const FileExtent& extent) const;
  void read_extent(ShardId shard, const FileExtent& extent, const std::function<void(Bytes)>& consume) const;

  std::filesystem::path path_;
  std::uint32_t version_ = 0;
  std::string problem_fingerprint_;
  SnapshotManifest manifest_;
  std::optional<std::uint64_t> unix_time_ns_;
  std::optional<KeyVersion> key_version_;
  std::optional<Version1Manifest> version_1_manifest_;
};

/// Returns the state from which a run starts, or nothing if the snapshot has no manifest. Applies
/// SnapshotReader::check_files, and throws like it. `run_number` is the run that wrote the snapshot.
std::optional<RestoredState> read_snapshot(const std::filesystem::path& snapshot_path,
                                           std::uint32_t run_number, const std::string& problem_fingerprint);

/// Returns false if the mark exists already, or cannot be written.
bool mark_suspect_shard(const std::filesystem::path& snapshot_path, ShardId shard);

}  // namespace lifeline::detail
