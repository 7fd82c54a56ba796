#pragma once

#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// For a workload with bounds, in which the value of a task is its index. After every step, no replica holds
/// a task below a reported bound. Reports never get worse, and their results include each task below the
/// bound.
class BoundChecker final : public Observer {
 public:
  explicit BoundChecker(Cluster& cluster) : cluster_(&cluster) {}

  void on_step(const Process& process) override;
  void on_branch(const Process& process, std::string_view branch) override;

 private:
  Cluster* cluster_;
  ProgressReport latest_report_;
};

}  // namespace lifeline::detail::simulator
