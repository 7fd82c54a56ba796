#pragma once

#include "faults/fault_injector.hpp"

namespace lifeline::detail::simulator {

/// The distribution of the processes that start.
struct ProcessMix {
  std::uint32_t maximum_worker_count = 4;
  double zero_worker_probability = 0;
  std::uint32_t rack_count = 0;  ///< 0 means that racks are unknown.
  double maximum_clock_drift = 0;
  double seed_member_probability = 0;  ///< That a joiner lacks the job directory.
};

/// Injects joins, leaves and faults at random times. Each instance enables a random subset of the kinds,
/// since rare interleavings of a few kinds would otherwise almost never be drawn.
class RandomFaults {
 public:
  RandomFaults(Cluster& cluster, FaultInjector& faults, ProcessMix mix);

  /// Runs the cluster for `duration` or until the run ends.
  void inject_faults(Duration duration);

  /// Like inject_faults(), but with bursts of notices, silences and joins, each of which tends to hit the
  /// victims of the previous one, or all other processes. A pause between the bursts lets the run recover.
  void inject_overlapping_faults(Duration duration);

  /// Starts a process, sometimes at the address of one that has ended.
  void start_process();

 private:
  using Action = void (RandomFaults::*)(const ProcessList&);

  ProcessList draw_victims();
  ProcessList draw_related_victims(const ProcessList& previous_victims);
  ProcessList inject_overlapping_fault(const ProcessList& victims);
  Duration draw_fault_duration();
  CutOptions draw_cut_options();
  void on_packet(const Packet& packet);

  void join_processes(const ProcessList& victims);
  void reclaim_processes(const ProcessList& victims);
  void replace_processes(const ProcessList& victims);
  void crash_processes(const ProcessList& victims);
  void pause_processes(const ProcessList& victims);
  void starve_processes(const ProcessList& victims);
  void throttle_workers(const ProcessList& victims);
  void limit_links(const ProcessList& victims);
  void isolate_processes(const ProcessList& victims);
  void break_link(const ProcessList& victims);
  void reset_connections(const ProcessList& victims);
  void overload_cluster(const ProcessList& victims);
  void degrade_network(const ProcessList& victims);
  void request_snapshot(const ProcessList& victims);
  void suspend_run(const ProcessList& victims);

  /// Applies an action to the sender or the recipient of the next message of `type`, or to both. This hits
  /// windows that last one message delay, which faults at random times almost never do.
  struct Trigger {
    MessageType type{};
    Action action = nullptr;
  };

  Cluster* cluster_;
  FaultInjector* faults_;
  Random* random_;
  ProcessMix mix_;
  std::vector<Action> actions_;
  std::vector<MessageType> observed_types_;
  std::vector<Trigger> triggers_;
};

}  // namespace lifeline::detail::simulator
