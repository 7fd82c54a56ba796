#pragma once

#include <tuple>

#include "lifeline/detail/bound_rank.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// The outcome of one pair of BoundTracker's waves.
struct ProgressReport {
  std::uint32_t run_number = 0;
  Epoch epoch = 0;
  std::uint64_t sequence = 0;
  std::uint64_t task_count = 0;  ///< Committed.
  SearchProgress progress{};

  /// Is greater for a later report of the job.
  [[nodiscard]] auto get_version() const { return std::tuple(run_number, epoch, sequence); }
};

}  // namespace lifeline::detail
