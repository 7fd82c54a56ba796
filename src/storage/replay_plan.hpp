#pragma once

#include "replication/saved_journal.hpp"
#include "storage/log_reader.hpp"

namespace lifeline::detail {

inline constexpr const char* replay_plan_name = "replay-plan";

/// What the loaders of a run replay over its snapshot. The founder stores it in the run's directory. A later
/// founder only compares the sizes if it can, so it is neither synced nor part of the snapshot format.
struct ReplayPlan {
  LogSources log_sources;
  std::vector<SavedJournal> journals;
  std::uint32_t log_run_number = 0;  ///< The run that has written the logs.
  LogSizes confirmed_sizes;
};

}  // namespace lifeline::detail
