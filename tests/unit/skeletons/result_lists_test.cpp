// What a branch-and-bound reports: lists with rounded values, abridged lists, gaps, and refuted bounds.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "../known_issue.hpp"
#include "lifeline/lifeline.hpp"
#include "search_driver.hpp"

namespace lifeline::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

/// A root whose children have the given values, and their indices as witnesses.
struct Leaves {
  using Value = double;
  static constexpr Goal goal = Goal::minimize;

  struct State {
    int leaf_index = -1;
    std::size_t child_count = 0;
  };

  std::vector<Value> values{};
  Value bound = -1e300;
  Value proven_bound = -1e300;
  std::optional<Solution<Value, int>> initial_solution{};

  static State make_root() { return {}; }
  bool make_next_child(State& parent, State& child) const {
    child = {.leaf_index = static_cast<int>(parent.child_count)};
    return parent.leaf_index < 0 && parent.child_count++ < values.size();
  }
  [[nodiscard]] Value get_bound(const State& /*state*/) const { return bound; }
  [[nodiscard]] Value get_proven_bound(const State& /*state*/) const { return proven_bound; }
  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return state.leaf_index < 0 ? std::nullopt : std::optional(values[state.leaf_index]);
  }
  static int get_witness(const State& state) { return state.leaf_index; }
  [[nodiscard]] auto find_initial_solution() const { return initial_solution; }
};

using Search = BranchAndBound<Leaves>;

/// Requires the same list from several distributions of the work.
std::vector<int> list_witnesses(const Leaves& space, const Search::Options& options) {
  const Search search(space, options);
  const auto get_witnesses = [&](const Search::Result& result) {
    const auto report = std::get<1>(search.report(result));
    std::vector<int> witnesses;
    std::ranges::transform(report.solutions, std::back_inserter(witnesses), &Solution<double, int>::witness);
    return witnesses;
  };
  std::vector<int> witnesses = get_witnesses(run_in_order(search).result);
  for (unsigned seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(get_witnesses(run_with_steals(search, seed).result), witnesses) << "seed " << seed;
  }
  return witnesses;
}

TEST(ResultLists, InitialSolutionWithAnotherRoundingIsListedOnce) {
  for (const auto& [value, initial_value] :
       {std::pair(0.3, 0.1 + 0.2), {0.1 + 0.2, 0.3}, {0, 0x1p-54}, {0, -0x1p-54}}) {
    const Leaves space{.values = {3, value, 2, 1}, .initial_solution = {{initial_value, 1}}};
    EXPECT_THAT(list_witnesses(space, {.best_count = 3}), ElementsAre(1, 3, 2));
    EXPECT_THAT(list_witnesses(space, {.window = 0}), ElementsAre(1));
  }
  const Leaves space{.values = {3, 0.3, 2, 1}, .initial_solution = {{0.3001, 1}}};
  EXPECT_THAT(list_witnesses(space, {.best_count = 3, .tolerance = 1e-3}), ElementsAre(1, 3, 2));
  EXPECT_THAT(list_witnesses(space, {.best_count = 3}), ElementsAre(1, 1, 3));
}

TEST(ResultLists, WindowAndLimitDoNotDependOnTheUnit) {
  for (const double unit : {1e9, 1.0, 1.3e-7, 1.3e-13, 1.602e-19, 4.36e-60}) {
    SCOPED_TRACE(unit);
    Leaves space{.values = {-5, -6, -5.999, -6.000000000000002, 4}};
    std::ranges::for_each(space.values, [unit](double& value) { value *= unit; });
    EXPECT_THAT(list_witnesses(space, {.window = 0}), ElementsAre(3, 1));
    EXPECT_THAT(list_witnesses(space, {.window = unit}), ElementsAre(3, 1, 2, 0));
    EXPECT_THAT(list_witnesses(space, {.best_count = 5, .objective_limit = -6 * unit}), ElementsAre(3, 1));
    EXPECT_THAT(list_witnesses(space, {.best_count = 5, .objective_limit = -7 * unit}), IsEmpty());
    const Search search(space, {.objective_limit = -7 * unit});
    EXPECT_EQ(detail::format_json(search.report(run_in_order(search).result)),
              R"({"optimum":null,"witness":null,"is_found":false})");
  }
}

