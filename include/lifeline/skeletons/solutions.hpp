// The solutions and the results of an optimization.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "lifeline/detail/json.hpp"
#include "lifeline/results.hpp"
#include "lifeline/serialization.hpp"
#include "lifeline/skeletons/rounding.hpp"

namespace lifeline {

/// An objective value, and the witness that has it.
template <typename Value, typename Witness>
struct Solution {
  Value value{};
  Witness witness{};

  friend bool operator==(const Solution&, const Solution&) = default;
};

namespace detail {

/// The witness in the record `incumbent`.
template <typename Witness, typename Output>
struct IncumbentWitness {
  using CopiedBeforePruning = void;  ///< See is_copied_before_pruning.

  Witness witness{};
  Output display_value{};

  [[nodiscard]] Output get_display_value() const { return display_value; }
  [[nodiscard]] const Witness& report() const { return witness; }
};

}  // namespace detail

/// The best distinct solutions, ordered by value and then by witness. The order of additions is irrelevant.
/// Of equal witnesses whose values differ only by rounding, the best one stays.
template <typename Value, typename Witness, Goal SearchGoal>
struct BestSolutions {
  struct Order {
    using is_transparent = void;  // NOLINT(*-identifier-naming)

    bool operator()(const Solution<Value, Witness>& left, Value right) const {
      return detail::Objective<Value, SearchGoal>::is_better(left.value, right);
    }
    bool operator()(Value left, const Solution<Value, Witness>& right) const {
      return detail::Objective<Value, SearchGoal>::is_better(left, right.value);
    }
    bool operator()(const Solution<Value, Witness>& left, const Solution<Value, Witness>& right) const {
      return left.value == right.value
                 ? left.witness < right.witness
                 : detail::Objective<Value, SearchGoal>::is_better(left.value, right.value);
    }
  };

  std::set<Solution<Value, Witness>, Order> solutions;
  std::uint64_t capacity = 0;
  detail::BoundRank root_bound = detail::BoundRank::unbounded;
  /// Of the subtrees that a gap, a target or an objective limit has pruned.
  detail::BoundRank pruned_bound = detail::BoundRank::infeasible;
  /// Only in a progress report: the best value whose solution did not fit into it.
  Extremum<Value, typename detail::Objective<Value, SearchGoal>::IsBetter> omitted_value{};
  detail::RoundingModel<Value> rounding{};

  /// Returns whether `solution` is new and among the best.
  bool add_solution(const Solution<Value, Witness>& solution) {
    const bool is_full = solutions.size() >= capacity;
    if ((is_full && (solutions.empty() || !Order()(solution, *solutions.rbegin()))) ||
        !erase_worse_duplicate(solution) || !solutions.insert(solution).second) {
      return false;
    }
    if (solutions.size() > capacity) {
      solutions.erase(std::prev(solutions.end()));
    }
    return true;
  }

  /// Returns nothing if no solution is known.
  [[nodiscard]] std::optional<Value> find_best_value() const {
    auto best_value = omitted_value;
    if (!solutions.empty()) {
      best_value.add(solutions.begin()->value);
    }
    return best_value.value;
  }

  /// Halves the list. Of a single solution, only the value remains.
  void abridge_solutions() {
    const auto first_omitted = std::next(solutions.begin(), std::ssize(solutions) / 2);
    omitted_value.add(first_omitted->value);
    solutions.erase(first_omitted, solutions.end());
  }

  /// Returns a bound on the optimum.
  [[nodiscard]] detail::BoundRank get_proven_bound(detail::ProgressBounds bounds) const {
    const std::optional<Value> best_value = find_best_value();
    const detail::BoundRank best_rank = best_value
                                            ? detail::Objective<Value, SearchGoal>::get_rank(*best_value)
                                            : detail::BoundRank::infeasible;
    return std::min(best_rank,
                    std::max({std::min(bounds.pending_bound, pruned_bound), root_bound, bounds.known_bound}));
  }

  /// Keeps the best `capacity` solutions of both.
  void combine(BestSolutions other) {
    root_bound = std::max(root_bound, other.root_bound);
    pruned_bound = std::min(pruned_bound, other.pruned_bound);
    omitted_value.combine(other.omitted_value);
    capacity = std::max(capacity, other.capacity);
    rounding.combine(other.rounding);
    if constexpr (std::is_floating_point_v<Value>) {
      std::erase_if(other.solutions,
                    [this](const auto& solution) { return !erase_worse_duplicate(solution); });
    }
    solutions.merge(other.solutions);
    while (solutions.size() > capacity) {
      solutions.erase(std::prev(solutions.end()));
    }
  }

