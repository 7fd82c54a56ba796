// The skeletons give user code the real state, and never a moved-from one.
#include <gtest/gtest.h>

#include <array>
#include <numeric>

#include "search_driver.hpp"

namespace lifeline::testing {
namespace {

constexpr int depth = 6;

template <typename Skeleton>
struct Problem {
  [[nodiscard]] static auto make_search() { return Skeleton({}); }
};

template <typename Skeleton>
std::string compute_result() {
  const auto program = detail::make_program<Problem<Skeleton>>();
  program->load_problem(detail::encode(Problem<Skeleton>()));
  return detail::run_sequential(*program).result_json;
}

/// Sums the digits of all words over {1, 2, 3} with `depth` letters. Its undo record is a trail entry.
struct TrailWords {
  using State = std::array<std::uint8_t, depth>;
  using Move = std::uint8_t;
  using Result = std::uint64_t;

  struct TrailEntry {
    std::uint8_t* cell;
  };

  static State make_root() { return {}; }
  static Move make_cursor(const State& /*state*/) { return 0; }
  static bool make_next_move(const State& state, Move& cursor, Move& move) {
    move = ++cursor;
    return state.back() == 0 && move <= 3;
  }
  static TrailEntry apply_move(State& state, Move move) {
    std::uint8_t* const cell = std::ranges::find(state, 0);
    *cell = move;
    return {cell};
  }
  static void undo_move(State& state, Move /*move*/, TrailEntry entry) {
    if (std::ranges::none_of(state, [&entry](const std::uint8_t& cell) { return &cell == entry.cell; })) {
      throw std::logic_error("the undo record points outside of the state");
    }
    *entry.cell = 0;
  }
  static void visit(const State& state, Result& sum) {
    sum += state.back() == 0 ? 0 : std::accumulate(state.begin(), state.end(), 0);
  }
};

TEST(UserState, UndoRecordMayPointIntoASmallState) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(run_with_steals(Enumeration(TrailWords()), seed).result, 729 * depth * 2);
  }
}

/// A move leaves `cell_count` and empties `cells`.
struct Grid {
  std::size_t cell_count = 0;
  std::vector<int> cells;

  void check_size() const {
    if (cells.size() != cell_count) {
      throw std::logic_error("the grid was moved from");
    }
  }
  void encode(Encoder& encoder) const {
    check_size();
    encoder.write(cells);
  }
  void decode(Decoder& decoder) {
    decoder.read_into(cells);
    cell_count = cells.size();
  }
};

/// Counts the leaves of a binary tree.
struct GridTree {
  struct State {
    Grid grid;
    int level = 0;
    int child_count = 0;
  };
  using Result = std::uint64_t;

  static State make_root() { return {.grid = {.cell_count = 2, .cells = {1, 2}}}; }
  static bool make_next_child(State& parent, State& child) {
    child.grid.check_size();
    child = {.grid = parent.grid, .level = parent.level + 1};
    return parent.level < depth && parent.child_count++ < 2;
  }
  static void visit(const State& state, Result& leaf_count) { leaf_count += state.level == depth ? 1 : 0; }
};

struct KeylessGridTree : GridTree {
  static std::optional<int> get_key(const State& /*state*/) { return std::nullopt; }
};

TEST(UserState, ChildIsNotMovedFromAfterASplit) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(run_with_steals(Enumeration(GridTree()), seed).result, 64);
  }
}

TEST(UserState, RootWithoutAKeyCanBeEncodedWhileItsChildrenRun) {
  const Enumeration search{KeylessGridTree()};
  auto bag = search.make_root_bag();
  SearchOutcome<Enumeration<KeylessGridTree>> outcome;
  process_bag(search, bag, 3, outcome);
  bag = detail::decode<decltype(bag)>(detail::encode(bag));
  process_bag(search, bag, UINT64_MAX, outcome);
  EXPECT_EQ(outcome.result, 64);
}

/// Every child of the root is a solution.
struct KeyedStar {
  using State = std::pair<int, int>;  ///< The key, and the number of children so far.

  static inline int solution_count = 0;

  static State make_root() { return {}; }
  static int get_key(const State& state) { return state.first; }
  static bool make_next_child(State& parent, State& child) {
    child = {++parent.second, 0};
    return parent.first == 0 && parent.second <= 1000;
  }
  static bool is_solution(const State& state) {
    solution_count += state.first > 0 ? 1 : 0;
    return state.first > 0;
  }
  static int get_witness(const State& /*state*/) { return 7; }
};

TEST(UserState, DecisionTestsNoKeyedStateAfterItsFirstSolution) {
  KeyedStar::solution_count = 0;
  EXPECT_EQ(compute_result<Decision<KeyedStar>>(), R"({"is_found":true,"witness":7})");
  EXPECT_EQ(KeyedStar::solution_count, 1);
}

}  // namespace
}  // namespace lifeline::testing
