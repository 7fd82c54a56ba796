#pragma once

#include <vector>

#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// Decides whether the injected faults exceeded what the backups cover. It looks only at the faults and at
/// the number of nodes, never at replica sets, so a protocol that fails to restore its redundancy is still
/// reported.
///
/// A process is impaired from the start of a fault that affects it until the repair time after its end. The
/// budget is exceeded when
/// - a crashed process is impaired, and more processes are impaired than replicas and voters tolerate, or
/// - processes are unreachable for about the recovery timeout, beyond the same limit, or
/// - no member is left that is not leaving.
class FaultBudget {
 public:
  struct Fault {
    std::vector<const Process*> processes;
    Duration duration{};
    bool is_crash = false;
  };

  struct Period {
    Time start_time{};
    Time end_time{};
  };

  explicit FaultBudget(Cluster& cluster) : cluster_(&cluster) {}

  /// True if `fault`, starting now, would stay within the budget.
  [[nodiscard]] bool covers_fault(const Fault& fault) const;

  /// True if `leavers` can get their notice now within the budget.
  [[nodiscard]] bool covers_leave(const std::vector<Process*>& leavers) const;

  void record_fault(const Fault& fault);
  /// Impairs the processes that start before `end_time` too.
  void record_network_fault(Time end_time) { network_fault_end_time_ = end_time; }

  void record_leave(const std::vector<Process*>& leavers);

  [[nodiscard]] bool is_exceeded() const { return is_exceeded_; }

  /// The times of all faults so far, in order of their start.
  [[nodiscard]] const std::vector<Period>& get_periods() const { return periods_; }

  /// When the latest fault ended or will end. A crash ends at once.
  [[nodiscard]] Time get_last_fault_end_time() const { return last_fault_end_time_; }

  /// When the latest fault of `process` ended or will end, or Time::min() if it had none.
  [[nodiscard]] Time get_fault_end_time(const Process& process) const;

  /// True during a fault of `process`, and for the repair time after it.
  [[nodiscard]] bool is_impaired(const Process& process) const {
    return is_repairing(get_fault_end_time(process));
  }

  /// The time in which the protocol must detect a fault, evict the nodes and replace their replicas.
  [[nodiscard]] Duration get_repair_time() const;

 private:
  struct Impairment {
    Time end_time{};
    bool is_crash = false;
  };

  [[nodiscard]] bool is_within_tolerance(const Fault& fault, const std::vector<Process*>& leavers) const;
  [[nodiscard]] bool is_repairing(Time fault_end_time) const;

  Cluster* cluster_;
  std::map<std::uint32_t, Impairment> impairments_;  ///< By process index.
  Time outage_start_time_{};                         ///< Since when some process has been impaired.
  std::vector<Period> periods_;
  Time last_fault_end_time_ = Time::min();
  Time network_fault_end_time_ = Time::min();
  bool is_exceeded_ = false;
};

}  // namespace lifeline::detail::simulator
