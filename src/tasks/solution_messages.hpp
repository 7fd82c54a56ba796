// The exchange by which task shards share the solution file (journal/solution-stream.md).
//
// Lines commit in a task shard together with the tasks that emitted them, and never leave that shard. It asks
// the root shard for a range of the file, and its primary writes them there. Both the lines and the range are
// committed by then, so a deposed primary and its successor store the same bytes at the same offsets.
//
// R33: a shard keeps the lines until the root shard has answered its receipt. So in a snapshot, each assigned
// range is either counted as durable by the root shard, or can be written again by the shard that has it.
#pragma once

#include <optional>

#include "tasks/solution_store.hpp"

namespace lifeline::detail {

struct SolutionReceipt {
  std::uint32_t run_number = 0;  ///< The run whose file has the lines.
  SolutionDigest digest;
};

/// The payload of a shard to the root shard. A shard has at most one without an answer.
struct SolutionRequest {
  std::optional<SolutionReceipt> receipt;  ///< Present if the shard has a range.
  std::uint64_t size = 0;                  ///< Of its next range; may be 0.
};

/// The payload of the root shard that answers a request.
struct SolutionGrant {
  std::uint32_t run_number = 0;  ///< Only that run may write the range.
  std::uint64_t offset = 0;
  std::uint64_t min_file_size = 0;
  /// A new run needs the shard's current range written again, and ignores a request that is under way.
  bool is_renewal = false;

  friend bool operator==(const SolutionGrant&, const SolutionGrant&) = default;
};

/// The payload in which release 0.1 sent lines to the root shard. Only its snapshots hold any.
struct SolutionLines {
  SharedBytes lines;
};

/// The decision of the root shard's primary to answer all requests, once it has opened the file of its run.
struct SolutionAnswer {
  std::uint32_t run_number = 0;
  SolutionDigest opened_digest;  ///< Of the ranges that the run has taken over.
};

/// A shard sends its SolutionRequest, or the root shard answers.
struct SolutionCommand {
  std::optional<SolutionRequest> request;
  std::optional<SolutionAnswer> answer;
};

}  // namespace lifeline::detail
