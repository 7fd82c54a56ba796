// Counts the self-avoiding walks of `length` steps on the square lattice. The lattice is never copied: each
// worker changes its own in place.
#include <lifeline/skeletons.hpp>

struct SelfAvoidingWalks {
  static constexpr int max_length = 100;
  static constexpr int row_length = 2 * max_length + 1;

  int length = 0;

  struct State {
    std::vector<char> is_occupied;
    int end_site = 0;
    int step_count = 0;
  };
  using Move = int;  // The difference between the indices of two neighboring sites.
  using Result = lifeline::Sum<>;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("length", "Number of steps", length, 0, max_length);
  }
  [[nodiscard]] auto make_search() const { return lifeline::Enumeration(*this); }

  static State make_root() {
    State state{std::vector<char>(std::size_t{row_length} * row_length), row_length * row_length / 2, 0};
    state.is_occupied[state.end_site] = 1;
    return state;
  }

  // The cursor is the number of directions that are left.
  [[nodiscard]] int make_cursor(const State& state) const { return state.step_count < length ? 4 : 0; }

  static bool make_next_move(const State& state, int& cursor, Move& move) {
    static constexpr std::array moves = {1, -1, row_length, -row_length};
    while (cursor > 0) {
      move = moves[--cursor];
      if (state.is_occupied[state.end_site + move] == 0) {
        return true;
      }
    }
    return false;
  }

  static void apply_move(State& state, Move move) {
    state.end_site += move;
    ++state.step_count;
    state.is_occupied[state.end_site] = 1;
  }

  static void undo_move(State& state, Move move) {
    state.is_occupied[state.end_site] = 0;
    --state.step_count;
    state.end_site -= move;
  }

  void visit(const State& state, Result& result) const {
    if (state.step_count == length) {
      result.add(1);
    }
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<SelfAvoidingWalks>(argc, argv);
}
