#include "faults/brief_stalls.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr Duration draw_interval = 10ms;
constexpr double long_stall_probability = 0.04;

}  // namespace

BriefStalls::BriefStalls(Cluster& cluster, Duration mean_interval)
    : cluster_(&cluster), mean_interval_(mean_interval), random_(~cluster.get_settings().seed) {
  cluster.get_events().schedule_periodically(draw_interval, [this] { start_stalls(); });
}

void BriefStalls::start_stalls() {
  for (Process* process : cluster_->get_live_processes()) {
    if (random_.draw_boolean(to_seconds(draw_interval) / to_seconds(mean_interval_))) {
      const Duration duration =
          random_.draw_boolean(long_stall_probability) ? 200ms : random_.draw_duration(30ms, 90ms);
      cluster_->get_events().schedule_after(random_.draw_duration(0ms, draw_interval),
                                            [process, duration] { process->stall_for(duration); });
    }
  }
}

}  // namespace lifeline::detail::simulator
