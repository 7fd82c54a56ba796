// The solutions and the results of an optimization.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "lifeline/detail/json.hpp"
#include "lifeline/serialization.hpp"
#include "lifeline/skeletons/objective.hpp"

namespace lifeline {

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
  detail::BoundRank root_bound = detail::BoundRank::unbounded;
  /// Of the subtrees that a gap, a target or an objective limit has pruned.
  detail::BoundRank pruned_bound = detail::BoundRank::infeasible;

  /// Returns whether `solution` is new and among the best.
  bool add_solution(const Solution<Value, Witness>& solution) {
    const bool is_full = solutions.size() >= capacity;
    if ((is_full && (solutions.empty() || !Order()(solution, *solutions.rbegin()))) ||
        !solutions.insert(solution).second) {
      return false;
    }
    if (is_full) {
      solutions.erase(std::prev(solutions.end()));
    }
    return true;
  }

  /// Returns a bound on the optimum.
  [[nodiscard]] detail::BoundRank get_proven_bound(detail::ProgressBounds bounds) const {
    const detail::BoundRank best_rank =
        solutions.empty() ? detail::BoundRank::infeasible
                          : detail::Objective<Value, SearchGoal>::get_rank(solutions.begin()->value);
    return std::min(best_rank,
                    std::max({std::min(bounds.pending_bound, pruned_bound), root_bound, bounds.known_bound}));
  }

  void combine(BestSolutions other) {
    root_bound = std::max(root_bound, other.root_bound);
    pruned_bound = std::min(pruned_bound, other.pruned_bound);
    capacity = std::max(capacity, other.capacity);
    solutions.merge(other.solutions);
    while (solutions.size() > capacity) {
      solutions.erase(std::prev(solutions.end()));
    }
  }

  /// Snapshots contain this encoding. The bounds follow if `capacity` is stored with `bounds_flag`.
  void encode(Encoder& encoder) const {
    encoder.write(std::forward_as_tuple(solutions, capacity | bounds_flag, root_bound, pruned_bound));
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
  }

  static constexpr std::uint64_t bounds_flag = std::uint64_t{1} << 63U;
};

// The JSON results. Their optional fields are null if there is no solution.

template <typename Value, typename Witness>
struct OptimumReport {
  std::optional<Value> optimum;
  std::optional<Witness> witness;
  detail::OmittableField<bool> is_found{};  ///< With an objective limit.
};

template <typename Value, typename Witness>
struct WindowReport {
  std::optional<Value> optimum;
  std::optional<Witness> witness;
  std::vector<Solution<Value, Witness>> solutions;
  bool is_truncated = false;                ///< The window holds more than `max_solution_count` solutions.
  detail::OmittableField<bool> is_found{};  ///< With an objective limit.
};

template <typename Value, typename Witness>
struct TargetReport {
  bool is_found = false;
  std::optional<Value> value;
  std::optional<Witness> witness;
};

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
