#pragma once

#include <filesystem>
#include <memory>

#include "os/background_thread.hpp"
#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail {

/// Implements SnapshotStore::begin_load and take_load_event. `thread` reads and verifies a few megabytes
/// ahead, and must live until the process exits.
class DiskShardReader {
 public:
  DiskShardReader(BackgroundThread& thread, std::filesystem::path replay_path);
  ~DiskShardReader();
  DiskShardReader(const DiskShardReader&) = delete;
  DiskShardReader& operator=(const DiskShardReader&) = delete;

  /// `snapshot_path` must be the same in every call. RestoredSnapshot describes `first_empty_shard`.
  void begin_load(std::filesystem::path snapshot_path, ShardId shard,
                  std::optional<ShardId> first_empty_shard);
  std::optional<LoadEvent> take_event();

 private:
  class EventQueue;
  class Source;

  void cancel_load();

  BackgroundThread* thread_;
  std::shared_ptr<Source> source_;
  std::shared_ptr<EventQueue> events_;  ///< Of the current load.
};

}  // namespace lifeline::detail
