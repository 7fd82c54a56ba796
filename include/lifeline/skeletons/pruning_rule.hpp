// Which values the options of a branch-and-bound leave of interest.
#pragma once

#include "lifeline/skeletons/objective.hpp"
#include "lifeline/skeletons/options.hpp"
#include "lifeline/skeletons/rounding.hpp"

namespace lifeline::detail {

template <typename Value, Goal SearchGoal>
struct PruningRule {
  using Values = Objective<Value, SearchGoal>;

  const BranchAndBoundOptions<Value>& options;
  /// An absolute gap that a search with a gap and with rounds allows its current round.
  Value round_gap{};

  /// Returns the worst value that is still of interest, or nothing if the search can stop. `last_value` is
  /// that of the last solution of a full list.
  [[nodiscard]] std::optional<Value> get_threshold(std::optional<Value> best_value,
                                                   std::optional<Value> last_value) const {
    std::optional<Value> threshold =
        best_value ? get_threshold_after(*best_value) : options.target.value_or(Values::get_worst_value());
    for (const std::optional<Value>& limit : {options.objective_limit, last_value}) {
      if (threshold && limit) {
        threshold = Values::select_better(*threshold, add_tolerance(*limit));
      }
    }
    return threshold;
  }

 private:
  [[nodiscard]] std::optional<Value> get_threshold_after(Value best_value) const {
    if ((options.target || options.has_gap()) && may_miss_limit(best_value)) {
      return Values::get_next_better(best_value);
    }
    if (options.target) {
      return std::nullopt;
    }
    if (options.best_count) {
      return Values::get_worst_value();
    }
    if (options.window || options.is_deterministic) {
      return Values::get_window_end(add_tolerance(best_value), options.window.value_or(0));
    }
    return Values::get_next_better(options.has_gap() ? get_gap_end(best_value) : best_value);
  }

  /// Whether the report can reject `value`, which then must not end the search. The scale of the report's
  /// RoundingModel is not known yet, and 0 gives the least tolerance.
  [[nodiscard]] bool may_miss_limit(Value value) const {
    if (!options.objective_limit) {
      return false;
    }
    const Value error =
        RoundingModel<Value>{options.tolerance}.estimate_error(value, *options.objective_limit);
    return Values::is_better(Values::get_window_end(*options.objective_limit, error), value);
  }

  [[nodiscard]] Value add_tolerance(Value value) const {
    return Values::get_window_end(value, options.tolerance.value_or(Values::get_default_tolerance(value)));
  }

  /// Returns the best bound that is within a gap of `value`. It tests the formula of the report, so that no
  /// rounding can make the reported gap exceed the requested one.
  [[nodiscard]] Value get_gap_end(Value value) const {
    const auto is_within_gap = [&](Value bound) {
      const long double distance = std::abs(static_cast<long double>(value) - bound);
      // Beyond 0 the relative gap exceeds 1, but then returns to it, which would mislead the bisection.
      const bool has_opposite_sign = std::min(value, bound) < Value{} && std::max(value, bound) > Value{};
      return (options.gap && !has_opposite_sign && compute_gap(value, bound) <= *options.gap) ||
             (options.absolute_gap && distance <= *options.absolute_gap) || distance <= round_gap;
    };
    return is_finite(value) ? Values::find_best_value(value, is_within_gap) : value;
  }
};

}  // namespace lifeline::detail