TEST(ResultLists, SolutionBeyondTheLimitMeetsNoTargetOrGap) {
  for (const double unit : {1.0, 1.602e-19}) {
    SCOPED_TRACE(unit);
    const Leaves space{.values = {-5 * unit, -6 * unit, -5.2 * unit}, .bound = -7 * unit};
    const double limit = -5.5 * unit;
    for (const Search::Options& options : {Search::Options{.target = -4 * unit, .objective_limit = limit},
                                           Search::Options{.gap = 0.5, .objective_limit = limit}}) {
      const Search search(space, options);
      EXPECT_THAT(detail::format_json(search.report(run_in_order(search).result)),
                  HasSubstr(R"("witness":1)"));
    }
  }
}

TEST(ResultLists, WindowKeepsTheResiduesOfACancellation) {
  const double residue = 0.1 + 0.2 - 0.3;
  EXPECT_THAT(list_witnesses({.values = {0, residue, -2 * residue}}, {.window = 0}), ElementsAre(2, 0, 1));
  EXPECT_THAT(list_witnesses({.values = {0, 0.7 * residue, 0.4}}, {.window = 0}), ElementsAre(0, 1));
  EXPECT_THAT(list_witnesses({.values = {0, 1.602e-19, 3.204e-19}}, {.window = 0}), ElementsAre(0));
}

TEST(ResultLists, AbridgedListIsAPrefixAndSaysSo) {
  const Search search(Leaves(), {.best_count = 4});
  Search::Result result{{{1, 1}, {2, 2}, {3, 3}, {4, 4}}, 4};
  EXPECT_EQ(search.format_progress(result, {}).is_truncated, "");
  result.abridge_solutions();
  result.combine({{{8, 8}, {9, 9}}, 4});
  const detail::SearchProgress progress = search.format_progress(result, {});
  EXPECT_EQ(progress.solutions, R"([{"value":1.0,"witness":1},{"value":2.0,"witness":2}])");
  EXPECT_EQ(progress.is_truncated, "true");
  result.combine({{{-1, 5}, {0, 6}}, 4});
  EXPECT_EQ(search.format_progress(result, {}).is_truncated, "");
}

TEST(Gaps, GapOfOneHoldsForABoundOfTheOppositeSign) {
  for (const double bound : {-50.0, -1e300}) {
    const Search search(Leaves{.values = {50, 40, -10, -50}, .bound = bound}, {.gap = 1});
    const auto report = std::get<3>(search.report(run_in_order(search).result));
    EXPECT_LE(report.gap, 1);
    EXPECT_EQ(report.value, -10);
  }
}

TEST(Gaps, SearchStopsOnceTheProvenBoundMeetsTheGap) {
  const Search search(Leaves{.values = {200, 102, 101, 100}, .proven_bound = 100}, {.gap = 0.05});
  const auto outcome = run_in_order(search);
  EXPECT_EQ(outcome.task_count, 3U);
  const auto report = std::get<3>(search.report(outcome.result));
  EXPECT_EQ(report.value, 102);
  EXPECT_EQ(report.proven_bound, 100);
}

TEST(RootBound, SolutionThatRefutesItFailsTheSearch) {
  for (const Leaves& space :
       {Leaves{.values = {8, 5}, .bound = 10}, Leaves{.values = {8, 5}, .proven_bound = 10}}) {
    const Search search(space);
    EXPECT_THAT([&] { return search.report(run_in_order(search).result); },
                ThrowsMessage<std::logic_error>(HasSubstr("the root has the bound 10")));
  }
}

/// A chain of binary choices, changed in place. Only the last leaf is a solution.
struct Choices {
  using Value = int;
  using State = std::vector<int>;
  using Move = int;
  static constexpr Goal goal = Goal::minimize;
  static inline std::size_t move_count = 0;
  static inline std::size_t move_count_at_solution = 0;

  static State make_root() { return {}; }
  static int make_cursor(const State& /*state*/) { return 0; }
  static bool make_next_move(const State& /*state*/, int& cursor, Move& move) {
    return (move = cursor++) < 2;
  }
  static void apply_move(State& state, Move move) {
    ++move_count;
    state.push_back(move);
  }
  static void undo_move(State& state, Move /*move*/) { state.pop_back(); }
  static Value get_bound(const State& state) { return static_cast<int>(state.size()); }
  static std::optional<Value> get_value(const State& state) {
    const bool is_solution = state == State(10, 1);
    move_count_at_solution = is_solution ? move_count : move_count_at_solution;
    return is_solution ? std::optional(10) : std::nullopt;
  }
  static int get_witness(const State& /*state*/) { return 0; }
  static auto get_derived_data() { return std::tie(); }
  [[nodiscard]] auto make_search() const {
    return BranchAndBound(*this, {.target = 10, .order = SearchOrder::best_first});
  }
};

