#pragma once

#include <deque>
#include <map>

#include "membership/view.hpp"

namespace lifeline::detail {

/// Tracks the age of each leaver's notice and the duration of snapshots, as this member observes them in its
/// views. Every member does, because the coordinator changes when it leaves.
class NoticeTracker {
 public:
  void on_view(const View& view, Time now, Duration lease);

  /// R31: returns the time until which `leaver` keeps its replicas and primaries. The notices of one reclaim
  /// arrive over some time, and only the nodes that still hold shards at the last one can share the final
  /// snapshot. The period is the time that each member would need for its share, up to a second, so the
  /// fraction of the nodes that remains grows with the work that they must share.
  [[nodiscard]] Time get_retention_end_time(const Member& leaver, Time now) const;

  /// R99: returns the time until which `leaver` may keep its vote. The rest of its notice suffices to pass
  /// that on, also if a silent node must be evicted first, or if large copies delay the views.
  [[nodiscard]] Time get_vote_end_time(const Member& leaver, Time now) const;

  /// Whether some leaver has used a fifth of its notice.
  [[nodiscard]] bool has_overdue_leave(Time now) const;

  /// R32: whether a snapshot that replaces the running one now is expected to be saved before the first
  /// leaver must exit.
  [[nodiscard]] bool has_time_for_new_snapshot(Time now) const;

  /// R93: whether the run can go on with the members whose notices end well after that of `leaver`.
  [[nodiscard]] bool can_outlast_leaver(const View& view, const Member& leaver) const;

  /// R61: whether `process`, as a join request describes it, has since been a member and announced its leave.
  [[nodiscard]] bool has_left_since_request(const ProcessInfo& process) const;

 private:
  struct FormerRequest {
    ProcessNonce nonce = ProcessNonce::none;
    NodeId previous_id = NodeId::none;
    Time expiry_time;
  };

  struct Notice {
    Time time;
    Time exit_deadline;
  };

  /// Returns `now` for a notice that no view has recorded yet.
  [[nodiscard]] Time get_notice_time(NodeId leaver, Time now) const;

  std::map<NodeId, Notice> notices_;
  std::deque<FormerRequest> former_requests_;  ///< Those that admitted the recent leavers, oldest first.
  SnapshotId started_snapshot_ = 0;
  SnapshotId saved_snapshot_ = 0;
  bool is_writing_ = false;
  bool has_large_copies_ = false;
  Time snapshot_start_time_{};
  Duration saved_duration_{};       ///< Of the latest saved snapshot.
  std::uint64_t saved_bytes_ = 0;   ///< For each member, when that snapshot was saved.
  Duration expected_write_time_{};  ///< Of the next snapshot.
};

}  // namespace lifeline::detail
