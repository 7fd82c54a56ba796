// The plain recursions with which the skeletons are compared. They call the same members of a space.
#pragma once

#include <fmt/format.h>

#include <climits>
#include <lifeline/skeletons.hpp>

/// Calls `search_child()` with each move applied, while that returns true.
template <typename Space>
[[gnu::always_inline]] inline void visit_children(const Space& space, typename Space::State& state,
                                                  const auto& search_child) {
  auto cursor = space.make_cursor(state);
  typename Space::Move move{};
  for (bool continues = true; continues && space.make_next_move(state, cursor, move);) {
    auto record = lifeline::detail::apply_move(space, state, move);
    continues = search_child();
    lifeline::detail::undo_move(space, state, move, record);
  }
}

template <typename Space>
void count_recursively(const Space& space, typename Space::State& state, lifeline::Sum<>& result) {
  space.visit(state, result);
  visit_children(space, state, [&]() __attribute__((always_inline)) {
    count_recursively(space, state, result);
    return true;
  });
}

template <lifeline::detail::AppliesMoves Space>
void minimize_recursively(const Space& space, typename Space::State& state, int& best_value) {
  best_value = std::min(best_value, space.get_value(state).value_or(INT_MAX));
  if (const int bound = space.get_bound(state); bound < best_value) {
    visit_children(space, state, [&]() __attribute__((always_inline)) {
      minimize_recursively(space, state, best_value);
      return bound < best_value;
    });
  }
}

template <lifeline::detail::MakesChildren Space>
void minimize_recursively(const Space& space, typename Space::State& state, int& best_value) {
  best_value = std::min(best_value, space.get_value(state).value_or(INT_MAX));
  for (typename Space::State child;
       space.get_bound(state) < best_value && space.make_next_child(state, child);) {
    minimize_recursively(space, child, best_value);
  }
}

template <typename Space>
bool decide_recursively(const Space& space, typename Space::State& state) {
  bool is_found = space.is_solution(state);
  visit_children(space, state, [&]() __attribute__((always_inline)) {
    is_found = decide_recursively(space, state);
    return !is_found;
  });
  return is_found;
}

template <typename Space>
concept FoldedSpace = requires { &Space::get_initial_value; };

template <typename Space>
[[gnu::flatten]] typename Space::Value fold_recursively(const Space& space, typename Space::State& state) {
  const auto operation = lifeline::detail::get_fold_operation(space, state);
  typename Space::Value total = space.get_initial_value(state);
  for (typename Space::State child; space.make_next_child(state, child);) {
    operation.combine(total, fold_recursively(space, child));
  }
  return lifeline::detail::finish_fold(operation, total);
}

/// Returns text that the skeleton's JSON result must contain.
template <typename Space>
std::string run_recursion(const Space& space) {
  typename Space::State state = space.make_root();
  if constexpr (lifeline::OptimizationSpace<Space>) {
    int best_value = INT_MAX;
    minimize_recursively(space, state, best_value);
    return fmt::format(":{},", best_value);
  } else if constexpr (FoldedSpace<Space>) {
    return fmt::format("{}", fold_recursively(space, state));
  } else if constexpr (lifeline::DecisionSpace<Space>) {
    return fmt::format("{}", decide_recursively(space, state));
  } else {
    lifeline::Sum<> result;
    count_recursively(space, state, result);
    return fmt::format("{}", result.value);
  }
}
