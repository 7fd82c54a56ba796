#pragma once

#include <gtest/gtest.h>

#include "../skeletons/search_driver.hpp"

namespace solvers {

inline std::int64_t draw_integer(std::mt19937_64& random, std::int64_t minimum, std::int64_t maximum) {
  return std::uniform_int_distribution(minimum, maximum)(random);
}

/// Verifies `get_proven_bound` before each child of each state below `state`, and `evaluate_witness` for each
/// solution. Returns the best value of the subtree.
template <typename Space>
std::int64_t verify_subtree(const Space& space, typename Space::State state) {
  using Objective = lifeline::detail::ObjectiveOf<Space>;
  const std::optional<std::int64_t> value = space.get_value(state);
  if (value) {
    EXPECT_EQ(space.evaluate_witness(space.get_witness(state)), value);
  }
  std::int64_t best_value = value.value_or(Objective::get_worst_value());
  std::int64_t bound = space.get_proven_bound(state);
  for (typename Space::State child; space.make_next_child(state, child, Objective::get_worst_value());) {
    const std::int64_t child_value = verify_subtree(space, child);
    EXPECT_FALSE(Objective::is_better(child_value, bound)) << child_value << " is beyond " << bound;
    best_value = Objective::select_better(best_value, child_value);
    bound = std::max(bound, space.get_proven_bound(state), typename Objective::IsBetter());
  }
  return best_value;
}

/// Returns the best solution of a search under random steals.
template <typename Space>
auto find_optimum(Space space, unsigned seed) {
  const lifeline::BranchAndBound search(std::move(space));
  return *lifeline::testing::run_with_steals(search, seed).result.solutions.begin();
}

/// Compares the solutions within `window` of the optimum with those in `all_solutions`.
template <typename Space, typename Solution>
void expect_window(Space space, std::int64_t window, std::vector<Solution> all_solutions, unsigned seed) {
  using Search = lifeline::BranchAndBound<Space>;
  if (all_solutions.size() <= 1000) {
    verify_subtree(space, space.make_root());
  }
  std::ranges::sort(all_solutions, typename Search::Result::Order());
  std::erase_if(all_solutions, [window, optimum = all_solutions.front().value](const Solution& solution) {
    return std::abs(solution.value - optimum) > window;
  });
  const Search search(std::move(space), {.window = window, .max_solution_count = 1'000'000});
  const auto report = std::get<1>(search.report(lifeline::testing::run_with_steals(search, seed).result));
  decltype(report.solutions) expected;
  for (const auto& [value, witness] : all_solutions) {
    expected.push_back({value, witness});
  }
  EXPECT_EQ(report.solutions, expected) << "seed " << seed;
}

}  // namespace solvers
