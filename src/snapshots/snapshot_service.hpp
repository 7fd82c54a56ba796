#pragma once

#include <map>
#include <optional>

#include "membership/coordinator.hpp"
#include "snapshots/shard_saver.hpp"
#include "topology/tree_wave.hpp"

namespace lifeline::detail {

struct SnapshotQuery {
  SnapshotId snapshot;
  bool stops_workers = false;  ///< `snapshot` starts after the wave.
};

/// The snapshot layer of one member. On the coordinator it starts snapshots, collects the saved shards with a
/// wave, writes the manifest, and ends a suspending run after its final snapshot.
///
/// R34: before the final snapshot of a suspension, another wave stops the workers and awaits their
/// checkpoints. After a failure, that wave follows the first retry that succeeds.
class SnapshotService {
 public:
  using Query = SnapshotQuery;
  using Summary = std::vector<SavedShard>;
  static constexpr MessageType request_type = MessageType::snapshot_wave_request;
  static constexpr MessageType reply_type = MessageType::snapshot_wave_reply;

  /// See Workers::start_input_check.
  using InputCheckStarter = std::function<PendingValue<std::string>()>;

  SnapshotService(MemberContext& context, Messenger& messenger, Coordinator& coordinator,
                  Replication& replication, StorageClient& storage, StorageServer& server,
                  InputCheckStarter start_input_check);

  /// Call it after Replication::on_view and before any layer appends an entry.
  void on_view(const TreePosition& position);

  /// Merges what this node needs from the coordinator into `report`.
  /// A suspended run ends only once `may_end_run` returns true.
  void poll(RecoveryState& report, const std::function<bool()>& may_end_run);

  /// Asks for a snapshot that starts after this call and after the running one has settled, and returns its
  /// id.
  SnapshotId request_snapshot();

  /// Call it in each poll while a snapshot is needed before the end of the interval.
  void request_early_snapshot();

  /// Whether this member's workers must stop for a final snapshot. That ends if the snapshot fails.
  [[nodiscard]] bool needs_worker_stop() const { return stop_snapshot_ > 0; }

  /// States whether the final snapshot may start, as far as this member's workers are concerned.
  void set_stop_complete(bool is_complete) { is_stop_complete_ = is_complete; }

  /// The time since the latest saved snapshot started, or since this node joined if that is shorter.
  [[nodiscard]] Duration get_snapshot_age() const { return context_.get_time() - saved_start_time_; }

  // The policy of the wave.
  void on_wave_request(const Query& query);
  std::optional<Summary> summarize_node(const Query& query);
  static Summary combine_summaries(const std::vector<Summary>& summaries);
  void on_wave_complete(const Query& query, Summary shards);

 private:
  void schedule_next_snapshot();
  [[nodiscard]] bool must_replace_running_snapshot() const;
  bool poll_input_check(SnapshotId snapshot);
  void poll_running_snapshot();
  void poll_schedule(const std::function<bool()>& may_end_run);
  void start_worker_stop();
  void settle_snapshot(SnapshotId snapshot, const std::optional<std::string>& error);
  void end_suspended_run(const Suspension& suspension);

  MemberContext& context_;
  Coordinator& coordinator_;
  StorageClient& storage_;
  StorageServer& server_;
  InputCheckStarter start_input_check_;
  ShardSaver saver_;
  TreeWave<SnapshotService> wave_;
  std::map<ShardId, SavedShard>
      saved_shards_;  ///< What this node's waves have found of the running snapshot.
  RecoveryState own_report_;
  RecoveryState last_recovery_;       ///< Of the previous view.
  SnapshotId manifest_snapshot_ = 0;  ///< The last one whose manifest this node began to write.
  SnapshotId stop_snapshot_ = 0;      ///< The one for which the workers stop, or 0.
  SnapshotId retried_snapshot_ = 0;   ///< The latest final one that this node has requested without a stop.
  SnapshotId checked_snapshot_ = 0;   ///< That of `input_check_`.
  PendingValue<std::string> input_check_;
  std::optional<std::string> input_error_;  ///< The outcome of `input_check_`.
  bool is_stop_complete_ = false;
  bool can_save_ = false;
  bool is_stopping_ = false;
  unsigned failure_count_ = 0;  ///< Consecutive failed snapshots.
  Time start_time_;
  Time saved_start_time_;
  Time next_start_time_;
  Time early_start_time_{};
  Duration previous_duration_ = Duration::max();  ///< Of the latest settled snapshot.
  Time final_retry_time_{};
};

}  // namespace lifeline::detail
