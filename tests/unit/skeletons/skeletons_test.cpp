#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "search_driver.hpp"

namespace lifeline::testing {
namespace {

using detail::format_json;

/// A complete tree whose states are numbered in level order, from 0.
struct UniformTree {
  struct State {
    std::uint64_t number = 0;
    unsigned depth = 0;
    unsigned child_count = 0;
  };
  using Result = std::multiset<std::uint64_t>;

  unsigned degree = 0;
  unsigned height = 0;

  [[nodiscard]] static State make_root() { return {}; }
  bool make_next_child(State& parent, State& child) const {
    EXPECT_LE(parent.child_count, degree) << "make_next_child was called after it returned false";
    child = {parent.number * degree + ++parent.child_count, parent.depth + 1, 0};
    return parent.depth < height && parent.child_count <= degree;
  }
  static void visit(const State& state, Result& result) { result.insert(state.number); }
  [[nodiscard]] static std::uint64_t get_witness(const State& state) { return state.number; }
};

/// The same tree, in one state. Its `undo_move` needs the record of `apply_move`.
struct UniformMoves {
  struct State {
    std::uint64_t number = 0;
    unsigned depth = 0;
  };
  using Move = unsigned;
  using Result = UniformTree::Result;

  unsigned degree = 0;
  unsigned height = 0;

  [[nodiscard]] static State make_root() { return {}; }
  [[nodiscard]] static unsigned make_cursor(const State& /*state*/) { return 0; }
  bool make_next_move(const State& state, unsigned& move_count, Move& move) const {
    EXPECT_LE(move_count, degree) << "make_next_move was called after it returned false";
    move = ++move_count;
    return state.depth < height && move_count <= degree;
  }
  std::unique_ptr<State> apply_move(State& state, Move move) const {
    return std::make_unique<State>(std::exchange(state, {(state.number * degree) + move, state.depth + 1}));
  }
  void undo_move(State& state, Move move, std::unique_ptr<State> previous_state) const {
    EXPECT_EQ(state.number, (previous_state->number * degree) + move) << "the moves were undone out of order";
    state = *previous_state;
  }
  static void visit(const State& state, Result& result) { result.insert(state.number); }
  [[nodiscard]] static std::uint64_t get_witness(const State& state) { return state.number; }
};

/// Every leaf is a solution with a pseudo-random value in [0, 500), and there is no useful bound.
template <typename ValueType, Goal SearchGoal, typename Tree = UniformTree>
struct LeafValues : Tree {
  using State = typename Tree::State;
  using Value = ValueType;
  static constexpr Goal goal = SearchGoal;

  static Value compute_value(std::uint64_t number) { return static_cast<Value>(number * 7919 % 500); }
  [[nodiscard]] static Value get_bound(const State& /*state*/) { return goal == Goal::maximize ? 499 : 0; }
  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return state.depth == this->height ? std::optional(compute_value(state.number)) : std::nullopt;
  }
};

constexpr UniformTree tree{.degree = 4, .height = 5};
constexpr std::uint64_t first_leaf = 341;
constexpr std::uint64_t tree_size = 1365;
using Maximization = LeafValues<std::int64_t, Goal::maximize>;

template <typename Tree>
class TreeTest : public ::testing::Test {
 protected:
  static constexpr Tree typed_tree{tree.degree, tree.height};
  using Leaves = LeafValues<std::int64_t, Goal::maximize, Tree>;

  struct NumberSearch : Tree {
    std::uint64_t number = 0;

