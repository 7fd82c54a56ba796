#pragma once

#include <cstddef>

#include "wire/types.hpp"

namespace lifeline::detail {

/// The *cost* that a node may have in transit: its bytes, plus a constant for each packet. The window follows
/// the queueing delay, so it settles where the network's queues are short, whether bytes or packets are
/// scarce.
class CongestionWindow {
 public:
  struct Sample {
    Duration round_trip{};      ///< Without the time for which the peer has held the acknowledgement.
    Duration thread_delay{};    ///< The part of `round_trip` that the two threads have caused.
    Duration forward_delay{};   ///< How much longer than without a queue the way to the peer has taken.
    Duration min_round_trip{};  ///< Of the earlier samples of this peer, or Duration::max().
    std::size_t acknowledged_cost = 0;
    std::size_t total_cost = 0;  ///< In transit, including `acknowledged_cost`.
    bool is_window_limited = false;
  };

  CongestionWindow();

  void add_sample(const Sample& sample);

  [[nodiscard]] std::size_t get_size() const { return static_cast<std::size_t>(size_); }

  /// Whether the queue before the peer of `sample` is much longer than those before the other peers.
  [[nodiscard]] bool is_hot_spot(const Sample& sample) const;

  /// An acknowledgement that takes longer than this is late.
  [[nodiscard]] Duration get_timeout() const;

 private:
  double size_;
  Duration mean_round_trip_{};
};

}  // namespace lifeline::detail
