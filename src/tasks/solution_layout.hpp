#pragma once

#include <map>
#include <utility>
#include <vector>

#include "replication/shard_machine.hpp"
#include "tasks/solution_messages.hpp"

namespace lifeline::detail {

/// The part of the root shard's state that divides the solution file among the shards.
///
/// Requests take effect only with a SolutionAnswer, so the layout of a snapshot stays as it is while a new
/// run takes the file over.
struct SolutionLayout {
  std::uint32_t run_number = 0;  ///< The run whose file this describes, or 0.
  std::uint64_t assigned_size = 0;
  std::uint64_t min_file_size = 0;       ///< The highest end of a durable range.
  std::optional<SolutionDigest> digest;  ///< Of the durable ranges; see WrittenSolutions.
  /// The assigned ranges without a receipt. All others are durable.
  std::map<ShardId, SolutionRange> open_ranges;
  std::vector<std::pair<ShardId, SolutionRequest>> requests;

  void apply_answer(const SolutionAnswer& answer, ChannelWriter& channels);
  [[nodiscard]] WrittenSolutions describe_file() const;
};

}  // namespace lifeline::detail
