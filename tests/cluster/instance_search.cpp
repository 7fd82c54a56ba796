// A minimization on a complete binary tree in which nothing is pruned, with the faults and features that
// matter to `--instances`.
#include <ctime>
#include <filesystem>
#include <lifeline/skeletons.hpp>
#include <thread>

namespace {

std::int64_t static_offset = 0;

/// The leaf with index i has the value `offset + (leaf count - 1 - i)`, so the last one is optimal. The bound
/// of a state is `offset - 1 - its height`.
struct InstanceSpace {
  using Value = std::int64_t;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;

  struct State {
    std::int64_t index = 0;
    int depth = 0;
    int child_count = 0;
  };

  int depth = 0;
  Value offset = 0;
  std::uint32_t task_duration_us = 0;
  std::string gate_path;
  std::string barrier_path;
  std::string fault;
  lifeline::BranchAndBoundOptions<Value> options;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("depth", "The depth of the leaves", depth, 0, 60);
    arguments.add("--offset", "The optimum", offset);
    arguments.add("--task-us", "The duration of a task", task_duration_us);
    arguments.add("--gate", "Until this file exists, each task takes 20 ms longer", gate_path);
    arguments.add("--barrier", "Tasks wait until this file exists", barrier_path);
    arguments.add("--fault", "make_search, task, report, static or slow", fault);
    options.declare_arguments(arguments);
  }

  void throw_if_faulty(std::string_view function_name) const {
    if (fault == function_name) {
      throw std::runtime_error("a \"fault\"\nin " + fault);
    }
  }

  [[nodiscard]] auto get_derived_data() const { return std::tie(depth, offset); }

  [[nodiscard]] auto make_search() const {
    throw_if_faulty("make_search");
    if (fault == "static") {
      static_offset = offset;
    }
    for (const std::clock_t start = std::clock(); fault == "slow" && std::clock() - start < CLOCKS_PER_SEC;) {
    }
    return lifeline::BranchAndBound(*this, options);
  }

  static State make_root() { return {}; }

  bool make_next_child(State& parent, State& child) const {
    if (parent.depth == depth || parent.child_count == 2) {
      return false;
    }
    while (!barrier_path.empty() && !std::filesystem::exists(barrier_path)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    const bool is_gated = !gate_path.empty() && !std::filesystem::exists(gate_path);
    std::this_thread::sleep_for(std::chrono::microseconds(task_duration_us + (is_gated ? 20'000 : 0)));
    child = {(2 * parent.index) + parent.child_count++, parent.depth + 1, 0};
    if (child.depth == depth && child.index == 100) {
      throw_if_faulty("task");
    }
    return true;
  }

  [[nodiscard]] Value get_bound(const State& state) const { return offset - 1 - (depth - state.depth); }

  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    const Value last_index = (Value{1} << depth) - 1;
    return state.depth == depth ? std::optional(offset + static_offset + last_index - state.index)
                                : std::nullopt;
  }

  struct Witness {
    std::int64_t index = 0;
    bool throws_in_report = false;

    friend auto operator<=>(const Witness&, const Witness&) = default;

    [[nodiscard]] std::int64_t report() const {
      return throws_in_report ? throw std::runtime_error("a \"fault\"\nin report") : index;
    }
  };

  [[nodiscard]] Witness get_witness(const State& state) const { return {state.index, fault == "report"}; }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<InstanceSpace>(argc, argv);
}
