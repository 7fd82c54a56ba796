// Runs the real run_node_process() and reopen_job() of many processes on one modelled job directory.
#pragma once

#include <ostream>

#include "succession/fault_plan.hpp"

namespace lifeline::detail::succession {

struct SuccessionOptions {
  std::uint64_t seed = 1;
  std::ostream* trace = nullptr;
  bool traces_calls = false;
  bool has_seed_members = false;  ///< Adds members without the shared job directory.
  /// For scenarios: replaces the random faults and actions.
  std::function<std::optional<FaultKind>(const FileCall&)> choose_fault;
  /// For mutation tests: may change the outcome of each file call, after the faults of the seed.
  std::function<void(const FileCall&, CallFault&)> mutate_call;
};

struct SuccessionOutcome {
  std::optional<std::string> violation;
  std::uint64_t call_count = 0;
  std::uint64_t run_count = 0;
  std::uint64_t private_run_count = 0;
  std::uint64_t acknowledgement_count = 0;

  friend bool operator==(const SuccessionOutcome&, const SuccessionOutcome&) = default;
};

/// Replaces get_platform() and get_file_system() meanwhile, so the process must have no other thread.
SuccessionOutcome simulate_succession(const SuccessionOptions& options);

}  // namespace lifeline::detail::succession
