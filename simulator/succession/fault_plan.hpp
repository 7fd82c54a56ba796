#pragma once

#include "succession/model_file_system.hpp"

namespace lifeline::detail::succession {

enum class FaultKind : std::uint8_t {
  pause,         ///< Of the calling process.
  pause_of_all,  ///< Of all processes that exist.
  slow_call,     ///< Only the calling thread waits.
  kill,
  machine_failure,  ///< With a local disk, the power fails.
  error,            ///< EIO, ENOSPC or ESTALE, for one call or for all calls of the machine for some time.
  repeated_request,
  overtaking,  ///< The calling process pauses, and all others resume.
  end_of_job,  ///< The same, and the latest run finishes the job or is cancelled.
};

/// Decides which file calls have a fault. Races need a fault at one particular call among thousands, so each
/// seed concentrates them on a few kinds of call, such as the renames to job.json, and enables only some
/// faults.
class FaultPlan {
 public:
  explicit FaultPlan(Random& random);

  std::optional<FaultKind> draw_fault(const FileCall& call, const SimulatedProcess& process);

 private:
  /// Returns the probability for the calls of this kind on names of this kind.
  double get_probability(const FileCall& call);

  Random* random_;
  std::vector<FaultKind> kinds_;
  double focus_share_;
  double second_fault_probability_;
  /// By process: the number of calls for which a fault still makes a second one likely.
  std::map<std::uint32_t, int> exposed_call_counts_;
  std::map<std::pair<CallKind, std::string>, double> probabilities_;
};

}  // namespace lifeline::detail::succession
