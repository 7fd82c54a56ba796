#pragma once

#include <gtest/gtest.h>

#include "../skeletons/search_driver.hpp"

namespace solvers {

inline std::int64_t draw_integer(std::mt19937_64& random, std::int64_t minimum, std::int64_t maximum) {
  return std::uniform_int_distribution(minimum, maximum)(random);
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
