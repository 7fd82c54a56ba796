#pragma once

#include <map>
#include <optional>

#include "membership/failure_detector.hpp"

namespace lifeline::detail {

/// Measures the recovery timeout of each shard without a replica. Every member does, and a joiner continues
/// its contact's measurement, so that no change of the coordinator or of the members restarts the timeout.
class RecoveryTimer {
 public:
  RecoveryTimer(MemberContext& context, const FailureDetector& detector);

  void on_view();
  void poll();

  /// Returns a shard that has no evicted replica to wait for, or whose timeout has expired.
  [[nodiscard]] std::optional<ShardId> find_lost_shard();

  [[nodiscard]] std::map<ShardId, Duration> get_remaining_timeouts();
  void set_remaining_timeouts(const std::map<ShardId, Duration>& timeouts);

 private:
  MemberContext& context_;
  const FailureDetector& detector_;
  std::map<ShardId, Time> deadlines_;
  Time last_poll_time_;
};

}  // namespace lifeline::detail
