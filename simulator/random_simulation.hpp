#pragma once

#include <functional>

#include "simulation.hpp"

namespace lifeline::detail::simulator {

struct RandomSimulationOptions {
  TraceLevel trace_level = TraceLevel::none;
  bool has_keys = false;           ///< Otherwise only some seeds spawn tasks by key.
  bool has_kills = false;          ///< Every seed has clients, and a kill of all nodes ends each fault phase.
  bool has_finish = false;         ///< A task of the last phase calls `finish`.
  bool has_seed_members = false;   ///< Otherwise only some seeds have members without the job directory.
  bool has_tables = false;         ///< Every seed has six phases, and a TableChecker.
  bool has_large_results = false;  ///< In every seed, instead of one in 1,000.
  bool has_stalls = false;         ///< See BriefStalls. Otherwise only some seeds above 10,000 have them.
  /// Replaces the faults by RandomFaults::inject_overlapping_faults(), on fast disks and beyond the budget.
  bool has_overlaps = false;
  /// If set, is called before the first process starts. Mutation tests install their defects here.
  std::function<void(Simulation&)> prepare;
};

struct SimulationReport {
  std::string failure;                  ///< Empty if all checks passed, and so the job had the exact result.
  std::vector<RunStatus> run_statuses;  ///< Of each run.
  bool has_exceeded_budget = false;
  Duration simulated_time{};
  std::uint64_t event_count = 0;
  Cluster::BranchCounts branch_counts;
};

/// Calls `drive`, runs the liveness phase of `simulation`, and adds the status or the failure to `report`.
void complete_run(Simulation& simulation, const std::function<void()>& drive, SimulationReport& report);

/// Runs one job with settings and faults drawn from `seed`. Three runs in four keep the faults within the
/// budget. After a run that does not finish, new nodes resume the job from its latest snapshot.
SimulationReport run_random_simulation(std::uint64_t seed, const RandomSimulationOptions& options = {});

}  // namespace lifeline::detail::simulator
