#pragma once

#include <memory>

#include "os/background_thread.hpp"
#include "snapshots/snapshot_store.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Implements SnapshotStore::begin_load and take_load_event. `thread` reads and verifies a few megabytes
/// ahead. It and `directory` must live until the process exits.
class DiskShardReader {
 public:
  DiskShardReader(BackgroundThread& thread, const JobDirectory& directory, std::uint32_t run_number);
  ~DiskShardReader();
  DiskShardReader(const DiskShardReader&) = delete;
  DiskShardReader& operator=(const DiskShardReader&) = delete;

  /// `snapshot` must be the same in every call.
  void begin_load(const RestoredSnapshot& snapshot, ShardId shard);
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
