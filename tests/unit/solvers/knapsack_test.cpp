#include "knapsack/search.hpp"
#include "solver_checks.hpp"

namespace solvers::knapsack {
namespace {

using Solution = lifeline::Solution<Space::Value, Space::Witness>;

/// Draws from the usual benchmark families, and from degenerate ones. Values are at most 2 * `range`.
Instance generate_instance(std::int64_t item_count, std::int64_t range, unsigned seed) {
  std::mt19937_64 random(seed);
  Instance instance;
  std::int64_t total_weight = 0;
  for (std::int64_t index = 0; index < item_count; ++index) {
    const std::int64_t value = draw_integer(random, 0, range);
    const std::int64_t other_value = draw_integer(random, 0, range);
    const std::array<Item, 8> families{{
        {other_value, value},
        {value + other_value / 10, value},
        {value + range / 10, value},
        {value, value + range / 10},
        {value, value},
        {(value + 2) / 3 * 3, value / 2 * 2},
        {value % 3 * (range / 3) + 1, value % 3 * (range / 4)},
        {other_value % 3, value % 3},
    }};
    instance.items.push_back(families[seed % families.size()]);
    total_weight += instance.items.back().weight;
  }
  instance.capacity = draw_integer(random, 0, total_weight + total_weight / 20);
  return instance;
}

Item sum_items(const Instance& instance, const Space::Witness& indices) {
  Item total;
  for (const ItemIndex index : indices) {
    total = total + instance.items.at(index);
  }
  return total;
}

std::vector<Solution> list_subsets(const Instance& instance) {
  std::vector<Solution> solutions{{}};
  for (ItemIndex index = 0; index < instance.items.size(); ++index) {
    for (std::size_t remaining_count = solutions.size(); remaining_count > 0; --remaining_count) {
      Space::Witness witness = solutions[remaining_count - 1].witness;
      witness.push_back(index);
      if (const Item total = sum_items(instance, witness); total.weight <= instance.capacity) {
        solutions.push_back({total.profit, witness});
      }
    }
  }
  return solutions;
}

std::int64_t solve_by_capacity(const Instance& instance) {
  std::vector<std::int64_t> profits(instance.capacity + 1);
  for (const Item item : instance.items) {
    for (std::int64_t weight = instance.capacity; weight >= item.weight; --weight) {
      profits[weight] = std::max(profits[weight], profits[weight - item.weight] + item.profit);
    }
  }
  return profits.back();
}

void expect_optimum(const Instance& instance, std::size_t max_entry_count, std::int64_t expected,
                    unsigned seed) {
  const Solution solution = find_optimum(Space(instance, false, max_entry_count), seed);
  const Item total = sum_items(instance, solution.witness);
  EXPECT_EQ(solution.value, expected) << "seed " << seed << ", max_entry_count " << max_entry_count;
  EXPECT_EQ(total.profit, expected);
  EXPECT_LE(total.weight, instance.capacity);
  EXPECT_EQ(std::ranges::adjacent_find(solution.witness, std::greater_equal()), solution.witness.end());
}

TEST(Knapsack, MatchesExhaustiveSearchUpToTheLargestValues) {
  for (unsigned seed = 0; seed < 1500; ++seed) {
    const std::int64_t range =
        std::array<std::int64_t, 3>{20, 1'000'000, std::numeric_limits<std::int64_t>::max() / 15}[seed % 3];
    const Instance instance = generate_instance(seed % 13, range, seed);
    const std::int64_t expected = std::ranges::max(list_subsets(instance), {}, &Solution::value).value;
    for (const std::size_t max_entry_count : {0, 1, 6, 10'000}) {
      expect_optimum(instance, max_entry_count, expected, seed);
    }
  }
}

TEST(Knapsack, MatchesDynamicProgrammingOverCapacities) {
  for (unsigned seed = 0; seed < 160; ++seed) {
    const Instance large = generate_instance(200, 300, seed);
    expect_optimum(large, 1'000'000, solve_by_capacity(large), seed);
    const Instance small = generate_instance(22, 3000, seed);
    expect_optimum(small, 30, solve_by_capacity(small), seed);
  }
}

TEST(Knapsack, CardinalityBoundIsValidForEveryKnownProfit) {
  std::size_t improvement_count = 0;
  for (unsigned seed = 0; seed < 800; ++seed) {
    const Instance instance = generate_instance(20, 200, seed);
    const Relaxation relaxation(instance, true);
    const std::int64_t optimum = solve_by_capacity(instance);
    for (const std::int64_t known_profit :
         {std::int64_t{0}, std::max<std::int64_t>(optimum - 1, 0), optimum}) {
      const std::int64_t bound = relaxation.compute_cardinality_bound(known_profit);
      EXPECT_GE(bound, optimum) << "seed " << seed;
      improvement_count += bound < relaxation.upper_bound ? 1 : 0;
    }
  }
  EXPECT_GT(improvement_count, 100U);
}

TEST(Knapsack, ReachesTheLargestTotalProfit) {
  constexpr std::int64_t max_value = std::numeric_limits<std::int64_t>::max();
  expect_optimum({max_value, {{max_value - 1, 1}, {1, max_value - 1}}}, 10, max_value, 0);
  expect_optimum({max_value - 1, {{max_value - 1, 1}, {1, max_value - 1}}}, 0, max_value - 1, 0);
}

TEST(Knapsack, SolvesCorrelatedAndEqualItemsWithoutBranching) {
  for (const unsigned seed : {2, 3, 4, 6}) {
    const Instance instance = generate_instance(5000, 100'000, seed);
    const lifeline::BranchAndBound search(Space(instance, false));
    EXPECT_EQ(lifeline::testing::run_in_order(search).task_count, 1U) << "seed " << seed;
  }
}

TEST(Knapsack, ListsEverySubsetInTheWindow) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    const Instance instance = generate_instance(seed % 11, 30, seed);
    expect_window(Space(instance, true), seed % 7, list_subsets(instance), seed);
  }
}

TEST(Knapsack, DeterministicWitnessIsTheLeastOptimum) {
  for (unsigned seed = 0; seed < 960; ++seed) {
    const Problem problem{generate_instance(seed / 8 % 12, seed < 480 ? 6 : 40, seed),
                          {.is_deterministic = true}};
    const Solution expected = std::ranges::min(list_subsets(problem.instance), Search::Result::Order());
    const auto search = problem.make_search();
    const auto report = std::get<0>(search.report(lifeline::testing::run_with_steals(search, seed).result));
    ASSERT_EQ(report.optimum, expected.value) << "seed " << seed;
    ASSERT_EQ(report.witness, expected.witness) << "seed " << seed;
  }
}

}  // namespace
}  // namespace solvers::knapsack
