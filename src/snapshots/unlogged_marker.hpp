#pragma once

#include <optional>

#include "membership/member_context.hpp"
#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail {

/// R206: keeps a restart from silently taking back the replies that clients get without the log, while a
/// member lacks the job directory. A member requests a marker in the view, one member with the directory
/// syncs it, and a second view records that.
class UnloggedMarker {
 public:
  UnloggedMarker(MemberContext& context, SnapshotStore* store) : context_(context), store_(store) {}

  /// Returns whether an external client may be answered without the log. If not, requests the marker: ask
  /// again after the next view.
  bool permits_reply();

  void on_completion(const StoreCompletion& completion);

  /// Merges what this node needs from the coordinator into `report`.
  void poll(RecoveryState& report);

 private:
  void write_marker(SnapshotId snapshot);

  MemberContext& context_;
  SnapshotStore* store_;
  std::optional<SnapshotId> needed_marker_;
  std::optional<SnapshotId> written_marker_;
  Time next_write_time_{};  ///< `never` during a write.
  Epoch inspected_epoch_ = 0;
  NodeId writer_ = NodeId::none;
  bool has_unshared_member_ = false;
};

}  // namespace lifeline::detail
