#pragma once

#include <optional>
#include <set>

#include "faults/fault_budget.hpp"

namespace lifeline::detail::simulator {

/// Checks that a run which neither finishes nor saves a final snapshot had no way to keep its state. The
/// fault budget excuses every loss once no member stays. This checker accepts only these causes:
/// - At the time of a crash, the ended processes included half of the voters, or every holder of a shard. A
///   leaver counts as crashed at the end of its notice only if faults or the disk left it too little time.
///   The latest view decides that, or the latest one of the survivors if none of them ever got a later one.
/// - Faults followed each other for about the recovery timeout.
/// - The run had not loaded its snapshot yet.
/// - All members are leaving, and those with the job directory had left before, or have crashed.
class LossChecker final : public Observer {
 public:
  LossChecker(Cluster& cluster, const FaultBudget& budget) : cluster_(&cluster), budget_(&budget) {}

  void on_view(const View& view) override;
  void on_end(const Process& process) override;

  /// Requires that all processes have ended. Throws CheckFailure.
  void check_outcome() const;

 private:
  [[nodiscard]] bool had_time_to_leave(const Process& process) const;
  [[nodiscard]] bool has_long_outage() const;
  [[nodiscard]] bool has_slow_disk() const;

  /// Returns the latest view of any live process, or null.
  [[nodiscard]] ViewPointer find_surviving_view() const;

  /// Whether `view` cannot continue without the processes that count as crashed.
  [[nodiscard]] bool depends_on_crashed_processes(const View& view) const;

  Cluster* cluster_;
  const FaultBudget* budget_;
  std::set<ProcessNonce> crashed_processes_;
  Time last_crash_time_ = Time::min();
  bool has_coordinator_crashed_ = false;  ///< Since the latest view.
  bool is_loss_excused_ = false;
  bool are_all_leaving_ = false;
  bool lacks_writer_ = false;  ///< No member has had the job directory since before all were leaving.
  /// Of a view that depends on crashed processes, while only ended processes have had the next one.
  std::optional<Epoch> blocked_epoch_;
};

}  // namespace lifeline::detail::simulator
