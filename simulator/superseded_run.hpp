#pragma once

#include "simulation.hpp"

namespace lifeline::detail::simulator {

/// A run that a later one replaces while it is alive, as after a pause of all its nodes. It shares the
/// solution files with its successor, which starts from a copy of the job directory: what this run saves from
/// now on is no part of the job (R25).
class SupersededRun {
 public:
  /// Does not own `simulation`.
  explicit SupersededRun(Simulation& simulation) : simulation_(&simulation) {}

  /// Stands still for `delay` of the successor's time, and then advances together with it.
  void continue_beside(Cluster& successor, Duration delay);

  /// Runs until its nodes would have found the successor. Afterwards its time stands still.
  void finish_run();

 private:
  void advance_time(Duration duration);

  Simulation* simulation_;
  Duration remaining_time_ = 5s;  ///< Until the last member reads the job directory.
};

}  // namespace lifeline::detail::simulator
