#pragma once

#include <map>

#include "membership/member_context.hpp"

namespace lifeline::detail {

/// Estimates congestion from the round trips of answered pings, whether links or CPUs cause it. A silent peer
/// adds no sample, and each sample expires, so silence never looks like congestion. See
/// journal/congestion-and-silence.md.
class RoundTripTracker {
 public:
  explicit RoundTripTracker(const MemberContext& context) : context_(context) {}

  void record_measurement(NodeId peer, Duration round_trip);

  /// Records the result of get_own_estimate() at `peer`.
  void record_peer_estimate(NodeId peer, Duration round_trip);

  /// Drops the expired samples, and computes the median of the others.
  void update_median();

  /// The greater of the latest round trip to `peer`, and the median over all peers.
  [[nodiscard]] Duration get_own_estimate(NodeId peer) const;

  /// The greater of both endpoints' estimates.
  [[nodiscard]] Duration get_estimate(NodeId peer) const;

  /// The factor, at least 1, by which get_estimate() stretches the lease of `peer`.
  [[nodiscard]] double get_slowdown(NodeId peer) const;

 private:
  struct Sample {
    Duration round_trip{};
    Time expiry_time = Time::min();
  };

  struct Link {
    Sample measurement;
    Sample peer_estimate;
  };

  [[nodiscard]] Sample make_sample(Duration round_trip) const;
  [[nodiscard]] Duration get_round_trip(NodeId peer, Sample Link::* sample) const;

  const MemberContext& context_;
  std::map<NodeId, Link> links_;
  Duration median_{};
};

}  // namespace lifeline::detail
