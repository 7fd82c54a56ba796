#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/event_queue.hpp"
#include "core/random.hpp"
#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail::simulator {

struct DiskConditions {
  Duration maximum_write_time = 5ms;  ///< Each write lasts a random time up to this.
  double failure_probability = 0;
  bool fails_shard_writes = false;
  bool fails_log_writes = false;
  double congestion_probability = 0;  ///< That the store is congested after a section.
  double bytes_per_second = 1e9;      ///< For each node.
  double log_bytes_per_second = 1e9;
  bool skips_log_syncs = false;  ///< A defect for mutation tests.
  bool loses_loads = false;      ///< A defect for mutation tests: no load ever delivers an event.
};

struct StoredSnapshot {
  RestoredState state;
  std::map<ShardId, std::vector<Bytes>> pieces;
  std::set<std::pair<SnapshotId, NodeId>> files;  ///< Those that its extents name.
};

/// The durable content of the job directory. It outlives the runs.
class JobDirectory {
 public:
  using SnapshotHandler = std::function<void(const StoredSnapshot&)>;

  explicit JobDirectory(DiskConditions conditions = {}) : conditions_(conditions) {}

  DiskConditions& get_conditions() { return conditions_; }

  /// `handler` sees each snapshot when its manifest becomes durable.
  void set_snapshot_handler(SnapshotHandler handler) { on_snapshot_ = std::move(handler); }

  /// Returns the number of the new run, from 1.
  std::uint32_t begin_run();

  /// Returns the state from which the current run starts.
  [[nodiscard]] RestoredState make_start_state() const;

  void store_section(const StoreCompletion& section, std::vector<Bytes> pieces);
  void store_manifest(const SnapshotManifest& manifest);

  /// The runs from `first_reading_run` on find `record` in the log of run `run_number`.
  void store_record(std::uint32_t run_number, ClientLogRecord record, std::uint32_t first_reading_run);

  /// Returns what the current run finds in the log of run `run_number`, in order of number.
  [[nodiscard]] std::vector<ClientLogRecord> list_records(std::uint32_t run_number, ShardId shard) const;

  /// Whether the next run may take back replies, so that a real one would need `lifeline restart`: they
  /// depend on a snapshot that is damaged, or on a lost log.
  [[nodiscard]] bool needs_restart_command() const;

  [[nodiscard]] std::uint32_t get_run_count() const { return run_count_; }

  /// Has no shards if no run has completed a snapshot.
  [[nodiscard]] const StoredSnapshot& read_latest_snapshot() const { return latest_snapshot_; }
  [[nodiscard]] std::uint64_t get_latest_snapshot_size() const;

  /// Makes the load of `shard` from the latest snapshot fail. The next run starts from the previous snapshot.
  void damage_shard(ShardId shard) { damaged_shard_ = shard; }
  [[nodiscard]] ShardId get_damaged_shard() const { return damaged_shard_; }
  /// Models the loss of the log files, which `lifeline restart` then accepts.
  void delete_logs() {
    records_.clear();
    has_lost_logs_ = true;
  }
  void mark_damage() { has_found_damage_ = true; }

  /// The time at which the last read or write that the current run has started ends.
  [[nodiscard]] Time get_busy_end_time() const { return busy_end_time_; }
  void record_operation(Time end_time) { busy_end_time_ = std::max(busy_end_time_, end_time); }

  /// Of the current run. 0 if it has completed none.
  [[nodiscard]] SnapshotId get_latest_snapshot_id() const { return latest_snapshot_id_; }

 private:
  using SectionKey = std::pair<NodeId, std::uint64_t>;  ///< The writer and the offset.

  struct StoredSection {
    ShardId shard = ShardId::none;
    std::uint64_t size = 0;
    std::vector<Bytes> pieces;
  };

  struct StoredRecord {
    std::uint32_t run_number = 0;
    std::uint32_t first_reading_run = 0;
    ClientLogRecord record;
  };

