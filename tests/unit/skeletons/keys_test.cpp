// Spaces with `get_key`. tests/cluster/test_dominance.py runs them on real processes.
#include <gmock/gmock.h>

#include "../../../examples/shortest_tour.hpp"

namespace lifeline::testing {
namespace {

/// The numbers modulo 101. The children of n are n + 1 and 3 n, so every state is on a cycle, the root too.
struct Residues {
  using State = std::pair<int, int>;  ///< The number, and the count of its children so far.
  using Result = Histogram<int>;

  static constexpr int modulus = 101;

  static State make_root() { return {}; }
  static int get_successor(int number, int index) { return (index == 0 ? number + 1 : 3 * number) % modulus; }
  static int get_key(const State& state) { return state.first; }
  static void visit(const State& state, Result& result) { result.add(state.first); }
  static bool is_solution(const State& state) { return state.first == modulus - 1; }
  static int get_witness(const State& state) { return state.first; }
};

struct ResidueChildren : Residues {
  static bool make_next_child(State& parent, State& child) {
    child = {get_successor(parent.first, parent.second), 0};
    return parent.second++ < 2;
  }
};

struct ResidueMoves : Residues {
  using Move = int;

  static int make_cursor(const State& /*state*/) { return 0; }
  static bool make_next_move(const State& state, int& index, Move& number) {
    number = get_successor(state.first, index);
    return index++ < 2;
  }
  static int apply_move(State& state, Move number) { return std::exchange(state.first, number); }
  static void undo_move(State& state, Move /*number*/, int previous_number) { state.first = previous_number; }
};

/// The number 1 has no key, so it is visited as a child of both 0 and 34.
template <typename Space>
struct WithOptionalKey : Space {
  static std::optional<int> get_key(const typename Space::State& state) {
    return state.first == 1 ? std::nullopt : std::optional(state.first);
  }
};

template <template <typename> typename Skeleton, typename Space>
struct Problem {
  [[nodiscard]] static auto make_search() { return Skeleton<Space>(Space()); }
};

template <template <typename> typename Skeleton, typename Space>
std::string compute_result() {
  const auto program = detail::make_program<Problem<Skeleton, Space>>();
  program->load_problem(detail::encode(Problem<Skeleton, Space>()));
  return detail::run_sequential(*program).result_json;
}

template <typename Space>
class KeysTest : public ::testing::Test {};
using Spaces = ::testing::Types<ResidueChildren, ResidueMoves>;
TYPED_TEST_SUITE(KeysTest, Spaces);

TYPED_TEST(KeysTest, EnumerationVisitsEachKeyOnceAndEveryStateWithoutOne) {
  Histogram<int> expected;
  for (int number = 0; number < Residues::modulus; ++number) {
    expected.add(number);
  }
  expected.add(1);
  EXPECT_EQ((compute_result<Enumeration, WithOptionalKey<TypeParam>>()), detail::format_json(expected));
}

TEST(Keys, DecisionFindsASolutionBehindCycles) {
  EXPECT_EQ((compute_result<Decision, ResidueMoves>()), R"({"is_found":true,"witness":100})");
}

TEST(Keys, DominanceRulesOutListsAndDeterministicWitnesses) {
  EXPECT_THROW(BranchAndBound(ShortestTour{5}, {.window = 0}), InputError);
  EXPECT_THROW(BranchAndBound(ShortestTour{5}, {.is_deterministic = true}), InputError);
  EXPECT_NO_THROW(BranchAndBound(ShortestTour{5}, {.target = 1}));
}

}  // namespace
}  // namespace lifeline::testing
