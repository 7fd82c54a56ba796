#pragma once

#include <vector>

#include "core/cluster.hpp"
#include "faults/fault_budget.hpp"

namespace lifeline::detail::simulator {

using ProcessList = std::vector<Process*>;

enum class Direction : std::uint8_t { both, inbound, outbound };

struct CutOptions {
  Direction direction = Direction::both;  ///< As seen from the first group of processes.
  bool retains_packets = false;           ///< See PacketBlock.
  bool rejects_packets = false;
};

/// See NetworkConditions.
struct ResourceLimits {
  std::optional<LinkCapacity> link_capacity;
  Duration message_cpu_time{};
};

/// Starts faults, ends them after their duration, and records them in the budget. If `respects_budget` is
/// set, a function skips a fault that the budget does not cover. No function may be called during a node's
/// step.
class FaultInjector final : public Observer {
 public:
  static constexpr Duration full_notice = 10s;

  FaultInjector(Cluster& cluster, bool respects_budget)
      : cluster_(&cluster), budget_(cluster), respects_budget_(respects_budget) {}

  [[nodiscard]] const FaultBudget& get_budget() const { return budget_; }

  void crash_processes(const ProcessList& processes, CloseMode mode);
  void pause_processes(const ProcessList& processes, Duration duration);

  /// Models a saturated CPU: for `duration`, each process alternates between a stall of up to `maximum_stall`
  /// and a time slice of up to 3 ms.
  void starve_processes(const ProcessList& processes, Duration duration, Duration maximum_stall);

  /// For `duration`, the workers get `cpu_share` of the time, and the network thread all that it needs.
  void throttle_workers(const ProcessList& processes, Duration duration, double cpu_share);

  void limit_links(const ProcessList& processes, Duration duration, double bytes_per_second);

  /// Returns false if the leave was skipped.
  bool announce_leaves(const ProcessList& processes);

  /// Announces a leave, and kills the processes that are still alive after `notice`.
  void reclaim_processes(ProcessList processes, Duration notice = full_notice);

  /// Cuts `processes` off from all others, including those that start later.
  void isolate_processes(const ProcessList& processes, Duration duration, CutOptions options = {});

  void break_link(Process& first, Process& second, Duration duration, CutOptions options = {});

  /// Stops the packets that `block` matches. `impaired` are the processes that may be evicted because of it.
  void block_packets(PacketBlock block, const ProcessList& impaired, Duration duration);

  /// Replaces the conditions of the whole network, unless another call is still in effect.
  void degrade_network(const NetworkConditions& conditions, Duration duration);

  /// Applies `limits` to all processes, unless the network is degraded or overloaded already. That suspends
  /// the deadlines like a fault, but impairs no process, so it excuses no eviction.
  void overload_cluster(const ResourceLimits& limits, Duration duration);

  /// Asks `process` to suspend the run, as Ctrl-C does.
  void suspend_run(Process& process);
  [[nodiscard]] bool has_requested_suspension() const { return has_requested_suspension_; }

  /// A straggler is a leaver.
  void on_branch(const Process& process, std::string_view branch) override;

  /// A process that gives up after a timeout is a crash for the rest of the run.
  void on_end(const Process& process) override;

 private:
  /// Returns false if the fault must be skipped.
  bool admit_fault(std::string_view description, const ProcessList& processes, Duration duration,
                   bool is_crash = false);
  void stall_repeatedly(Process& process, Time end_time, Duration maximum_stall);
  void replace_conditions(const NetworkConditions& conditions, Duration duration);
  void start_block(PacketBlock block, Duration duration);

  Cluster* cluster_;
  FaultBudget budget_;
  bool respects_budget_;
  bool is_network_degraded_ = false;
  bool has_requested_suspension_ = false;
};

}  // namespace lifeline::detail::simulator
