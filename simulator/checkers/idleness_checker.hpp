#pragma once

#include "faults/fault_budget.hpp"

namespace lifeline::detail::simulator {

/// Fails if no worker runs for a second while work is pending and no node is silent, as when the whole
/// cluster waits for a timer. The next task that runs proves that work was pending, so the check needs no
/// knowledge of the workload.
///
/// The second starts anew while a fault is in effect, a member is dead, no member works, or the run waits for
/// the disk. It also does with each join that postpones the creation of the key pool.
class IdlenessChecker final : public Observer {
 public:
  IdlenessChecker(Cluster& cluster, const FaultBudget& budget);

  void on_step(const Process& process) override;

 private:
  void sample_cluster();
  [[nodiscard]] bool is_idleness_justified() const;

  Cluster* cluster_;
  const FaultBudget* budget_;
  NodeId last_node_id_ = NodeId::none;
  Time idle_start_time_;  ///< The latest time at which a worker ran, or the idleness was justified.
};

}  // namespace lifeline::detail::simulator
