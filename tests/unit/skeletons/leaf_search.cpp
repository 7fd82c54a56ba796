// A decision search for the cluster tests: the only solution is one leaf of a binary tree of height 60.
#include "lifeline/skeletons.hpp"

struct LeafSearch {
  static constexpr std::uint64_t leaf_count = 1ULL << 60U;

  std::uint64_t leaf_index = 0;

  /// A range of leaves. The next child is the part from `first_index` on, of half the width.
  struct State {
    std::uint64_t first_index;
    std::uint64_t width;
    int child_count;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("leaf_index", "The solution", leaf_index);
  }
  [[nodiscard]] auto make_search() const { return lifeline::Decision(*this); }

  [[nodiscard]] static State make_root() { return {0, leaf_count, 0}; }

  static bool make_next_child(State& parent, State& child) {
    child = {parent.first_index, parent.width / 2, 0};
    parent.first_index += child.width;
    return child.width > 0 && ++parent.child_count <= 2;
  }

  [[nodiscard]] bool is_solution(const State& state) const {
    return state.width == 1 && state.first_index == leaf_index;
  }
  [[nodiscard]] static std::uint64_t get_witness(const State& state) { return state.first_index; }
};

int main(int argc, char** argv) {
  return lifeline::run_main<LeafSearch>(argc, argv);
}
