#pragma once

#include "membership/member_context.hpp"

namespace lifeline::detail {

/// Tracks the latest time at which a voter reached a majority, and detects this node's outages from the gaps
/// between the updates of that time.
class QuorumTracker {
 public:
  explicit QuorumTracker(const MemberContext& context);

  void record_quorum(Time quorum_time);

  /// Subtracts a stall of this node from the quorum age.
  void discount_stall(Duration stall_duration);

  [[nodiscard]] Duration get_quorum_age() const { return context_.get_time() - last_quorum_time_; }

  /// Whether the quorum age exceeds the time in which heartbeats cross the tree.
  [[nodiscard]] bool is_overdue() const { return get_quorum_age() >= get_overdue_age(); }

  /// Whether the quorum age has reached the recovery timeout, and has been overdue for a lease.
  [[nodiscard]] bool is_expired() const;

  /// Whether no update has arrived for half a lease, until now or until at most half a lease ago.
  [[nodiscard]] bool has_recent_outage() const;

 private:
  struct QuorumUpdate {
    Time quorum_time;
    Time arrival_time;
  };

  [[nodiscard]] Duration get_overdue_age() const;
  [[nodiscard]] bool is_in_outage() const;

  const MemberContext& context_;
  Time start_time_;
  Time last_quorum_time_;
  QuorumUpdate last_update_;  ///< The latest that was substantially newer than the one before.
  Time outage_end_time_ = never;
};

}  // namespace lifeline::detail
