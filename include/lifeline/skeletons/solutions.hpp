// Objective values and solutions of an optimization.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "lifeline/detail/numbers.hpp"

namespace lifeline {

enum class Goal : std::uint8_t { minimize, maximize };

template <typename Value, typename Witness>
struct Solution {
  Value value{};
  Witness witness{};

  friend bool operator==(const Solution&, const Solution&) = default;
};

namespace detail {

/// Arithmetic on objective values that is independent of the goal and never overflows.
template <typename Value, Goal SearchGoal>
struct Objective {
  static constexpr bool is_maximized = SearchGoal == Goal::maximize;
  using IsBetter = std::conditional_t<is_maximized, std::greater<>, std::less<>>;

  static Value get_worst_value() { return get_extreme_value<Value>(!is_maximized); }

  static bool is_better(Value left, Value right) { return IsBetter()(left, right); }

  /// Returns the nearest value that is better than `value`, if there is one.
  static std::optional<Value> get_next_better(Value value) { return get_adjacent_value(value, is_maximized); }

  /// Returns the worst value that is within `window` >= 0 of `value`.
  static Value get_window_end(Value value, Value window) {
    const Value worst_value = get_worst_value();
    if constexpr (!Integer<Value>) {
      return is_finite(window) ? value + (is_maximized ? -window : window) : worst_value;
    } else if constexpr (is_maximized) {
      return value < worst_value + window ? worst_value : static_cast<Value>(value - window);
    } else {
      return value > worst_value - window ? worst_value : static_cast<Value>(value + window);
    }
  }
};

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
template <typename Value, typename Witness, Goal SearchGoal>
struct BestSolutions {
  struct Order {
    bool operator()(const Solution<Value, Witness>& left, const Solution<Value, Witness>& right) const {
      return left.value == right.value
                 ? left.witness < right.witness
                 : detail::Objective<Value, SearchGoal>::is_better(left.value, right.value);
    }
  };

  std::set<Solution<Value, Witness>, Order> solutions;
  std::uint64_t capacity = 0;

  void combine(BestSolutions other) {
    capacity = std::max(capacity, other.capacity);
    solutions.merge(other.solutions);
    while (solutions.size() > capacity) {
      solutions.erase(std::prev(solutions.end()));
    }
  }
};

// The JSON results. Their optional fields are null if there is no solution.

template <typename Value, typename Witness>
struct OptimumReport {
  std::optional<Value> optimum;
  std::optional<Witness> witness;
};

template <typename Value, typename Witness>
struct WindowReport {
  std::optional<Value> optimum;
  std::optional<Witness> witness;
  std::vector<Solution<Value, Witness>> solutions;
  bool is_truncated = false;  ///< The window holds more than `max_solution_count` solutions.
};

template <typename Value, typename Witness>
struct TargetReport {
  bool is_found = false;
  std::optional<Value> value;
  std::optional<Witness> witness;
};

}  // namespace lifeline
