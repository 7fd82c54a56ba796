// A slow branch-and-bound whose bound improves steadily. It is 15 times slower while the working directory
// has a file `throttle`.
#include <filesystem>
#include <lifeline/skeletons.hpp>
#include <thread>

namespace {

/// The leaves are numbered in search order. The cost of a leaf is `offset` plus its distance from the middle
/// leaf, and the bound of a state is `offset` less the number of leaves from its next one to the end.
struct SlowSearch {
  using Value = int;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;
  static constexpr int leaf_count = 4096;

  struct State {
    int begin = 0;
    int end = 0;
    int child_size = 0;  ///< 0 for a leaf.
  };

  int offset = 0;
  int gap = 0;
  int bound_error = 0;
  std::string hanging_function;
  lifeline::BranchAndBoundOptions<Value> options;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--offset", "The optimum", offset);
    arguments.add("--bound-error", "Added to the bound of each state that has two leaves left", bound_error);
    arguments.add("--hang", "make_search, find_initial_solution or task: it does not return",
                  hanging_function);
    options.declare_arguments(arguments);
    arguments.add("-g,--gap", "Added to the offset. It replaces the library's option", gap);
  }

  void hang_if_selected(std::string_view function_name) const {
    std::this_thread::sleep_for(std::chrono::hours(hanging_function == function_name ? 1 : 0));
  }

  [[nodiscard]] auto make_search() const {
    hang_if_selected("make_search");
    return lifeline::BranchAndBound(*this, options);
  }

  [[nodiscard]] std::optional<lifeline::Solution<Value, int>> find_initial_solution() const {
    hang_if_selected("find_initial_solution");
    return hanging_function == "task" ? std::optional(lifeline::Solution{*get_value({}), 0}) : std::nullopt;
  }

  static State make_root() { return {0, leaf_count, leaf_count / 2}; }

  bool make_next_child(State& parent, State& child) const {
    if (parent.child_size == 0) {
      hang_if_selected("task");
      std::this_thread::sleep_for(std::chrono::milliseconds(std::filesystem::exists("throttle") ? 75 : 5));
    }
    child = {parent.begin, parent.begin + parent.child_size, parent.child_size / 2};
    parent.begin = child.end;
    return parent.child_size > 0 && child.end <= parent.end;
  }

  [[nodiscard]] Value get_bound(const State& state) const {
    return offset + gap - (leaf_count - state.begin) + (state.end - state.begin == 2 ? bound_error : 0);
  }

  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return state.child_size == 0 ? std::optional(offset + gap + std::abs(state.begin - (leaf_count / 2)))
                                 : std::nullopt;
  }

  static int get_witness(const State& state) { return state.begin; }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<SlowSearch>(argc, argv);
}
