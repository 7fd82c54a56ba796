// Finds a shortest Golomb ruler: marks at integer positions, with no distance between two marks repeated.
#include <bitset>
#include <lifeline/skeletons.hpp>

struct GolombRuler {
  using Value = std::int64_t;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;
  static constexpr Value max_length = 191;

  Value mark_count = 0;
  lifeline::BranchAndBoundOptions<Value> options;

  struct State {
    std::bitset<max_length + 1> marks;      // Bit d is set if a mark is at `position` - d.
    std::bitset<max_length + 1> distances;  // Between the marks.
    Value position;                         // Of the last mark, then of the last child's mark.
    Value missing_count;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("mark_count", "Number of marks", mark_count, 1, 16);
    options.declare_arguments(arguments);
  }
  [[nodiscard]] auto make_search() const { return lifeline::BranchAndBound(*this, options); }

  [[nodiscard]] State make_root() const { return {1, 0, 0, mark_count - 1}; }

  static bool make_next_child(State& parent, State& child, Value threshold) {
    while (parent.missing_count > 0 && get_bound(parent) <= std::min(threshold, max_length)) {
      ++parent.position;
      parent.marks <<= 1;
      if ((parent.marks & parent.distances).none()) {
        child = {parent.marks, parent.distances | parent.marks, parent.position, parent.missing_count - 1};
        child.marks.set(0);
        return true;
      }
    }
    return false;
  }

  // The gaps between the missing marks are distinct, and the next mark is after `position`.
  static Value get_bound(const State& state) {
    return state.position + 1 + state.missing_count * (state.missing_count - 1) / 2;
  }

  static std::optional<Value> get_value(const State& state) {
    return state.missing_count == 0 ? std::optional(state.position) : std::nullopt;
  }

  static std::vector<Value> get_witness(const State& state) {
    std::vector<Value> positions;
    for (Value position = 0; position <= state.position; ++position) {
      if (state.marks[state.position - position]) {
        positions.push_back(position);
      }
    }
    return positions;
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<GolombRuler>(argc, argv);
}
