// The search of examples/shortest_tour.hpp in both forms, with tasks that sleep.
#include <chrono>
#include <thread>

#include "../../../examples/shortest_tour.hpp"

namespace {

struct SlowTour : ShortestTour {
  int sleep_us = 0;

  [[nodiscard]] auto get_derived_data() const { return std::tie(static_cast<const ShortestTour&>(*this)); }

  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    std::this_thread::sleep_for(std::chrono::microseconds(sleep_us));
    return ShortestTour::get_value(state);
  }
};

struct SlowTourMoves : SlowTour {
  using Move = int;

  enum : std::uint8_t { make_next_child };  // Hides the function of the base.

  static std::uint32_t make_cursor(const State& state) { return state.free_cities; }
  static bool make_next_move(const State& /*state*/, std::uint32_t& cities, Move& city) {
    city = std::countr_zero(cities);
    return std::exchange(cities, cities & (cities - 1)) != 0;
  }
  static State apply_move(State& state, Move city) {
    const State parent = state;
    append_city(state, city);
    return parent;
  }
  static void undo_move(State& state, Move /*city*/, const State& parent) { state = parent; }
};

struct Problem {
  int city_count = 0;
  int sleep_us = 0;
  bool has_moves = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("city_count", "Number of cities", city_count, 2, ShortestTour::max_city_count);
    arguments.add("--sleep-us", "Duration of a task", sleep_us);
    arguments.add_flag("--moves", "Change one state in place", has_moves);
  }

  [[nodiscard]] std::variant<lifeline::BranchAndBound<SlowTour>, lifeline::BranchAndBound<SlowTourMoves>>
  make_search() const {
    const SlowTour space{{city_count}, sleep_us};
    if (has_moves) {
      return lifeline::BranchAndBound(SlowTourMoves{space});
    }
    return lifeline::BranchAndBound(space);
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<Problem>(argc, argv);
}
