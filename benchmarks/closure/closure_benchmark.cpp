// Visits each state of a closure::Graph once. The result is the number of states, and the sum of the states.
#include <lifeline/lifeline.hpp>
#include <thread>

#include "closure_graph.hpp"

namespace {

enum class Operation : std::uint8_t { word, separate_task, long_key, cost };

struct ClosureBenchmark {
  closure::Graph graph;
  Operation operation = Operation::word;
  std::uint64_t sleep_period = 0;

  using Task = std::uint64_t;
  struct Result {
    lifeline::Sum<> state_count;
    lifeline::WrappingSum<> checksum;
  };

  static constexpr Task root_task = UINT64_MAX;
  /// Distinguishes a separate task from its key.
  static constexpr Task task_flag = Task{1} << 62U;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("state_count", "States", graph.state_count, 1, task_flag / 4);
    arguments.add("--level-width", "States in each level of a long, thin graph", graph.level_width, 0,
                  task_flag / 4);
    arguments.add("--sleep-period", "One state in this many sleeps for 1 ms", sleep_period, 0, task_flag);
    arguments.add_flag("--zipf", "Half of the edges lead to a few states", graph.is_zipf);
    arguments.add_parser("--operation", "word (default), separate-task, long-key or cost",
                         [this](std::string_view text) {
                           constexpr std::array names{"word", "separate-task", "long-key", "cost"};
                           const auto* name = std::ranges::find(names, text);
                           if (name == names.end()) {
                             throw lifeline::InputError("expected word, separate-task, long-key or cost");
                           }
                           operation = static_cast<Operation>(name - names.begin());
                         });
  }

  [[nodiscard]] static Task make_root() { return root_task; }

  void execute(Task task, lifeline::Context<ClosureBenchmark>& context) const {
    if (task == root_task) {
      return spawn_state(0, context);
    }
    const std::uint64_t state = task & ~task_flag;
    context.get_result().state_count.add(1);
    context.get_result().checksum.add(state);
    if (sleep_period > 0 && state % sleep_period == 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    graph.visit_successors(state, [&](std::uint64_t next) { spawn_state(next, context); });
  }

  void spawn_state(std::uint64_t state, lifeline::Context<ClosureBenchmark>& context) const {
    switch (operation) {
      case Operation::word:
        return context.spawn_unique(state, state);
      case Operation::separate_task:
        return context.spawn_unique(state, state | task_flag);
      case Operation::long_key:
        return context.spawn_unique(std::array{state, ~state, state}, state);
      case Operation::cost:
        return context.spawn_if_better(state, 1, state);
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ClosureBenchmark>(argc, argv);
}
