#include "superseded_run.hpp"

namespace lifeline::detail::simulator {

void SupersededRun::continue_beside(Cluster& successor, Duration delay) {
  constexpr Duration time_slice = 5ms;
  successor.get_events().schedule_after(delay, [this, &successor, time_slice] {
    advance_time(time_slice);
    if (remaining_time_ > 0s) {
      continue_beside(successor, time_slice);
    }
  });
}

void SupersededRun::finish_run() {
  advance_time(remaining_time_);
}

void SupersededRun::advance_time(Duration duration) {
  if (remaining_time_ <= 0s) {
    return;
  }
  Cluster& cluster = simulation_->get_cluster();
  const ModelSolutionFiles& files = *cluster.get_settings().solution_files;
  // A real writer that has lost its file fails the run, which ends nothing else.
  const bool is_fenced =
      cluster.run_until([&] { return files.has_fenced_run(cluster.get_run_number()); }, duration);
  if (is_fenced) {
    constexpr Duration max_write_duration = 200ms;
    cluster.run_for(max_write_duration);  // The writes that other nodes have begun still reach the file.
  }
  remaining_time_ = is_fenced ? 0s : remaining_time_ - duration;
}

}  // namespace lifeline::detail::simulator