    [[nodiscard]] bool is_solution(const typename Tree::State& state) const { return state.number == number; }
  };
};

using Trees = ::testing::Types<UniformTree, UniformMoves>;
TYPED_TEST_SUITE(TreeTest, Trees);

TYPED_TEST(TreeTest, EnumerationVisitsEveryStateOnceUnderSteals) {
  for (const auto& [space, size] :
       {std::pair(this->typed_tree, tree_size), {{3000, 1}, 3001}, {{1, 3000}, 3001}, {{2, 0}, 1}}) {
    UniformTree::Result expected;
    for (std::uint64_t number = 0; number < size; ++number) {
      expected.insert(number);
    }
    for (unsigned seed = 0; seed < 20; ++seed) {
      const auto outcome = run_with_steals(Enumeration(space), seed);
      EXPECT_EQ(outcome.result, expected);
      EXPECT_EQ(outcome.task_count, size);
    }
  }
}

TYPED_TEST(TreeTest, StateWithOnlyLeavesCanBeSplitAfterEveryTask) {
  const Enumeration search(TypeParam{.degree = 10, .height = 1});
  SearchOutcome<Enumeration<TypeParam>> outcome;
  auto bag = search.make_root_bag();
  while (outcome.task_count < 10) {
    process_bag(search, bag, 1, outcome);
    auto copy = detail::decode<decltype(bag)>(detail::encode(bag));
    EXPECT_GT(copy.split().size(), 0) << "after " << outcome.task_count << " tasks";
  }
}

TEST(Enumeration, SplitsAWideStateIntoLargeShares) {
  const Enumeration search(UniformTree{.degree = 100'000, .height = 1});
  SearchOutcome<Enumeration<UniformTree>> outcome;
  auto bag = search.make_root_bag();
  std::size_t max_share_size = 0;
  for (int steal_index = 0; steal_index < 20; ++steal_index) {
    while (bag.size() == 1) {
      process_bag(search, bag, 0, outcome);
    }
    bag = bag.split();
    max_share_size = std::max(max_share_size, bag.size());
  }
  EXPECT_GT(max_share_size, 1U);
}

TEST(OrderKey, FollowsTheDepthFirstOrder) {
  std::uint64_t previous_bits = 0;
  for (const std::uint32_t first_index : {0U, 1U, 2U, 3U, 6U, 7U, 1000U, 1U << 20U}) {
    for (const std::uint32_t second_index : {1U, 2U, 3U, 500U}) {
      const auto key = detail::OrderKey().get_child_key(first_index).get_child_key(second_index);
      EXPECT_GT(key.bits, previous_bits) << first_index << " " << second_index;
      previous_bits = key.bits;
    }
  }
  EXPECT_GT(detail::OrderKey().get_child_key(~0U).bits, previous_bits);
}

TYPED_TEST(TreeTest, StolenBagRanksAfterTheRunningOne) {
  const BranchAndBound search(typename TestFixture::Leaves{this->typed_tree});
  SearchOutcome<std::remove_const_t<decltype(search)>> outcome;
  auto bag = search.make_root_bag();
  process_bag(search, bag, 3, outcome);
  const auto share = bag.split();
  EXPECT_LT(bag.get_priority(), share.get_priority());
}

template <typename Space>
class BranchAndBoundTest : public ::testing::Test {
 protected:
  using Value = typename Space::Value;

  /// Returns the leaves within `window` of the optimum, in the order of the report.
  static std::vector<Solution<Value, std::uint64_t>> list_leaves(Value window) {
    std::vector<Solution<Value, std::uint64_t>> leaves;
    for (int distance = 0; distance <= static_cast<int>(window); ++distance) {
      const auto value = static_cast<Value>(Space::goal == Goal::maximize ? 499 - distance : distance);
      for (std::uint64_t number = first_leaf; number < tree_size; ++number) {
        if (Space::compute_value(number) == value) {
          leaves.push_back({value, number});
        }
      }
    }
    return leaves;
  }

  template <std::size_t ReportIndex>
  static auto compute_report(const BranchAndBoundOptions<Value>& options, unsigned seed) {
    const BranchAndBound search(Space{{tree.degree, tree.height}}, options);
    return std::get<ReportIndex>(search.report(run_with_steals(search, seed).result));
  }
};

using Spaces =
    ::testing::Types<Maximization, LeafValues<unsigned, Goal::minimize>, LeafValues<double, Goal::maximize>,
                     LeafValues<double, Goal::minimize>, LeafValues<int, Goal::minimize, UniformMoves>>;
TYPED_TEST_SUITE(BranchAndBoundTest, Spaces);

TYPED_TEST(BranchAndBoundTest, FindsAnOptimumWithItsWitness) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const auto report = this->template compute_report<0>({}, seed);
    EXPECT_THAT(this->list_leaves(0),
                ::testing::Contains(Solution{report.optimum.value(), report.witness.value()}));
  }
}

TYPED_TEST(BranchAndBoundTest, ReturnsTheLeastWitnessIfDeterministic) {
  ASSERT_GT(this->list_leaves(0).size(), 1U);
  for (unsigned seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(this->template compute_report<0>({.is_deterministic = true}, seed).witness,
              this->list_leaves(0).front().witness);
  }
}

TYPED_TEST(BranchAndBoundTest, ListsTheWindowUpToTheLimit) {
  const auto expected = this->list_leaves(7);
  const auto count = static_cast<std::uint32_t>(expected.size());
  for (unsigned seed = 0; seed < 20; ++seed) {
    const auto complete = this->template compute_report<1>({.window = 7, .max_solution_count = count}, seed);
    EXPECT_EQ(complete.solutions, expected);
    EXPECT_FALSE(complete.is_truncated);
    const auto truncated =
        this->template compute_report<1>({.window = 7, .max_solution_count = count - 1}, seed);
    EXPECT_EQ(truncated.solutions, std::vector(expected.begin(), expected.end() - 1));
    EXPECT_TRUE(truncated.is_truncated);
  }
}

TYPED_TEST(TreeTest, BranchAndBoundPrunesOnceTheBoundIsReached) {
  EXPECT_LT(run_in_order(BranchAndBound(typename TestFixture::Leaves{this->typed_tree})).task_count,
            tree_size / 2);
}

TYPED_TEST(TreeTest, RepeatedTasksKeepTheWitnessOfTheirOwnBound) {
  const BranchAndBound search(typename TestFixture::Leaves{this->typed_tree});
  const auto lost_outcome = run_in_order(search);
  SearchOutcome<std::remove_const_t<decltype(search)>> outcome{.service = lost_outcome.service};
  auto bag = search.make_root_bag();
  process_bag(search, bag, tree_size, outcome);
  EXPECT_EQ(outcome.task_count, 1U) << "the surviving bound should prune the root (R11)";
  EXPECT_EQ(outcome.result.solutions, lost_outcome.result.solutions);
}

TYPED_TEST(TreeTest, BranchAndBoundReportsWhetherTheTargetIsReachable) {
  const auto format_report = [](std::int64_t target) {
    const BranchAndBound search(typename TestFixture::Leaves{TestFixture::typed_tree}, {.target = target});
    return format_json(search.report(run_in_order(search).result));
  };
  EXPECT_EQ(format_report(0), R"({"is_found":true,"value":379,"witness":341})");
  EXPECT_EQ(format_report(500), R"({"is_found":false,"value":null,"witness":null})");
}

TEST(BranchAndBound, ReportsNullWithoutASolution) {
  const BranchAndBound search(Maximization{{.degree = 0, .height = 1}});
  EXPECT_EQ(format_json(search.report(run_in_order(search).result)), R"({"optimum":null,"witness":null})");
}

TEST(BranchAndBound, RejectsContradictoryOptions) {
  EXPECT_THROW(BranchAndBound(Maximization{tree}, {.window = -1}), InputError);
  EXPECT_THROW(BranchAndBound(Maximization{tree}, {.window = 1, .target = 1}), InputError);
}

TEST(Objective, SaturatesAtTheEndsOfTheValueRange) {
  using Maximum = detail::Objective<std::int8_t, Goal::maximize>;
  using Minimum = detail::Objective<std::uint8_t, Goal::minimize>;
  EXPECT_EQ(Maximum::get_next_better(127), std::nullopt);
  EXPECT_EQ(Minimum::get_next_better(0), std::nullopt);
  EXPECT_EQ(Maximum::get_window_end(-100, 100), -128);
  EXPECT_EQ(Minimum::get_window_end(200, 100), 255);
}

TYPED_TEST(TreeTest, DecisionStopsAtTheFirstSolution) {
  const Decision search(typename TestFixture::NumberSearch{this->typed_tree, first_leaf});
  const auto outcome = run_in_order(search);
  EXPECT_EQ(format_json(search.report(outcome.result)), R"({"is_found":true,"witness":341})");
  EXPECT_EQ(outcome.task_count, tree.height + 1);
}

TYPED_TEST(TreeTest, DecisionVisitsEveryStateWithoutASolution) {
  const Decision search(typename TestFixture::NumberSearch{this->typed_tree, tree_size});
  const auto outcome = run_with_steals(search, 1);
  EXPECT_EQ(format_json(search.report(outcome.result)), R"({"is_found":false,"witness":null})");
  EXPECT_EQ(outcome.task_count, tree_size);
}

}  // namespace
}  // namespace lifeline::testing
