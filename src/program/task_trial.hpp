// Tests whether a difference between two processes matters, by running their first tasks in forked children
// (journal/state-outside-the-problem.md).
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "program/function_statics.hpp"

namespace lifeline::detail {

/// False in an extension module, where the static variables are those of an interpreter.
bool is_runtime_in_executable();

struct TrialOutcome {
  std::uint64_t batch_count = 0;
  std::uint64_t hash = 0;  ///< Of the result and the remaining tasks.

  bool operator==(const TrialOutcome&) const = default;
};

/// For a forked child. Runs `batch_count` batches of one task from the root, or else as many as fit into 100
/// ms. `after_first_batch` may be empty. Throws if a later batch calls `rand` or a relative.
TrialOutcome run_trial(const BagFactory& make_bag, std::optional<std::uint64_t> batch_count,
                       const std::function<void()>& after_first_batch = {});

using TrialFunction = std::function<TrialOutcome(std::optional<std::uint64_t> batch_count)>;

/// Calls each function in a child of its own. Returns false if a child fails, or if the outcome of
/// `reference` varies by itself.
bool do_outcomes_differ(const TrialFunction& reference, const TrialFunction& variant,
                        Duration expected_duration);

}  // namespace lifeline::detail
