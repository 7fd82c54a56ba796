// Searches with special objective values and unordered states. Also compiled with -Ofast.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <unordered_set>

#include "search_driver.hpp"

namespace lifeline::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

/// A root whose children have the given values.
template <typename SpaceValue, Goal SpaceGoal, typename Stored = SpaceValue>
struct Leaves {
  using Value = SpaceValue;
  static constexpr Goal goal = SpaceGoal;

  struct State {
    int leaf_index = -1;
    std::size_t child_count = 0;
  };

  std::vector<Stored> values;
  Value bound = detail::get_extreme_value<Value>(goal == Goal::maximize);

  static State make_root() { return {}; }
  bool make_next_child(State& parent, State& child) const {
    child = {.leaf_index = static_cast<int>(parent.child_count)};
    return parent.leaf_index < 0 && parent.child_count++ < values.size();
  }
  [[nodiscard]] Value get_bound(const State& /*state*/) const { return bound; }
  [[nodiscard]] std::optional<Stored> get_value(const State& state) const {
    return state.leaf_index < 0 ? std::nullopt : std::optional(values[state.leaf_index]);
  }
  static int get_witness(const State& state) { return state.leaf_index; }
};

using Minimization = Leaves<double, Goal::minimize>;

struct NarrowThreshold : Minimization {
  static bool make_next_child(State& /*parent*/, State& /*child*/, int /*threshold*/) { return false; }
};
static_assert(detail::NarrowsValue<NarrowThreshold> && !detail::NarrowsValue<Minimization>);

double make_nan() {
  return detail::FloatBits<double>::make_value(UINT64_MAX);
}

template <typename Space>
std::string format_report(const Space& space,
                          const BranchAndBoundOptions<typename Space::Value>& options = {}) {
  const BranchAndBound search(space, options);
  return detail::format_json(search.report(run_in_order(search).result));
}

TEST(ExactSearch, IncumbentOfZeroPrunesTies) {
  EXPECT_EQ(run_in_order(BranchAndBound(Minimization{{0, 0, 0}, 0})).task_count, 2U);
  EXPECT_EQ(run_in_order(BranchAndBound(Leaves<float, Goal::maximize>{{0, 0, 0}, 0})).task_count, 2U);
}

TEST(ExactSearch, WindowIncludesValuesThatDifferOnlyByRounding) {
  const auto count_solutions = []<typename Space>(const Space& space,
                                                  BranchAndBoundOptions<typename Space::Value> options) {
    const BranchAndBound search(space, std::move(options));
    return std::get<1>(search.report(run_in_order(search).result)).solutions.size();
  };
  // The bound, too, is worse than the first value.
  const Minimization sums{{0.3, 0.30000000000000004, 0.3000001, 1.3000000000000003}, 0.30000000000000004};
  EXPECT_EQ(count_solutions(sums, {.window = 0}), 2U);
  EXPECT_EQ(count_solutions(sums, {.window = 1}), 4U);
  EXPECT_EQ(count_solutions(sums, {.window = 0, .tolerance = 0}), 1U);
  EXPECT_EQ(count_solutions(sums, {.window = 0, .tolerance = 1e-3}), 3U);
  EXPECT_EQ(count_solutions(Minimization{{0, 5e-17, -3e-17, 1e-9}}, {.window = 0}), 3U);
  EXPECT_EQ(count_solutions(Minimization{{-1e20, -1.0000000000000002e20, -0.9999e20}}, {.window = 0}), 2U);
  EXPECT_EQ(count_solutions(Leaves<float, Goal::maximize>{{7.0000005F, 7, 6.99F}}, {.window = 0}), 2U);
}

TEST(ExactSearch, NanObjectiveFailsTheSearch) {
  const Minimization space{{3, make_nan(), 2}};
  const auto throws_for_nan = ThrowsMessage<std::domain_error>(HasSubstr("objective value of a solution is"));
  EXPECT_THAT([&] { format_report(space); }, throws_for_nan);
  EXPECT_THAT([&] { format_report(space, {.target = 1}); }, throws_for_nan);
}

TEST(ExactSearch, NanBoundPrunesNothing) {
  EXPECT_EQ(format_report(Minimization{{3, 1, 2}, make_nan()}), R"({"optimum":1.0,"witness":1})");
}

TEST(ExactSearch, InfiniteObjectiveIsASolution) {
  const auto infinity = detail::get_extreme_value<double>(true);
  EXPECT_EQ(format_report(Minimization{{infinity}}), R"({"optimum":"Infinity","witness":0})");
  EXPECT_EQ(format_report(Minimization{{infinity, 2, 5}}), R"({"optimum":2.0,"witness":1})");
  EXPECT_EQ(format_report(Leaves<double, Goal::maximize>{{2, infinity}}, {.is_deterministic = true}),
            R"({"optimum":"Infinity","witness":1})");
  EXPECT_EQ(format_report(Minimization{}), R"({"optimum":null,"witness":null})");
}

TEST(ExactSearch, ObjectiveThatValueCannotHoldFailsTheSearch) {
  using Space = Leaves<int, Goal::minimize, std::int64_t>;
  EXPECT_EQ(format_report(Space{{7, 5}}), R"({"optimum":5,"witness":1})");
  EXPECT_THAT([] { format_report(Space{{7, std::int64_t{1} << 32U}}); },
              ThrowsMessage<std::range_error>(HasSubstr("4294967296")));
}

/// A state records its progress as an index into the iteration order of its set.
struct Permutations {
  struct State {
    std::unordered_set<int> unused;
    std::vector<int> prefix;
    std::ptrdiff_t child_count = 0;
  };
  using Result = std::multiset<std::vector<int>>;

  static State make_root() { return {.unused = {1, 14, 3, 40, 5}}; }
  static bool make_next_child(State& parent, State& child) {
    if (parent.child_count == std::ssize(parent.unused)) {
      return false;
    }
    child = {parent.unused, parent.prefix};
    child.prefix.push_back(*std::next(parent.unused.begin(), parent.child_count++));
    child.unused.erase(child.prefix.back());
    return true;
  }
  static void visit(const State& state, Result& result) { result.insert(state.prefix); }
};

TEST(ExactSearch, StolenStateContinuesInTheOrderOfItsUnorderedSet) {
  const Enumeration search(Permutations{});
  const Permutations::Result expected = run_in_order(search).result;
  EXPECT_EQ(expected.size(), 326U);
  for (unsigned seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(run_with_steals(search, seed).result, expected);
  }
}

}  // namespace
}  // namespace lifeline::testing
