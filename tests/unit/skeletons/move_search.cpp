// Counts the self-avoiding walks of 8 steps on the cubic lattice with `apply_move`, and has optional defects.
#include <chrono>
#include <thread>

#include "../../../benchmarks/api/move_spaces.hpp"

namespace {

struct MoveSearch {
  WalkMoves walks{.length = 8, .side = 21};
  int sleep_us = 0;
  std::string defect;

  using State = WalkMoves::State;
  using Move = WalkMoves::Move;
  struct Result {
    lifeline::Sum<> walk_count;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--sleep-us", "Duration of the visit of each of the 3,534 walks of 5 steps", sleep_us);
    arguments.add("--defect", "undo or throw, at the end of the straight walk in steps of 1", defect);
  }
  [[nodiscard]] auto make_search() const { return lifeline::Enumeration(*this); }

  [[nodiscard]] State make_root() const { return walks.make_root(); }
  [[nodiscard]] int make_cursor(const State& state) const { return walks.make_cursor(state); }
  bool make_next_move(const State& state, int& cursor, Move& move) const {
    return walks.make_next_move(state, cursor, move);
  }
  static void apply_move(State& state, Move move) { WalkMoves::apply_move(state, move); }

  void undo_move(State& state, Move move) const {
    const bool has_defect = is_defective(state, "undo");
    WalkMoves::undo_move(state, move);
    state.is_occupied[state.site + move] = has_defect ? 1 : 0;
  }

  void visit(const State& state, Result& result) const {
    if (state.step_count == 5 && sleep_us > 0) {
      std::this_thread::sleep_for(std::chrono::microseconds(sleep_us));
    } else if (is_defective(state, "throw")) {
      throw std::runtime_error("exception of the straight walk");
    }
    walks.visit(state, result.walk_count);
  }

  static std::optional<int> get_solution(const State& state) {
    return state.step_count == 5 ? std::optional(state.site) : std::nullopt;
  }

  [[nodiscard]] bool is_defective(const State& state, std::string_view name) const {
    return state.site == (std::ssize(state.is_occupied) / 2) + walks.length && defect == name;
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<MoveSearch>(argc, argv);
}
