// Finds one placement of `size` queens on a `size` x `size` board in which no queen attacks another.
#include <lifeline/skeletons.hpp>

struct QueensPlacement {
  int size = 0;

  struct State {
    std::vector<int> columns;  // Of the queens in the first rows.
    int next_column;
  };

  void declare_arguments(lifeline::Arguments& arguments) { arguments.add("size", "Board size", size, 1, 64); }
  [[nodiscard]] auto make_search() const { return lifeline::Decision(*this); }

  [[nodiscard]] static State make_root() { return {}; }

  bool make_next_child(State& parent, State& child) const {
    while (parent.next_column < size) {
      const int column = parent.next_column++;
      auto row_distance = std::ssize(parent.columns);
      if (std::ranges::none_of(parent.columns, [&](int other) {
            return std::abs(other - column) == row_distance-- || other == column;
          })) {
        child.columns = parent.columns;
        child.columns.push_back(column);
        child.next_column = 0;
        return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool is_solution(const State& state) const { return std::ssize(state.columns) == size; }
  [[nodiscard]] static std::vector<int> get_witness(const State& state) { return state.columns; }
};

int main(int argc, char** argv) {
  return lifeline::run_main<QueensPlacement>(argc, argv);
}
