#pragma once

#include <algorithm>

#include "client/tool_messages.hpp"
#include "os/system.hpp"

namespace lifeline::detail {

/// The time since the latest saved snapshot started, or else the run. A Node counts from its own join at the
/// earliest, so a joiner continues the count of the member that has answered it.
class SnapshotAge {
 public:
  explicit SnapshotAge(const Node& node) : node_(&node) {}

  /// `summary` is of the node's run.
  void on_summary(const RunSummary& summary) {
    const Time start_time = get_monotonic_time() - summary.snapshot_age;
    if (summary.saved_snapshot > snapshot_ ||
        (summary.saved_snapshot == snapshot_ && start_time < start_time_)) {
      snapshot_ = summary.saved_snapshot;
      start_time_ = start_time;
    }
  }

  /// Returns 0 unless the node is a member.
  [[nodiscard]] Duration get_duration() const {
    if (node_->get_id() == NodeId::none) {
      return {};
    }
    const bool is_current = start_time_ != never && snapshot_ == node_->get_view()->recovery.saved_snapshot;
    return std::max(node_->get_snapshot_age(), is_current ? get_monotonic_time() - start_time_ : Duration{});
  }

 private:
  const Node* node_;
  SnapshotId snapshot_ = 0;  ///< The latest that a summary has named.
  Time start_time_ = never;  ///< Of `snapshot_`.
};

}  // namespace lifeline::detail
