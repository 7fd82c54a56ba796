#include "studies/round_monitor.hpp"

#include <fmt/format.h>

namespace lifeline::detail::simulator {

RoundMonitor::RoundMonitor(Cluster& cluster) : cluster_(&cluster) {
  if (cluster.get_settings().rounds) {
    cluster.add_observer(*this);
    cluster.get_network().add_interceptor(
        [this](const Packet& /*packet*/) { message_count_ += is_measured(phase_index_) ? 1 : 0; });
  }
}

bool RoundMonitor::is_measured(std::uint64_t phase_index) const {
  const std::uint64_t round_count = cluster_->get_settings().workload.phase_task_counts.size() / 2;
  const std::uint64_t round_number = (phase_index + 1) / 2;
  return round_number > round_count / 4 && round_number < round_count;
}

void RoundMonitor::on_view(const View& view) {
  const std::uint64_t ended_index = std::exchange(phase_index_, view.phase.index);
  if (ended_index == phase_index_) {
    return;
  }
  const Time now = cluster_->get_time();
  const Duration duration = now - std::exchange(phase_start_time_, now);
  if (!is_measured(ended_index)) {
    return;
  }
  if (ended_index % 2 == 0) {
    set_up_duration_ += duration;
  } else {
    ++round_count_;
    search_duration_ += duration;
    detection_duration_ += now - cluster_->get_work_context().last_task_time;
  }
}

std::string RoundMonitor::describe_rounds() const {
  const auto get_mean_ms = [this](Duration sum) { return 1e3 * to_seconds(get_mean(sum)); };
  return fmt::format(
      "round: {:.1f} ms; until the last task {:.1f}, then until the view {:.1f}, set-up {:.1f}; {} messages",
      get_mean_ms(search_duration_ + set_up_duration_), get_mean_ms(search_duration_ - detection_duration_),
      get_mean_ms(detection_duration_), get_mean_ms(set_up_duration_),
      message_count_ / std::max(round_count_, 1));
}

}  // namespace lifeline::detail::simulator
