#pragma once

#include <future>
#include <map>

#include "membership/member_context.hpp"
#include "replication/replica.hpp"
#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail {

/// Writes the ClientRecord of a process. It outlives the node id, like the replicas.
///
/// R89: a journal has every answered operation of its shard, unless a primary has answered without its
/// writer. So a primary first records each view in which its shard may have lost a replica.
class ClientRecorder {
 public:
  /// `store` is null on a node without the job directory.
  ClientRecorder(ReplicaStore& replicas, SnapshotStore* store) : replicas_(replicas), store_(store) {}

  /// Call it after Replication::on_view.
  void on_view(const MemberContext& context);

  /// Returns whether a client of `shard` may be answered now. If not, ask again in each poll.
  bool permits_reply(MemberContext& context, ShardId shard);

  /// R90: for a leaver that may be killed soon. It answers no further client, so the journals of its
  /// primaries are final, and are written at once.
  void stop_replies();

  /// Starts to write the journals of all in-sync replicas, and returns false if no restart can need them.
  /// Requires that no further entry of these replicas is acknowledged.
  bool save_journals();

 private:
  [[nodiscard]] bool has_unsaved_replies() const;
  /// Whether the primaries of this process execute no further request that they will answer in this view.
  [[nodiscard]] bool are_journals_final() const;
  void write_primary_journals();
  [[nodiscard]] JournalCaptures capture_journals(bool includes_backups) const;
  void write_record(JournalCaptures captures);

  ReplicaStore& replicas_;
  SnapshotStore* store_;
  ViewPointer view_;  ///< The latest one with this process, as `self_`.
  NodeId self_ = NodeId::none;
  std::map<ShardId, Epoch> reply_epochs_;
  std::future<std::optional<std::string>> write_error_;  ///< Valid until the latest write is evaluated.
  /// The latest snapshot that had started in a view with a member that lacks the job directory.
  std::optional<SnapshotId> unshared_snapshot_;
  Epoch written_epoch_ = 0;
  Epoch synced_epoch_ = 0;
  Time retry_time_{};
  bool has_stopped_replies_ = false;
};

}  // namespace lifeline::detail
