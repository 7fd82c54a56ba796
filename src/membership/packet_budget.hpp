#pragma once

#include "wire/types.hpp"

namespace lifeline::detail {

/// A token bucket for the packets of one node that are not full. Its rate is a few packets per round trip.
/// Round trips grow once packets queue for a link or a CPU, so the rate falls until they no longer do
/// (journal/packet-budget.md).
class PacketBudget {
 public:
  /// `min_round_trip` is that of the same peer, including `round_trip`.
  void add_sample(Duration round_trip, Duration min_round_trip);

  /// The earliest time of the next packet.
  [[nodiscard]] Time get_next_time() const;

  void count_packet(Time now);

  /// The round trip from which the current rate follows.
  [[nodiscard]] Duration get_round_trip() const;

 private:
  Duration interval_{};
  Time last_packet_time_{};
  double missing_token_count_ = 0;  ///< At `last_packet_time_`.
};

}  // namespace lifeline::detail
