// Arithmetic on objective values that is independent of the goal and never overflows.
#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <numeric>
#include <optional>

#include "lifeline/detail/bound_rank.hpp"
#include "lifeline/detail/numbers.hpp"

namespace lifeline {

/// Whether lower or higher objective values are better.
enum class Goal : std::uint8_t { minimize, maximize };

namespace detail {

/// Returns |value - bound| / max(|value|, |bound|): 0 if they are equal, and else 1 if one is infinite.
template <typename Value>
double compute_gap(Value value, Value bound) {
  if (value == bound || !is_finite(value) || !is_finite(bound)) {
    return value == bound ? 0 : 1;
  }
  const auto left = static_cast<long double>(value);
  const auto right = static_cast<long double>(bound);
  return static_cast<double>(std::abs(left - right) / std::max(std::abs(left), std::abs(right)));
}

template <typename Value, Goal SearchGoal>
struct Objective {
  static constexpr bool is_maximized = SearchGoal == Goal::maximize;
  using IsBetter = std::conditional_t<is_maximized, std::greater<>, std::less<>>;

  static Value get_worst_value() { return get_extreme_value<Value>(!is_maximized); }
  static Value get_best_value() { return get_extreme_value<Value>(is_maximized); }

  static bool is_better(Value left, Value right) { return IsBetter()(left, right); }
  static Value select_better(Value left, Value right) { return is_better(left, right) ? left : right; }

  /// Returns the nearest value that is better than `value`, if there is one.
  static std::optional<Value> get_next_better(Value value) { return get_adjacent_value(value, is_maximized); }
  static std::optional<Value> get_next_worse(Value value) { return get_adjacent_value(value, !is_maximized); }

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

  /// Returns the distance from `value` within which another value may differ only by rounding.
  static Value get_default_tolerance(Value value) { return scale_error(value, 1e-5, 1e-12); }

  /// Returns the error that a bound from an iterative method may have.
  static Value get_bound_margin(Value value) { return scale_error(value, 1e-4, 1e-6); }

  /// Whether a solution with `value` refutes `bound`.
  static bool is_beyond_bound(Value value, Value bound) {
    return !is_nan(value) && !is_nan(bound) &&
           is_better(get_window_end(value, get_bound_margin(value)), bound);
  }

  /// A NaN, which prunes nothing, and the best value of the type are BoundRank::unbounded.
  static BoundRank get_rank(Value value) {
    return is_nan(value) || value == get_best_value() ? BoundRank::unbounded : BoundRank{get_ordinal(value)};
  }

  /// The inverse of get_rank(). BoundRank::infeasible gives the worst value.
  static Value get_value(BoundRank rank) {
    const std::uint64_t ordinal = std::clamp(static_cast<std::uint64_t>(rank), get_ordinal(get_best_value()),
                                             get_ordinal(get_worst_value()));
    const std::uint64_t bits = is_maximized ? ~ordinal : ordinal;
    if constexpr (std::is_floating_point_v<Value>) {
      const std::uint64_t magnitude = bits < sign_bit ? sign_bit - bits : bits - sign_bit;
      return static_cast<Value>(FloatBits<double>::make_value(magnitude | (~bits & sign_bit)));
    } else {
      return static_cast<Value>(std::is_signed_v<Value> ? bits ^ sign_bit : bits);
    }
  }

  /// Returns the best value that satisfies `is_close`, by bisection from `value`, which must satisfy it.
  static Value find_best_value(Value value, const auto& is_close) {
    std::uint64_t first = get_ordinal(get_best_value());
    std::uint64_t last = get_ordinal(value);
    while (first < last) {
      if (const std::uint64_t middle = std::midpoint(first, last); is_close(get_value(BoundRank{middle}))) {
        last = middle;
      } else {
        first = middle + 1;
      }
    }
    return get_value(BoundRank{last});
  }

 private:
  static constexpr std::uint64_t sign_bit = std::uint64_t{1} << 63U;

  /// Grows as `value` gets worse. Snapshots store these numbers.
  static std::uint64_t get_ordinal(Value value) {
    std::uint64_t bits = 0;
    if constexpr (std::is_floating_point_v<Value>) {
      bits = hide_from_optimizer(std::bit_cast<std::uint64_t>(static_cast<double>(value)));
      bits = bits < sign_bit ? sign_bit + bits : sign_bit - (bits - sign_bit);
    } else {
      bits = static_cast<std::uint64_t>(+value) ^ (std::is_signed_v<Value> ? sign_bit : 0);
    }
    return is_maximized ? ~bits : bits;
  }

  /// Returns the factor for `Value` times max(1, |value|), or 0 for an integer or an infinity.
  static Value scale_error(Value value, double float_factor, double double_factor) {
    if constexpr (std::is_floating_point_v<Value>) {
      const double factor = sizeof(Value) < sizeof(double) ? float_factor : double_factor;
      return is_finite(value) ? static_cast<Value>(factor * std::max<double>(1, std::abs(value))) : 0;
    } else {
      return 0;
    }
  }
};

}  // namespace detail
}  // namespace lifeline
