#pragma once

#include <cstdint>

namespace lifeline::detail {

/// Distinguishes jobs that have the same token, addresses and directory path (R70). Both fields are 0 in a
/// process that does not know its job yet.
struct JobId {
  /// Constant in all runs of a job, and in all copies of its directory. Files are compared by this field.
  std::uint64_t lineage = 0;
  /// Random, and replaced when a run starts in a copied or moved directory. Peers are compared by both.
  std::uint64_t instance = 0;

  [[nodiscard]] bool is_known() const { return *this != JobId{}; }

  friend bool operator==(const JobId&, const JobId&) = default;
};

/// Returns false if either id is unknown.
inline bool are_different_jobs(JobId first, JobId second) {
  return first.is_known() && second.is_known() && first != second;
}

/// Returns false if either lineage is unknown.
inline bool are_different_lineages(JobId first, JobId second) {
  return first.lineage != 0 && second.lineage != 0 && first.lineage != second.lineage;
}

}  // namespace lifeline::detail
