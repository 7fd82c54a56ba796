// Searches whose values are on the heap, but do not fit on a small stack. LIFELINE_TEST_ARRAY_LOCATION
// selects the search.
#include <array>
#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <map>
#include <numeric>

#include "lifeline/lifeline.hpp"
#include "lifeline/skeletons.hpp"

namespace {

using Lattice = std::array<std::int8_t, std::size_t{1} << 20U>;
constexpr int max_depth = 6;

/// Counts the leaves of a binary tree in a map. With LIFELINE_TEST_NAN_KEY set, one leaf has a NaN as its
/// key.
struct ArrayInMap {
  using Task = unsigned;
  using Result = std::map<double, std::array<std::uint64_t, sizeof(Lattice) / 2>>;

  static Task make_root() { return 1; }

  static void execute(const Task& index, lifeline::Context<ArrayInMap>& context) {
    if (index >> unsigned{max_depth} == 0) {
      context.spawn(2 * index);
      return context.spawn((2 * index) + 1);
    }
    ++context.get_result()[0].at(index);
    if (index == 100 && std::getenv("LIFELINE_TEST_NAN_KEY") != nullptr) {
      ++context.get_result()[NAN].at(index);
    }
  }

  static std::uint64_t report(const Result& result) {
    return std::accumulate(result.at(0).begin(), result.at(0).end(), std::uint64_t{0});
  }
};

/// Sets the first sites of a lattice to 0 or 1, in place. The value is the negated count of ones.
struct InPlaceSpace {
  struct State {
    Lattice sites{};
    int depth = 0;
    int energy = 0;
  };
  using Move = int;
  using Value = int;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;

  static State make_root() { return {}; }
  static int make_cursor(const State& state) { return state.depth < max_depth ? 2 : 0; }
  static bool make_next_move(const State& /*state*/, int& cursor, Move& move) {
    move = --cursor;
    return move >= 0;
  }
  static void apply_move(State& state, Move move) {
    state.sites.at(static_cast<std::size_t>(state.depth++)) = static_cast<std::int8_t>(move);
    state.energy -= move;
  }
  static void undo_move(State& state, Move move) {
    state.sites.at(static_cast<std::size_t>(--state.depth)) = 0;
    state.energy += move;
  }
  static Value get_bound(const State& state) { return state.energy - (max_depth - state.depth); }
  static std::optional<Value> get_value(const State& state) {
    return state.depth == max_depth ? std::optional(state.energy) : std::nullopt;
  }
  static const Lattice& get_witness(const State& state) { return state.sites; }
};

struct ArrayInWitness {
  static auto make_search() { return lifeline::BranchAndBound(InPlaceSpace()); }
};

struct CopiedSpace {
  struct State {
    Lattice sites{};
    int depth = 0;
    int child_count = 0;
  };
  using Result = lifeline::Sum<>;

  static State make_root() { return {}; }
  static bool make_next_child(State& parent, State& child) {
    if (parent.depth == max_depth || parent.child_count == 2) {
      return false;
    }
    ++parent.child_count;
    child.sites = parent.sites;
    child.depth = parent.depth + 1;
    child.child_count = 0;
    return true;
  }
  static void visit(const State& state, Result& result) { result.add(state.depth == max_depth ? 1U : 0U); }
};

struct ArrayInState {
  static auto make_search() { return lifeline::Enumeration(CopiedSpace()); }
};

}  // namespace

int main(int argc, char** argv) {
  const char* const variable = std::getenv("LIFELINE_TEST_ARRAY_LOCATION");
  const std::string_view location = variable == nullptr ? "map" : variable;
  if (location == "witness") {
    return lifeline::run_main<ArrayInWitness>(argc, argv);
  }
  return location == "state" ? lifeline::run_main<ArrayInState>(argc, argv)
                             : lifeline::run_main<ArrayInMap>(argc, argv);
}