TEST(BestFirst, QueueIsNotReplayedAfterTheTarget) {
  const auto program = detail::make_program<Choices>();
  program->load_problem(detail::encode(Choices()));
  const auto service = make_service();
  const auto bag = program->make_bag({}, service.get());
  const std::atomic<std::uint32_t> signal = 0;
  for (bag->load_chunk({}); !bag->is_empty();) {
    bag->process_tasks({.signal = &signal, .task_limit = 16});
  }
  EXPECT_THAT(program->finish_phase({}, bag->take_result()).output.get_view(), HasSubstr(R"("value":10)"));
  EXPECT_LE(Choices::move_count, Choices::move_count_at_solution + 10);
}

/// A witness that counts its encodings.
struct CountedWitness {
  static inline std::size_t encoding_count = 0;

  int leaf_index = 0;

  auto operator<=>(const CountedWitness&) const = default;

  void encode(Encoder& encoder) const {
    ++encoding_count;
    encoder.write(std::pair(leaf_index, std::string(100, ' ')));
  }
  void decode(Decoder& decoder) { leaf_index = decoder.read<std::pair<int, std::string>>().first; }
};

struct KeyedLeaves {
  using Value = int;
  using State = Leaves::State;
  static constexpr Goal goal = Goal::minimize;
  static constexpr std::size_t leaf_count = 2000;

  static State make_root() { return {}; }
  static bool make_next_child(State& parent, State& child) {
    child = {.leaf_index = static_cast<int>(parent.child_count)};
    return parent.leaf_index < 0 && parent.child_count++ < leaf_count;
  }
  static int get_key(const State& state) { return state.leaf_index; }
  static Value get_bound(const State& /*state*/) { return 0; }
  static std::optional<Value> get_value(const State& state) {
    return state.leaf_index < 0 ? std::nullopt : std::optional(1 + (state.leaf_index * 7919 % 10007));
  }
  static CountedWitness get_witness(const State& state) { return {state.leaf_index}; }
  static auto get_derived_data() { return std::tie(); }
  [[nodiscard]] auto make_search() const { return BranchAndBound(*this, {.best_count = leaf_count}); }
};

TEST(ResultLists, SearchWithKeysDoesNotEncodeItsListForEachSolution) {
  const auto program = detail::make_program<KeyedLeaves>();
  program->load_problem(detail::encode(KeyedLeaves()));
  const std::string json = detail::run_sequential(*program).result_json;
  EXPECT_EQ(std::ranges::count(json, '{'), 2 + (2 * KeyedLeaves::leaf_count));
  EXPECT_LT(CountedWitness::encoding_count, KeyedLeaves::leaf_count * KeyedLeaves::leaf_count / 10);
}

struct ProblemWithIgnoredOptions {
  Search::Options settings;

  void declare_arguments(Arguments& arguments) { settings.declare_arguments(arguments); }
  static auto make_search() { return Search(Leaves{.values = {1}}); }
};

TEST(Options, OptionThatTheSkeletonDoesNotReceiveIsRefused) {
  const auto construct_search = [](const Search::Options& options) {
    const auto program = detail::make_program<ProblemWithIgnoredOptions>();
    program->load_problem(detail::encode(ProblemWithIgnoredOptions{options}));
    program->construct_search();
  };
  construct_search({});
  for (const Search::Options& options : {Search::Options{.best_count = 3}, {.is_deterministic = true}}) {
    EXPECT_THAT([&] { construct_search(options); },
                ThrowsMessage<InputError>(HasSubstr("would have no effect")));
  }
}

class FinalProblem final {
  static void validate();
};

template <typename Problem>
constexpr bool accepts_validate_member = LIFELINE_IS_ABSENT_OR(Problem, validate, false);

TEST(Options, PrivateStaticMemberOfAFinalClassIsRefused) {
  detail::expect_known_issue(accepts_validate_member<FinalProblem>,
                             "C++20 cannot look up a private member of a final class");
}

}  // namespace
}  // namespace lifeline::testing
