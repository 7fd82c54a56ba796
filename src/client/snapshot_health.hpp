#pragma once

#include <optional>
#include <string>

#include "membership/job_definition.hpp"
#include "membership/view.hpp"

namespace lifeline::detail {

/// Why a crash of all nodes would now lose more work than the snapshot interval promises, or
/// why the run cannot load its snapshot.
struct SnapshotProblem {
  enum class Kind : std::uint8_t { lacks_memory, blocked, failing, stale };

  Kind kind = Kind::stale;
  std::string text;
};

/// Returns the age from which the latest snapshot is stale.
Duration get_stale_snapshot_age(const JobSettings& settings);

/// `snapshot_age` is that of NodeStatus.
std::optional<SnapshotProblem> find_snapshot_problem(const View& view, const JobSettings& settings,
                                                     Duration snapshot_age);

}  // namespace lifeline::detail
