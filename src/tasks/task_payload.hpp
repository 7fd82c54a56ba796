// The encodings that hold the contents of task shards: channel payloads and the pieces of captures.
// Snapshots store both, so a new alternative goes last.
#pragma once

#include <variant>
#include <vector>

#include "membership/shard_totals.hpp"
#include "tasks/partial_result.hpp"
#include "tasks/progress_parts.hpp"
#include "tasks/solution_log.hpp"
#include "values/committed_values.hpp"

namespace lifeline::detail {

/// What one task shard sends to another.
using TaskPayload =
    std::variant<std::vector<Chunk>, ResultFragment, SolutionLines, SolutionRequest, SolutionGrant>;

/// The part of a task shard's state whose size is constant.
struct TaskSummary {
  std::uint64_t started_phase_count = 0;  ///< 1 + the latest phase whose root chunk this shard has added.
  ShardTotals totals;
};

struct DeferredBatch {
  SharedBytes bytes;
};

/// A task has finished the round of phase `phase_count` - 1.
struct FinishedRound {
  std::uint64_t phase_count = 0;
};

using TaskPiece = std::variant<TaskSummary, ReceivedFragment, DeferredBatch, ProgressPart, std::vector<Chunk>,
                               SolutionLog::Piece, ValuePart, FinishedRound>;

}  // namespace lifeline::detail