  /// Snapshots contain this encoding. The bounds follow if `capacity` is stored with `bounds_flag`,
  /// `omitted_value` with `omission_flag`, and `rounding` with `rounding_flag`.
  void encode(Encoder& encoder) const {
    const bool has_rounding = rounding != detail::RoundingModel<Value>();
    const std::uint64_t flags =
        bounds_flag | (omitted_value.value ? omission_flag : 0) | (has_rounding ? rounding_flag : 0);
    encoder.write(std::forward_as_tuple(solutions, capacity | flags, root_bound, pruned_bound));
    if (omitted_value.value) {
      encoder.write(omitted_value);
    }
    if (has_rounding) {
      encoder.write(std::tie(rounding.tolerance, rounding.scale));
    }
  }

  void decode(Decoder& decoder) {
    *this = {};
    decoder.read_into(solutions);
    decoder.read_into(capacity);
    if ((capacity & bounds_flag) != 0) {
      capacity -= bounds_flag;
      decoder.read_into(root_bound);
      decoder.read_into(pruned_bound);
    }
    if ((capacity & omission_flag) != 0) {
      capacity -= omission_flag;
      decoder.read_into(omitted_value);
    }
    if ((capacity & rounding_flag) != 0) {
      capacity -= rounding_flag;
      decoder.read_into(rounding.tolerance);
      decoder.read_into(rounding.scale);
    }
  }

  static constexpr std::uint64_t bounds_flag = std::uint64_t{1} << 63U;
  static constexpr std::uint64_t omission_flag = bounds_flag / 2;
  static constexpr std::uint64_t rounding_flag = bounds_flag / 4;

 private:
  /// Returns false if the list has the witness of `solution` with a value that is better only by rounding.
  /// The scale is left out, so that all copies of a list decide alike.
  bool erase_worse_duplicate(const Solution<Value, Witness>& solution) {
    if constexpr (std::is_floating_point_v<Value>) {
      const detail::RoundingModel<Value> model{rounding.tolerance};
      const Value radius = model.estimate_error(solution.value);
      const Value step = SearchGoal == Goal::minimize ? radius : -radius;
      for (auto entry = solutions.lower_bound(solution.value - step);
           entry != solutions.end() && !Order()(solution.value + step, *entry);
           entry = solutions.upper_bound(entry->value)) {
        const Value value = entry->value;
        if (value == solution.value ||
            std::abs(value - solution.value) > model.estimate_error(value, solution.value)) {
          continue;
        }
        if (const auto duplicate = solutions.find({value, solution.witness}); duplicate != solutions.end()) {
          const bool is_improvement = Order()(solution, value);
          if (is_improvement) {
            solutions.erase(duplicate);
          }
          return is_improvement;
        }
      }
    }
    return true;
  }
};

// The JSON results. Their optional fields are null if there is no solution.

/// The result without options.
template <typename Value, typename Witness>
struct OptimumReport {
  std::optional<Value> optimum;
  std::optional<Witness> witness;
  detail::OmittableField<bool> is_found{};  ///< With an objective limit.
};

/// The result with `window` or `best_count`.
template <typename Value, typename Witness>
struct WindowReport {
  std::optional<Value> optimum;
  std::optional<Witness> witness;
  std::vector<Solution<Value, Witness>> solutions;
  bool is_truncated = false;                ///< The window holds more than `max_solution_count` solutions.
  detail::OmittableField<bool> is_found{};  ///< With an objective limit.
};

/// The result with `target`.
template <typename Value, typename Witness>
struct TargetReport {
  bool is_found = false;
  std::optional<Value> value;
  std::optional<Witness> witness;
};

/// The result with `gap` or `absolute_gap`.
template <typename Value, typename Witness>
struct GapReport {
  detail::OmittableField<Value> optimum;  ///< If `value` equals `proven_bound`.
  std::optional<Value> value;
  std::optional<Witness> witness;
  std::optional<Value> proven_bound;
  std::optional<double> gap;
  detail::OmittableField<bool> is_found{};  ///< With an objective limit.
};

}  // namespace lifeline
