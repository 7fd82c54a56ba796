#pragma once

#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// Stalls each process at random times until the run ends, as a shared hypervisor does: for 30 to 90 ms, and
/// one time in 25 for 200 ms. The stalls are not in the fault budget, so they excuse no eviction and extend
/// no deadline.
class BriefStalls {
 public:
  /// With this interval a process is stalled for 3% of the time, like the machines of
  /// journal/where-the-time-goes.md.
  static constexpr Duration typical_interval = 2200ms;

  /// `mean_interval` is the mean time between the stalls of one process.
  BriefStalls(Cluster& cluster, Duration mean_interval);
  BriefStalls(const BriefStalls&) = delete;
  BriefStalls& operator=(const BriefStalls&) = delete;

 private:
  void start_stalls();

  Cluster* cluster_;
  Duration mean_interval_;
  Random random_;  ///< Not that of the cluster, whose draws stay the same until the first stall.
};

}  // namespace lifeline::detail::simulator
