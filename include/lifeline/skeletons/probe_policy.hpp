// When a best-first search probes or dives, and how far (journal/best-first.md).
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <optional>
#include <utility>

#include "lifeline/detail/bound_rank.hpp"

namespace lifeline::detail {

template <typename Value>
struct ProbeLimit {
  Value value{};
  bool has_pruned = false;  ///< It has been tighter than the threshold of the search.
};

/// A *probe* searches a copy of a queued state depth-first, for solutions up to a limit. If it ends in time,
/// the state returns to the queue with a bound beyond that limit, and no descendant is stored. A *dive* is a
/// probe without a limit, which supplies incumbents.
class ProbePolicy {
 public:
  using Clock = std::chrono::steady_clock;
  using Seconds = std::chrono::duration<double>;

  /// Returns the time for a probe, or nothing if an expansion is better. An expansion follows only a probe
  /// that has run out of time, so this limits the growth of the queue, which has `queued_size` bytes.
  ///
  /// Every queued byte is replicated, and copied again when its node leaves. Longer probes waste no larger
  /// share of the time, so the timeout grows with the square of the size, and faster near `memory_limit`.
  [[nodiscard]] std::optional<Seconds> find_probe_timeout(std::uint64_t queued_size,
                                                          std::uint64_t memory_limit) const {
    const double fill_ratio = static_cast<double>(queued_size) / static_cast<double>(memory_limit);
    const double size_ratio = static_cast<double>(queued_size) / small_queue_size;
    const double factor =
        std::max(size_ratio * size_ratio, std::exp2(std::clamp(16 * (fill_ratio - 0.25), 0.0, 16.0)));
    const Seconds timeout = std::min(Seconds(expansion_size_ * factor / max_bytes_per_second), max_timeout);
    const bool is_queue_small = size_ratio < 1 && fill_ratio < min_fill_ratio;
    return !is_queue_small && timeout >= min_task_count * task_duration_ ? std::optional(timeout)
                                                                         : std::nullopt;
  }

  [[nodiscard]] BoundRank get_limit(BoundRank bound) const {
    const auto rank = static_cast<std::uint64_t>(bound);
    return BoundRank{rank + std::min(static_cast<std::uint64_t>(step_) - 1, UINT64_MAX - rank)};
  }

  /// A preemption of the thread ends no probe that has had few tasks, unless it is long.
  [[nodiscard]] bool may_continue(std::uint64_t task_count, Seconds duration, Seconds timeout) const {
    return duration < timeout ||
           (duration < 2 * max_timeout && static_cast<double>(task_count) * task_duration_ < timeout / 2);
  }

  /// Whether the next probe should be compared with one that only repeats earlier work.
  bool is_calibration_due() { return !is_calibrated_ || ++probe_count_ % calibration_interval == 0; }

  /// Adapts the step of the limit, so that a probe has a few times the tasks of the previous one of its
  /// state.
  void record_calibration(std::uint64_t repeated_task_count, std::uint64_t task_count) {
    repeated_task_count_ += repeated_task_count + 1;
    task_count_ += task_count + 1;
    if (++sample_count_ % samples_per_step == 0) {
      const double growth = static_cast<double>(std::exchange(task_count_, 0)) /
                            static_cast<double>(std::exchange(repeated_task_count_, 0));
      is_calibrated_ = growth > 1.05;
      step_ = std::clamp(step_ * (is_calibrated_ ? std::pow(target_growth / growth, 0.25) : 2), 1.0, 0x1p63);
    }
  }

  /// Returns the time for a dive if one is due. They take a fixed share of the time, and become longer.
  std::optional<Seconds> find_dive_timeout(Clock::time_point now) {
    if (now - dive_time_ < dive_period_ratio * dive_timeout_) {
      return std::nullopt;
    }
    dive_time_ = now;
    return std::exchange(
        dive_timeout_,
        std::min(2 * dive_timeout_, std::max(max_timeout, max_dive_task_count * task_duration_)));
  }

  /// `size` is the number of bytes that `task_count` tasks have added to the queue.
  void record_expansion(std::size_t size, std::uint64_t task_count, Seconds duration) {
    expansion_size_ += (static_cast<double>(size) - expansion_size_) / 16;
    task_duration_ += ((duration / static_cast<double>(task_count + 1)) - task_duration_) / 16;
  }

 private:
  static constexpr double max_bytes_per_second = 4e6;
  static constexpr double small_queue_size = 128 << 10U;
  static constexpr double min_fill_ratio = 1.0 / 64;
  static constexpr Seconds max_timeout{0.05};  ///< A probe delays steals and checkpoints.
  static constexpr double min_task_count = 16;
  static constexpr double target_growth = 2.5;
  static constexpr std::uint64_t calibration_interval = 16;
  static constexpr std::uint64_t samples_per_step = 16;
  static constexpr double dive_period_ratio = 16;
  static constexpr double max_dive_task_count = 256;

  double step_ = 1;  ///< In ranks.
  bool is_calibrated_ = false;
  std::uint64_t probe_count_ = 0;
  std::uint64_t sample_count_ = 0;
  std::uint64_t repeated_task_count_ = 0;
  std::uint64_t task_count_ = 0;
  double expansion_size_ = 0;  ///< This and the next are moving means.
  Seconds task_duration_{};
  Clock::time_point dive_time_ = Clock::now();
  Seconds dive_timeout_{1e-4};
};

}  // namespace lifeline::detail