  [[nodiscard]] std::vector<Bytes> read_pieces(const SavedShard& shard);

  DiskConditions conditions_;
  SnapshotHandler on_snapshot_;
  std::uint32_t run_count_ = 0;
  std::map<SnapshotId, std::map<SectionKey, StoredSection>> sections_;
  StoredSnapshot latest_snapshot_;
  StoredSnapshot previous_snapshot_;
  ShardId damaged_shard_ = ShardId::none;
  bool has_found_damage_ = false;
  bool has_lost_logs_ = false;
  SnapshotId latest_snapshot_id_ = 0;
  std::vector<StoredRecord> records_;
  Time busy_end_time_{};
};

/// One process's client log, with group commit. Of the records that are not synced, a random subset reaches
/// the disk, and some do so only after the next run has read the log.
class ModelClientLog final : public ClientLog {
 public:
  ModelClientLog(JobDirectory& directory, EventQueue& events, Random& random, std::function<void()> wake_node)
      : directory_(&directory), events_(&events), random_(&random), wake_node_(std::move(wake_node)) {}

  std::uint64_t append_records(std::vector<ClientLogRecord> records) override;
  [[nodiscard]] std::uint64_t get_durable_count() const override { return durable_count_; }
  void shut_down() { is_shut_down_ = true; }

 private:
  void start_sync();
  void finish_sync(std::size_t record_count);

  JobDirectory* directory_;
  EventQueue* events_;
  Random* random_;
  std::function<void()> wake_node_;
  std::deque<ClientLogRecord> unsynced_records_;  ///< A sync is running unless this is empty.
  std::uint64_t durable_count_ = 0;
  bool is_shut_down_ = false;
};

/// One process's access to the job directory. Writes complete in order, after a random time, and may fail. A
/// failed write, and one that a crash interrupts, may still have reached the disk.
class ModelStore final : public SnapshotStore {
 public:
  ModelStore(JobDirectory& directory, EventQueue& events, Random& random, std::function<void()> wake_node)
      : directory_(&directory),
        events_(&events),
        random_(&random),
        wake_node_(std::move(wake_node)),
        client_log_(directory, events, random, wake_node_) {}

  void begin_snapshot(SnapshotId snapshot, std::uint64_t required_space) override;
  void write_section(const ShardHeader& header, NodeId writer, std::vector<SharedBytes> pieces) override;
  void sync_sections() override;
  [[nodiscard]] std::uint64_t get_progress_count() const override { return progress_count_; }
  [[nodiscard]] bool is_congested() const override { return is_congested_; }
  void write_manifest(SnapshotManifest manifest) override;
  [[nodiscard]] ClientLog& get_client_log() override { return client_log_; }
  std::vector<StoreCompletion> take_completions() override { return std::exchange(completions_, {}); }
  void begin_load(const RestoredSnapshot& snapshot, ShardId shard) override;
  std::optional<LoadEvent> take_load_event() override;

  /// The process has ended.
  void shut_down() {
    is_shut_down_ = true;
    client_log_.shut_down();
  }

 private:
  Time draw_completion_time();
  [[nodiscard]] Duration get_transfer_time(const Bytes& piece) const;
  Time occupy_disk(Duration duration);
  void start_write(StoreCompletion completion, std::function<void()> make_durable);

  JobDirectory* directory_;
  EventQueue* events_;
  Random* random_;
  std::function<void()> wake_node_;
  ModelClientLog client_log_;
  std::vector<std::pair<StoreCompletion, std::vector<Bytes>>> unsynced_sections_;
  std::uint64_t written_size_ = 0;
  std::uint64_t progress_count_ = 0;
  std::vector<StoreCompletion> completions_;
  std::deque<std::pair<Time, LoadEvent>> load_events_;  ///< With the time at which each is read.
  Time last_completion_time_{};
  bool is_congested_ = false;
  bool is_shut_down_ = false;
};

}  // namespace lifeline::detail::simulator
