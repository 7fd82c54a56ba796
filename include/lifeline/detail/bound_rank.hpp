// Objective values in a form that the runtime can compare without user code (journal/proven-bound.md).
#pragma once

#include <cstdint>
#include <string>

namespace lifeline::detail {

/// The position of a value among all values of its type, from the best to the worst. The bound of a union of
/// subtrees is the least of their ranks, and of two bounds for one subtree the greater is the tighter.
enum class BoundRank : std::uint64_t {
  unbounded = 0,
  infeasible = UINT64_MAX,  ///< The bound of a set without solutions.
};

/// What an unfinished optimization has found and proven. Each text is JSON, or empty if nothing is known.
struct SearchProgress {
  BoundRank bound = BoundRank::unbounded;  ///< The rank of `proven_bound`.
  std::string value{};
  std::string witness{};
  std::string proven_bound{};
  std::string gap{};
  std::string solutions{};
  std::string is_truncated{};     ///< `true` if `solutions` lacks some that the job has found.
  std::string instances{};        ///< With `--instances`: their counts, and the progress of the running ones.
  std::string ended_instances{};  ///< An array of the lines that `instances.jsonl` may still lack.

  friend bool operator==(const SearchProgress&, const SearchProgress&) = default;
};

struct ProgressBounds {
  BoundRank pending_bound = BoundRank::unbounded;  ///< Of the tasks that the partial results do not cover.
  BoundRank known_bound = BoundRank::unbounded;    ///< An earlier SearchProgress::bound of the job.
};

}  // namespace lifeline::detail
