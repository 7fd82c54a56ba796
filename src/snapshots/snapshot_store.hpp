#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/key_version.hpp"
#include "replication/client_log.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {

/// The first record of a section: a record file with consecutive pieces of one shard.
struct ShardHeader {
  RunId run_id = RunId::none;
  SnapshotId snapshot = 0;
  ShardId shard = ShardId::none;
};

/// A range of the file to which one node writes in a snapshot. It holds whole sections of one shard.
struct FileExtent {
  SnapshotId snapshot = 0;
  NodeId writer = NodeId::none;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

struct SavedShard {
  ShardId id = ShardId::none;
  ShardKind kind = ShardKind::tasks;
  std::vector<FileExtent> extents;  ///< Their pieces, in this order, restore the shard.
  ShardSize size;
  ShardId parent = ShardId::none;
};

/// JobDefinition::search_fingerprint, and the build that computed it.
struct SavedSearchFingerprint {
  std::optional<std::uint64_t> search;
  std::string program;
};

/// Written last. A snapshot without a manifest does not exist.
struct SnapshotManifest {
  RunId run_id = RunId::none;
  SnapshotId id = 0;
  PhaseDescriptor phase;
  ShardId next_shard_id = root_shard;
  ShardTotals deleted_totals;
  ShardId starting_shard = root_shard;
  std::vector<SavedShard> shards;  ///< In order of id.
  SavedSearchFingerprint search_fingerprint;
  MemoryLimits member_memory;
};

/// The state from which a run starts.
struct RestoredState {
  RestoredSnapshot snapshot;
  PhaseDescriptor phase;
  std::vector<ShardConfig> shards;  ///< As in RestoredShards. Empty to start from the root tasks.
  ShardId next_shard_id = root_shard;
  ShardTotals deleted_totals;
  ShardId starting_shard = root_shard;
  std::set<ProcessNonce> crashed_processes;
  SavedSearchFingerprint search_fingerprint;
  std::optional<KeyVersion> key_version;  ///< Empty for format version 2, and without a snapshot.
};

/// Returns the state of a run that starts from `manifest`, which run `run_number` wrote.
RestoredState make_restored_state(std::uint32_t run_number, const SnapshotManifest& manifest);

struct LoadEvent {
  enum class Kind : std::uint8_t {
    piece,
    records,
    end,     ///< The shard is complete and intact.
    damage,  ///< The founder of the next run will verify this shard before it chooses the snapshot.
    error,
    interrupted,  ///< The member that read the shard for this one has departed. No store reports it.
  };

  Kind kind = Kind::piece;
  SharedBytes bytes;  ///< The piece, or the cause of a failure.
  std::vector<ClientLogRecord> records;
  std::vector<SavedJournal> journals;  ///< With `end`: those of release 0.3.0 that the shard must replay.

  [[nodiscard]] bool is_last() const { return kind != Kind::piece && kind != Kind::records; }
  [[nodiscard]] std::size_t get_size() const;
};

struct StoreCompletion {
  enum class Kind : std::uint8_t { section, manifest };

  Kind kind = Kind::section;
  SnapshotId snapshot = 0;
  std::optional<std::string> error;  ///< Nothing if the data is durable.
  ShardId shard = ShardId::none;
  FileExtent extent;  ///< Of a section of `shard`.
};

/// Durable storage for one run. No function waits for the disk. The implementation must cause a call of
/// Node::poll after each completion and load event, and when it is no longer congested.
class SnapshotStore {
 public:
  virtual ~SnapshotStore() = default;

  /// The sections of earlier snapshots that are not yet written may fail from now on. The first section of
  /// `snapshot` fails unless the file system has `required_space` free bytes.
  virtual void begin_snapshot(SnapshotId snapshot, std::uint64_t required_space) = 0;

  /// Appends a section to the file of `writer`. Sections complete in the order of these calls.
  virtual void write_section(const ShardHeader& header, NodeId writer, std::vector<SharedBytes> pieces) = 0;

  /// Every section completes after this call, and some may complete earlier.
  virtual void sync_sections() = 0;

  /// Grows with every small step of the writes of sections, however large a piece is.
  [[nodiscard]] virtual std::uint64_t get_progress_count() const = 0;

  /// Whether the caller must pause before it writes another section.
  [[nodiscard]] virtual bool is_congested() const = 0;

  /// Publishes the snapshot, and deletes those that are no longer needed.
  virtual void write_manifest(SnapshotManifest manifest) = 0;

  [[nodiscard]] virtual ClientLog& get_client_log() = 0;

  virtual std::vector<StoreCompletion> take_completions() = 0;

  /// Starts to read a shard, and cancels the previous load. Its events are pieces, then records, and then one
  /// of another kind. The records are those of `shard` in the logs of the snapshot's run, in order of number.
  /// They may have duplicates and gaps, and include records that the snapshot covers.
  virtual void begin_load(const RestoredSnapshot& snapshot, ShardId shard) = 0;
  virtual std::optional<LoadEvent> take_load_event() = 0;
};

}  // namespace lifeline::detail
