#pragma once

#include <string>

#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// Averages the rounds of a run with ClusterSettings::rounds. It omits the first quarter of them, in which
/// the object pool and the connections are created, and the last one, which ends the job.
class RoundMonitor final : public Observer {
 public:
  explicit RoundMonitor(Cluster& cluster);

  void on_view(const View& view) override;

  [[nodiscard]] Duration get_round_duration() const { return get_mean(search_duration_ + set_up_duration_); }
  [[nodiscard]] std::string describe_rounds() const;

 private:
  [[nodiscard]] bool is_measured(std::uint64_t phase_index) const;
  [[nodiscard]] Duration get_mean(Duration sum) const { return sum / std::max(round_count_, 1); }

  Cluster* cluster_;
  std::uint64_t phase_index_ = 0;
  Time phase_start_time_{};
  int round_count_ = 0;
  std::uint64_t message_count_ = 0;
  Duration search_duration_{};
  Duration detection_duration_{};  ///< The part of `search_duration_` after the last task.
  Duration set_up_duration_{};
};

}  // namespace lifeline::detail::simulator
