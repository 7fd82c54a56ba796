#include "membership/congestion_window.hpp"

#include <algorithm>

namespace lifeline::detail {
namespace {

// journal/flow-control.md has the measurements behind the constants.
constexpr double min_size = 128 << 10U;
constexpr double initial_size = 128 << 10U;
constexpr double max_size = 64 << 20U;
/// Bounds the time for which a silent peer occupies the window of an otherwise idle node.
constexpr Duration min_timeout = std::chrono::milliseconds(60);
/// Lost bursts occupy the window until their timeout, also after an outage has inflated the round trips.
constexpr Duration max_timeout = std::chrono::milliseconds(400);
constexpr Duration target_delay = std::chrono::milliseconds(40);

/// The delay that a smaller window can shorten. An acknowledgement also waits behind the traffic toward this
/// node, which only the peers control. The lower limit bounds the error of drifting clocks.
Duration get_queueing_delay(const CongestionWindow::Sample& sample) {
  const Duration delay =
      std::max(sample.round_trip - sample.thread_delay - sample.min_round_trip, Duration{});
  return std::clamp(2 * sample.forward_delay, delay / 8, delay);
}

}  // namespace

CongestionWindow::CongestionWindow() : size_(std::max(initial_size, min_size)) {}

void CongestionWindow::add_sample(const Sample& sample) {
  // The limit keeps one peer that resumes from a pause from raising the timeout for all.
  mean_round_trip_ += (std::min(sample.round_trip, get_timeout()) - mean_round_trip_) / 8;
  if (sample.min_round_trip == Duration::max()) {
    return;
  }
  const double delay_ratio = to_seconds(get_queueing_delay(sample)) / to_seconds(target_delay);
  const double error = std::clamp(1 - delay_ratio, -1.0, 1.0);
  if (error < 0 || sample.is_window_limited) {
    // The shares of one round trip's samples add up to 1.
    const double share = static_cast<double>(sample.acknowledged_cost) /
                         std::max(static_cast<double>(sample.total_cost), min_size);
    // So it doubles while there is no queue, and halves from twice the target on.
    const double change = error > 0 ? error * error : error / 2;
    size_ = std::clamp(size_ * (1 + (change * share)), min_size, max_size);
  }
}

bool CongestionWindow::is_hot_spot(const Sample& sample) const {
  return sample.min_round_trip != Duration::max() &&
         get_queueing_delay(sample) > (2 * target_delay) + mean_round_trip_;
}

Duration CongestionWindow::get_timeout() const {
  return std::min(min_timeout + (3 * mean_round_trip_), max_timeout);
}

}  // namespace lifeline::detail
