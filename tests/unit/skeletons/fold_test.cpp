#include <gtest/gtest.h>

#include "fold_spaces.hpp"
#include "search_driver.hpp"

namespace lifeline::testing {
namespace {

using ExpressionFold = Fold<RandomExpression>;

/// Bushy, binary, a wide root, and chains with few branches.
constexpr std::array<RandomExpression, 5> shapes{{{.depth = 9},
                                                  {.depth = 8, .min_child_count = 2, .max_child_count = 2},
                                                  {.depth = 1, .max_child_count = 3000},
                                                  {.depth = 500, .min_child_count = 1, .max_child_count = 1},
                                                  {.depth = 0}}};

/// Splits its bags after every task. Returns the partial result of each batch.
template <typename Search>
std::vector<typename Search::Result> collect_partial_results(const Search& search) {
  std::vector<typename Search::Result> results;
  for (std::vector bags{search.make_root_bag()}; !bags.empty();) {
    auto bag = detail::decode<typename Search::Bag>(detail::encode(bags.back()));
    bags.pop_back();
    SearchOutcome<Search> outcome;
    process_bag(search, bag, 1, outcome);
    results.push_back(std::move(outcome.result));
    for (auto share = bag.split(); share.size() > 0; share = bag.split()) {
      bags.push_back(std::move(share));
    }
    if (bag.size() > 0) {
      bags.push_back(std::move(bag));
    }
  }
  return results;
}

TEST(Fold, EqualsItsRecursionUnderRandomSteals) {
  for (RandomExpression space : shapes) {
    for (space.seed = 1; space.seed <= 30; ++space.seed) {
      std::uint64_t state_count = 0;
      const std::uint64_t expected = evaluate_recursively(space, space.make_root(), state_count);
      for (const auto& outcome : {run_in_order(Fold(space)), run_with_steals(Fold(space), space.seed)}) {
        ASSERT_EQ(ExpressionFold::report(outcome.result), expected) << space.depth << " " << space.seed;
        ASSERT_EQ(outcome.task_count, state_count);
        ASSERT_EQ(outcome.result.records.size(), 1U);
      }
    }
  }
}

TEST(Fold, ResultsCombineInAnyOrderAndLeaveOneRecord) {
  std::mt19937 random(1);
  for (const RandomExpression& space : shapes) {
    std::uint64_t state_count = 0;
    const std::uint64_t expected = evaluate_recursively(space, space.make_root(), state_count);
    for (int repetition = 0; repetition < 5; ++repetition) {
      auto results = collect_partial_results(Fold(space));
      for (; results.size() > 1; results.pop_back()) {
        std::swap(results[random() % results.size()], results.back());
        results[random() % (results.size() - 1)].combine(std::move(results.back()));
      }
      EXPECT_EQ(results.front().records.size(), 1U);
      EXPECT_EQ(ExpressionFold::report(results.front()), expected);
    }
  }
}

TEST(Fold, ReportThrowsIfAPartIsMissing) {
  auto results = collect_partial_results(Fold(shapes[1]));
  results.erase(std::ranges::find_if(results, [](const auto& result) { return !result.records.empty(); }));
  ExpressionFold::Result total;
  for (auto& result : results) {
    total.combine(std::move(result));
  }
  EXPECT_THROW(static_cast<void>(ExpressionFold::report(total)), std::logic_error);
}

TEST(Fold, WritesNoRecordWithoutASplit) {
  const Fold search(shapes[0]);
  SearchOutcome<ExpressionFold> outcome;
  for (auto bag = search.make_root_bag(); bag.size() > 0;) {
    ASSERT_TRUE(outcome.result.records.empty());
    process_bag(search, bag, 3, outcome);
  }
  EXPECT_EQ(outcome.result.records.size(), 1U);
}

TEST(Fold, SplitsAtTheOldestStateThatHasAnotherChild) {
  const Fold search(RandomExpression{.depth = 12, .min_child_count = 2, .max_child_count = 2});
  auto bag = search.make_root_bag();
  SearchOutcome<ExpressionFold> outcome;
  process_bag(search, bag, (1U << 12U) + 10, outcome);  // The root has made its last child.
  auto share = bag.split();
  SearchOutcome<ExpressionFold> share_outcome;
  process_bag(search, share, UINT64_MAX, share_outcome);
  EXPECT_EQ(share_outcome.task_count, (1U << 11U) - 1);
}

TEST(Fold, WideStateNeedsFewStealsAndOneSubtotal) {
  const Fold search(RandomExpression{.depth = 1, .max_child_count = 100'000});
  auto bag = search.make_root_bag();
  SearchOutcome<ExpressionFold> outcome;
  int steal_count = 0;
  for (; bag.size() > 0; ++steal_count) {
    process_bag(search, bag, 1, outcome);
    auto share = bag.split();
    if (bag.size() > 0) {
      process_bag(search, bag, UINT64_MAX, outcome);
    }
    for (const auto& [id, record] : outcome.result.records) {
      ASSERT_LE(record.subtotals.size(), 1U);
    }
    bag = std::move(share);
  }
  EXPECT_EQ(outcome.task_count, 100'001U);
  EXPECT_LT(steal_count, 5000);
}

TEST(Fold, DepthIsNotLimitedByTheCallStack) {
  const RandomExpression space{.depth = 1'000'000, .min_child_count = 1, .max_child_count = 1};
  const Fold search(space);
  SearchOutcome<ExpressionFold> outcome;
  for (auto bag = search.make_root_bag(); bag.size() > 0;) {
    process_bag(search, bag, 1000, outcome);
  }
  EXPECT_EQ(outcome.task_count, space.depth + 1);
  EXPECT_EQ(ExpressionFold::report(outcome.result), ExpressionFold::report(run_in_order(search).result));
}

TEST(Fold, MemoizesOnlyCompleteValues) {
  for (unsigned seed = 1; seed <= 30; ++seed) {
    const MemoizedExpression space{{.seed = seed, .depth = 12, .min_child_count = 2, .seed_count = 5}};
    std::uint64_t state_count = 0;
    const std::uint64_t expected = evaluate_recursively(space, space.make_root(), state_count);
    for (const auto& outcome : {run_in_order(Fold(space)), run_with_steals(Fold(space), seed)}) {
      EXPECT_EQ(Fold<MemoizedExpression>::report(outcome.result), expected);
      EXPECT_LT(outcome.task_count, state_count / 4);
    }
  }
}

/// Its operation is the default, and its worker counts the calls.
struct LeafDepths {
  using Value = Histogram<int>;

  struct State {
    int depth = 0;
    int child_count = 2;
  };

  struct Worker {
    int call_count = 0;
  };

  static Worker make_worker() { return {}; }
  static State make_root() { return {}; }

  static bool make_next_child(State& parent, State& child) {
    child = {parent.depth + 1, parent.depth + parent.child_count < 6 ? 2 : 0};
    return parent.child_count-- > 0;
  }

  static Value get_initial_value(const State& state, Worker& worker) {
    ++worker.call_count;
    return state.child_count == 0 ? Value{{{state.depth, 1}}} : Value();
  }
};

TEST(Fold, CombinesLikeAResultWithoutAnOperation) {
  const Histogram<int> expected{{{5, 16}, {6, 32}}};
  EXPECT_EQ(Fold<LeafDepths>::report(run_with_steals(Fold(LeafDepths()), 1).result), expected);
}

/// Whether the first player wins a game in which each takes one or two of the stones, and the last one wins.
struct SubtractionGame {
  int stone_count = 0;

  using Value = bool;

  struct State {
    int stone_count = 0;
    int taken_count = 0;
  };

  struct Operation {
    static void combine(bool& do_all_children_win, bool wins) { do_all_children_win &= wins; }
    static bool finish(bool do_all_children_win) { return !do_all_children_win; }
  };

  [[nodiscard]] State make_root() const { return {stone_count}; }
  static Operation get_operation(const State& /*state*/) { return {}; }
  static bool get_initial_value(const State& /*state*/) { return true; }

  static bool make_next_child(State& parent, State& child) {
    child = {parent.stone_count - ++parent.taken_count};
    return parent.taken_count <= 2 && child.stone_count >= 0;
  }
};

TEST(Fold, EvaluatesAGameTree) {
  for (int count = 0; count < 15; ++count) {
    const auto outcome = run_with_steals(Fold(SubtractionGame{count}), count);
    EXPECT_EQ(Fold<SubtractionGame>::report(outcome.result), count % 3 != 0);
  }
}

}  // namespace
}  // namespace lifeline::testing
