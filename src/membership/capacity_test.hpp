#pragma once

#include <optional>

#include "membership/messenger.hpp"

namespace lifeline::detail {

/// Tests whether the link to one peer limits the traffic to a given rate. It sends a train of large echoes.
/// A slow link spreads their replies out, whereas a peer that is busy or stalled delays them together.
class CapacityTest {
 public:
  CapacityTest(MemberContext& context, Messenger& messenger, NodeId peer, double bytes_per_second);

  /// Returns false once the link has carried an echo at four times `bytes_per_second`, true once it has
  /// carried all of them more slowly, and nothing until then.
  std::optional<bool> poll();

  [[nodiscard]] NodeId get_peer() const { return peer_; }
  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }

 private:
  [[nodiscard]] Time get_send_time(int echo_index) const;

  MemberContext& context_;
  Messenger& messenger_;
  NodeId peer_;
  double bytes_per_second_;
  Time start_time_;
  Time last_reply_time_{};
  int reply_count_ = 0;
};

}  // namespace lifeline::detail
