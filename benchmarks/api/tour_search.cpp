// A branch-and-bound whose states have an adjustable cost, in both forms of the skeleton.
#include <cstdlib>

#include "move_spaces.hpp"
#include "recursions.hpp"

namespace {

/// TourMoves with a copy of the state for each child.
struct TourChildren {
  using Value = TourMoves::Value;
  static constexpr lifeline::Goal goal = TourMoves::goal;

  struct State {
    TourMoves::State tour;
    std::uint32_t cursor;
    Value bound;
  };

  TourMoves moves;

  [[nodiscard]] State make_state(const TourMoves::State& tour) const {
    return {tour, TourMoves::make_cursor(tour), moves.get_bound(tour)};
  }
  [[nodiscard]] State make_root() const { return make_state(moves.make_root()); }
  bool make_next_child(State& parent, State& child) const {
    TourMoves::Move city = 0;
    TourMoves::State tour = parent.tour;
    if (!TourMoves::make_next_move(tour, parent.cursor, city)) {
      return false;
    }
    moves.apply_move(tour, city);
    child = make_state(tour);
    return true;
  }
  static Value get_bound(const State& state) { return state.bound; }
  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return moves.get_value(state.tour);
  }
  static int get_witness(const State& state) { return TourMoves::get_witness(state.tour); }
};

struct Problem {
  int city_count = 0;
  int bound_repeat_count = 0;
  bool has_moves = false;
  bool is_recursion = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("city_count", "Number of cities", city_count, 2, TourMoves::max_city_count - 1);
    arguments.add("--bound-repeat-count", "Hashes per state", bound_repeat_count, 0);
    arguments.add_flag("--moves", "Change one state in place", has_moves);
    arguments.add_flag("--recursion", "Run plain recursion in place of the job", is_recursion);
  }

  void validate() const {
    if (is_recursion) {
      const TourMoves moves = TourMoves::make_instance(city_count, bound_repeat_count);
      fmt::print("{}\n", has_moves ? run_recursion(moves) : run_recursion(TourChildren{moves}));
      std::exit(EXIT_SUCCESS);  // NOLINT(concurrency-mt-unsafe): no other thread has started.
    }
  }

  [[nodiscard]] std::variant<lifeline::BranchAndBound<TourChildren>, lifeline::BranchAndBound<TourMoves>>
  make_search() const {
    const TourMoves moves = TourMoves::make_instance(city_count, bound_repeat_count);
    if (has_moves) {
      return lifeline::BranchAndBound(moves);
    }
    return lifeline::BranchAndBound(TourChildren{moves});
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<Problem>(argc, argv);
}
