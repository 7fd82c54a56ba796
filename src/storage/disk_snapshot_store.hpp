#pragma once

#include <memory>

#include "os/background_thread.hpp"
#include "snapshots/snapshot_store.hpp"
#include "storage/disk_client_log.hpp"
#include "storage/disk_shard_reader.hpp"
#include "storage/recovery_files.hpp"

namespace lifeline::detail {

/// The log has a thread of its own, so that it never waits for a snapshot.
struct StoreThreads {
  BackgroundThread* snapshot_thread;
  BackgroundThread* log_thread;
};

/// Writes one run's snapshots and client log to the job directory. The directory and the threads
/// must live until the process exits, since the destructor does not wait for a write.
class DiskSnapshotStore final : public SnapshotStore {
 public:
  DiskSnapshotStore(const JobDirectory& directory, std::uint32_t run_number, std::string problem_fingerprint,
                    StoreThreads threads, DiskClientLog::Callbacks log_callbacks);

  void begin_snapshot(SnapshotId snapshot, std::uint64_t required_space) override;
  void write_section(const ShardHeader& header, NodeId writer, std::vector<SharedBytes> pieces) override;
  void sync_sections() override;
  [[nodiscard]] std::uint64_t get_progress_count() const override;
  [[nodiscard]] bool is_congested() const override;
  void write_manifest(SnapshotManifest manifest) override;
  [[nodiscard]] DiskClientLog& get_client_log() override { return client_log_; }
  std::vector<StoreCompletion> take_completions() override;
  void begin_load(const RestoredSnapshot& snapshot, ShardId shard) override;
  std::optional<LoadEvent> take_load_event() override { return reader_.take_event(); }

 private:
  class Writer;

  std::shared_ptr<Writer> writer_;  ///< Shared with the queued operations.
  BackgroundThread* snapshot_thread_;
  DiskClientLog client_log_;
  DiskShardReader reader_;
};

}  // namespace lifeline::detail
