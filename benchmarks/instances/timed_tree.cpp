// A binary tree with a given number of leaves, each of which spins for 100 us. Its result has the time of its
// last task.
#include <chrono>
#include <lifeline/lifeline.hpp>

struct TimedTree {
  using Task = std::uint64_t;  // The number of leaves below it.

  struct Result {
    lifeline::Sum<std::uint64_t> leaf_count;
    lifeline::Maximum<std::int64_t> last_task_unix_time_ns;
  };

  Task leaf_count = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("leaf_count", "The number of leaves", leaf_count);
  }

  [[nodiscard]] Task make_root() const { return leaf_count; }

  static void execute(const Task& task, lifeline::Context<TimedTree>& context) {
    if (task > 1) {
      context.spawn(task / 2);
      context.spawn(task - (task / 2));
      return;
    }
    const auto end_time = std::chrono::system_clock::now() + std::chrono::microseconds(100 * task);
    while (std::chrono::system_clock::now() < end_time) {
    }
    context.get_result().leaf_count.add(task);
    context.get_result().last_task_unix_time_ns.add(
        std::chrono::nanoseconds(end_time.time_since_epoch()).count());
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<TimedTree>(argc, argv);
}
