#pragma once

#include <cstddef>

#include "wire/types.hpp"

namespace lifeline::detail {

/// The *cost* that a node may have in transit: its bytes, plus a constant for each packet. The window follows
/// the queueing delay, so it settles where the network's queues are short, whether bytes, packets or CPU time
/// are scarce.
class CongestionWindow {
 public:
  struct Sample {
    Duration round_trip{};
    Duration min_round_trip{};  ///< Of the earlier samples of this peer, or Duration::max().
    std::size_t acknowledged_cost = 0;
    std::size_t total_cost = 0;  ///< In transit, including `acknowledged_cost`.
    bool is_window_limited = false;
  };

  CongestionWindow();

  void add_sample(const Sample& sample);

  [[nodiscard]] std::size_t get_size() const { return static_cast<std::size_t>(size_); }

  /// Returns the pacing interval of a peer after `sample`: twice `interval` if the queue before that peer is
  /// much longer than the others, and otherwise half.
  [[nodiscard]] Duration adapt_pacing_interval(Duration interval, const Sample& sample,
                                               std::size_t sender_count) const;

  /// An acknowledgement that takes longer than this is late.
  [[nodiscard]] Duration get_timeout() const;

 private:
  double size_;
  Duration mean_round_trip_{};
};

}  // namespace lifeline::detail
