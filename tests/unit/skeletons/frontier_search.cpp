// A branch-and-bound on a complete binary tree, whose states and witnesses can be large.
#include <filesystem>
#include <fstream>
#include <lifeline/skeletons.hpp>
#include <thread>

namespace {

/// If the variable `name` holds a path, creates PATH.reached, waits until PATH exists, and returns true.
bool wait_at_gate(const char* name) {
  const char* const path = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets a variable.
  if (path != nullptr) {
    std::ofstream(std::string(path) + ".reached").close();
    while (!std::filesystem::exists(path)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
  return path != nullptr;
}

template <typename Space>
struct GatedReport : lifeline::BranchAndBound<Space> {
  using Base = lifeline::BranchAndBound<Space>;
  using Base::Base;

  [[nodiscard]] auto report(const typename Base::Result& result) const {
    wait_at_gate("REPORT_GATE");
    return Base::report(result);
  }
};

/// The value of a leaf is its depth plus its distance from the last leaf, so a depth-first search finds the
/// optimum last. The bound of a state is its depth, so a best-first search is breadth-first. Nothing is
/// pruned.
struct FrontierSearch {
  using Value = std::int64_t;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;

  struct State {
    std::int64_t index = 0;
    int depth = 0;
    int child_count = 0;
    std::string padding;
  };
  struct Witness {
    std::int64_t index = 0;
    std::string padding;

    friend bool operator<(const Witness& left, const Witness& right) { return left.index < right.index; }
  };

  int depth = 0;
  std::uint32_t state_size = 0;
  std::uint32_t witness_size = 0;
  std::uint32_t task_duration_us = 0;
  bool has_equal_bounds = false;
  bool prunes = false;
  bool has_random_bounds = false;
  lifeline::BranchAndBoundOptions<Value> options;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("depth", "The depth of the leaves", depth, 1, 60);
    arguments.add("--state-size", "The padding of a state, in bytes", state_size);
    arguments.add("--witness-size", "The padding of a witness, in bytes", witness_size);
    arguments.add("--task-us", "The duration of a task", task_duration_us);
    arguments.add_flag("--equal-bounds", "Every state has the bound of the root", has_equal_bounds);
    arguments.add_flag("--prune", "Every state has the optimum as its bound", prunes);
    arguments.add_flag("--random-bounds", "Each step raises the bound by a random amount", has_random_bounds);
    options.declare_arguments(arguments);
  }

  [[nodiscard]] auto make_search() const { return GatedReport<FrontierSearch>(*this, options); }
  [[nodiscard]] State make_root() const { return {.padding = std::string(state_size, 'x')}; }

  bool make_next_child(State& parent, State& child) const {
    if (parent.depth == depth || parent.child_count == 2) {
      return false;
    }
    if (parent.depth == 0 && parent.child_count == 1 && wait_at_gate("LAST_CALL_GATE")) {
      return false;  // The tree lacks the better half of the leaves.
    }
    std::this_thread::sleep_for(std::chrono::microseconds(task_duration_us));
    child = {(2 * parent.index) + parent.child_count++, parent.depth + 1, 0, parent.padding};
    return true;
  }

  [[nodiscard]] Value get_bound(const State& state) const {
    if (prunes) {
      return depth;
    }
    if (has_random_bounds) {
      Value bound = -1024 * Value{depth};
      for (int level = 1; level <= state.depth; ++level) {
        const auto ancestor =
            static_cast<std::uint64_t>((state.index >> (state.depth - level)) + (Value{1} << level));
        bound += static_cast<Value>((ancestor * 0x9E3779B97F4A7C15U) >> 54U);
      }
      return bound;
    }
    return has_equal_bounds ? 0 : state.depth - 1;
  }

  [[nodiscard]] std::int64_t get_last_index() const { return (std::int64_t{1} << depth) - 1; }

  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return state.depth == depth ? std::optional(depth + get_last_index() - state.index) : std::nullopt;
  }

  [[nodiscard]] Witness get_witness(const State& state) const {
    return {state.index, std::string(witness_size, 'x')};
  }

  /// It crashes for the index -2, and hangs for -3.
  [[nodiscard]] std::optional<Value> evaluate_witness(const Witness& witness) const {
    if (witness.index == -2) {
      std::abort();
    }
    std::this_thread::sleep_for(std::chrono::hours(witness.index == -3 ? 1 : 0));
    const bool is_leaf = witness.index >= 0 && witness.index <= get_last_index();
    return is_leaf ? get_value({witness.index, depth, 0, {}}) : std::nullopt;
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<FrontierSearch>(argc, argv);
}
