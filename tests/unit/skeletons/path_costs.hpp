// Spaces whose bounds are useful, and whose solutions a test can list.
#pragma once

#include "search_driver.hpp"

namespace lifeline::testing {

/// A complete tree in level order whose edges have pseudo-random costs from 0 to 63. A leaf's value is
/// `offset` plus the cost of its path, or the negative of that sum for Goal::maximize.
template <typename ValueType, Goal SearchGoal>
struct PathCosts {
  using Value = ValueType;
  static constexpr Goal goal = SearchGoal;
  static constexpr unsigned degree = 3;
  static constexpr unsigned first_leaf = 1093;
  static constexpr unsigned state_count = 3280;

  struct State {
    unsigned number = 0;
    unsigned child_count = 0;
  };

  int offset = 0;
  unsigned invalid_number = state_count;  ///< The bound of this state excludes its solutions.

  [[nodiscard]] Value convert_cost(int cost) const {
    return static_cast<Value>(goal == Goal::minimize ? offset + cost : -offset - cost);
  }
  static int compute_cost(unsigned number) {
    return number == 0
               ? 0
               : static_cast<int>((number * 2654435761U) >> 26U) + compute_cost((number - 1) / degree);
  }
  static int compute_min_cost(unsigned number) {
    const unsigned child = (number * degree) + 1;
    return number >= first_leaf ? compute_cost(number)
                                : std::min({compute_min_cost(child), compute_min_cost(child + 1),
                                            compute_min_cost(child + 2)});
  }

  static State make_root() { return {}; }
  [[nodiscard]] Value get_bound(const State& state) const {
    const int cost = state.number == 0 ? 0 : std::max(compute_min_cost(state.number) - 5, 0);
    return convert_cost(state.number == invalid_number && state.child_count == 0 ? 1000 : cost);
  }
  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return evaluate_witness(state.number);
  }
  static unsigned get_witness(const State& state) { return state.number; }
  [[nodiscard]] std::optional<Value> evaluate_witness(const unsigned& number) const {
    const bool is_leaf = number >= first_leaf && number < state_count;
    return is_leaf ? std::optional(convert_cost(compute_cost(number))) : std::nullopt;
  }

  /// Returns the `count` best solutions.
  [[nodiscard]] std::vector<Solution<Value, unsigned>> list_solutions(std::size_t count) const {
    std::vector<Solution<Value, unsigned>> solutions;
    for (unsigned number = first_leaf; number < state_count; ++number) {
      solutions.push_back({convert_cost(compute_cost(number)), number});
    }
    std::ranges::sort(solutions, {}, [](const auto& solution) {
      return std::pair(compute_cost(solution.witness), solution.witness);
    });
    solutions.resize(count);
    return solutions;
  }
};

template <typename Value, Goal SearchGoal>
struct CostTree : PathCosts<Value, SearchGoal> {
  using State = typename PathCosts<Value, SearchGoal>::State;

  static bool make_next_child(State& parent, State& child) {
    child = {(parent.number * CostTree::degree) + ++parent.child_count};
    return parent.number < CostTree::first_leaf && parent.child_count <= CostTree::degree;
  }
};

template <typename Value, Goal SearchGoal>
struct CostMoves : PathCosts<Value, SearchGoal> {
  using State = typename PathCosts<Value, SearchGoal>::State;
  using Move = unsigned;

  static unsigned make_cursor(const State& /*state*/) { return 0; }
  static bool make_next_move(const State& state, unsigned& move_count, Move& move) {
    move = ++move_count;
    return state.number < CostMoves::first_leaf && move_count <= CostMoves::degree;
  }
  static void apply_move(State& state, Move move) {
    state.number = (state.number * CostMoves::degree) + move;
  }
  static void undo_move(State& state, Move move) { state.number = (state.number - move) / CostMoves::degree; }
};

template <typename Space>
struct WithKeys : Space {
  static std::optional<unsigned> get_key(const typename Space::State& state) {
    return state.number % 5 == 0 ? std::optional(state.number) : std::nullopt;
  }
};

}  // namespace lifeline::testing
