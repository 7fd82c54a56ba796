#pragma once

#include <ostream>

#include "schedule/schedule.hpp"
#include "simulation.hpp"

namespace lifeline::detail::simulator {

struct StudySettings {
  ClusterSettings cluster;
  Schedule schedule;
  std::uint32_t initial_node_count = 16;
  std::uint32_t worker_count = 32;
  /// The cores of a node, which run its workers and handle its messages, divided by `worker_count`.
  double cores_per_worker = 1;
  bool has_stalls = false;      ///< See BriefStalls.
  std::uint32_t rack_size = 0;  ///< In slots. 0 means that racks are unknown.
  /// The initial nodes start one after another at this interval. The nodes of a later join start at once.
  Duration start_interval = 1ms;
  Duration report_interval = 30s;
};

struct StudyResult {
  RunStatus status = RunStatus::abandoned;
  /// Task count times task duration, divided by the worker time from each process's start to its exit.
  double efficiency = 0;
  Duration round_duration{};  ///< See RoundMonitor.
  std::uint64_t fencing_count = 0;
  std::size_t maximum_connection_count = 0;
};

/// Runs one job to its end under a schedule, and writes the measurements to `output`. The result is checked,
/// and so is everything but the replicas.
StudyResult run_study(const StudySettings& settings, std::ostream& output);

}  // namespace lifeline::detail::simulator
