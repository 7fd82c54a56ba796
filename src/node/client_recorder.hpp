#pragma once

#include <map>
#include <set>

#include "membership/member_context.hpp"
#include "replication/replica.hpp"
#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail {

/// Writes the ClientRecord of a process. It outlives the node id, like the replicas.
class ClientRecorder {
 public:
  /// `store` is null on a node without the job directory.
  ClientRecorder(ReplicaStore& replicas, SnapshotStore* store) : replicas_(replicas), store_(store) {}

  /// Call it after Replication::on_view.
  void on_view(const MemberContext& context);

  /// R90: for a leaver that may be killed before it writes its last record. It answers no further client, and
  /// writes the journals of its primaries at once.
  void stop_replies();

  /// R89: a backup may acknowledge an entry after its run has ended, and its last record lacks that entry.
  [[nodiscard]] bool permits_reply() const { return !has_stopped_replies_ && !view_->has_ended(); }

  /// Starts to write the last record, and returns false if no restart can need it. Requires that no further
  /// entry of the replicas can be answered.
  bool save_journals();

 private:
  void track_lost_shards(const View* previous);
  bool write_record(bool is_last);

  ReplicaStore& replicas_;
  SnapshotStore* store_;
  ViewPointer view_;  ///< The latest one with this process, as `self_`.
  NodeId self_ = NodeId::none;
  bool has_stopped_replies_ = false;
  /// For the object shards without a replica: the last ones that they had, if this process knows them.
  std::map<ShardId, std::set<ProcessNonce>> lost_replicas_;
};

}  // namespace lifeline::detail
