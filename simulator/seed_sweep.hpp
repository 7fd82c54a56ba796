#pragma once

#include <functional>
#include <map>
#include <string>

#include "random_simulation.hpp"

namespace lifeline::detail::simulator {

struct SweepSummary {
  std::uint64_t seed_count = 0;
  std::map<std::uint64_t, std::string> failures;  ///< By seed.
  std::uint64_t exceeded_budget_count = 0;        ///< Seeds.
  std::uint64_t single_run_count = 0;             ///< Seeds whose first run finished.
  std::map<RunStatus, std::uint64_t> status_counts;
  std::map<std::string, std::uint64_t> branch_seed_counts;  ///< How many seeds reached each branch.
  double simulated_seconds = 0;
  std::uint64_t event_count = 0;
};

/// Calls `simulate` for `seed_count` consecutive seeds on `thread_count` threads.
SweepSummary sweep_seeds(std::uint64_t first_seed, std::uint64_t seed_count, unsigned thread_count,
                         const std::function<SimulationReport(std::uint64_t seed)>& simulate);

std::string format_summary(const SweepSummary& summary);

}  // namespace lifeline::detail::simulator
