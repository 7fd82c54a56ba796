// Decides whether two objective values differ only by rounding, in any unit (journal/default-tolerance.md).
#pragma once

#include "lifeline/skeletons/objective.hpp"

namespace lifeline::detail {

template <typename Value>
struct RoundingModel {
  /// `BranchAndBoundOptions::tolerance`, which replaces the estimate.
  std::optional<Value> tolerance{};
  /// The greatest magnitude of the solutions and pruned bounds that the search has seen. It stands for that
  /// of the terms of a value. Above 1 it has no effect, and may be outdated.
  Value scale{};

  friend bool operator==(const RoundingModel&, const RoundingModel&) = default;

  /// Ignores infinities and the extreme values, which stand for "no solution".
  void record_value(Value value) {
    if constexpr (std::is_floating_point_v<Value>) {
      if (is_finite(value) && std::abs(value) < std::numeric_limits<Value>::max()) {
        scale = std::max(scale, std::abs(value));
      }
    }
  }

  void combine(const RoundingModel& other) {
    tolerance = std::max(tolerance, other.tolerance);
    scale = std::max(scale, other.scale);
  }

  /// Returns the most by which rounding can have moved `value`. It never exceeds the tolerance by which the
  /// search prunes.
  [[nodiscard]] Value estimate_error(Value value) const {
    if constexpr (std::is_floating_point_v<Value>) {
      const Value max_error = Values::get_default_tolerance(value);
      if (tolerance || value == 0 || !is_finite(value)) {
        return tolerance.value_or(max_error);
      }
      // A sum whose terms have cancelled is negligible beside the other values, or has lost its low bits.
      const Value negligible_value = scale * Values::get_bound_margin(1);
      const Value term_magnitude =
          std::max(scale, get_lowest_bit(value) / std::numeric_limits<Value>::epsilon());
      return std::min(max_error, std::abs(value) <= negligible_value
                                     ? std::max(negligible_value, get_relative_error(term_magnitude))
                                     : get_relative_error(std::max(term_magnitude, std::abs(value))));
    } else {
      return tolerance.value_or(0);
    }
  }

  /// Returns the tolerance for a comparison of `value` with `origin`.
  [[nodiscard]] Value estimate_error(Value value, Value origin) const {
    if constexpr (std::is_floating_point_v<Value>) {
      const Value origin_error = is_finite(origin) ? get_relative_error(std::abs(origin)) : 0;
      return std::min(estimate_error(origin), std::max(estimate_error(value), origin_error));
    } else {
      return estimate_error(origin);
    }
  }

 private:
  using Values = Objective<Value, Goal::minimize>;

  static Value get_relative_error(Value magnitude) { return magnitude * Values::get_default_tolerance(1); }

  /// Returns the greatest power of 2 that divides `value`, which must be finite and not 0.
  static Value get_lowest_bit(Value value) {
    int exponent = 0;
    const auto significand =
        static_cast<std::uint64_t>(std::ldexp(std::abs(std::frexp(value, &exponent)), 64));
    return std::ldexp(Value{1}, exponent - 64 + std::countr_zero(significand));
  }
};

}  // namespace lifeline::detail
