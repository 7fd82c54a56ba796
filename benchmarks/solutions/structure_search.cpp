// Emits the lines of structures.hpp.
#include "lifeline/lifeline.hpp"
#include "structures.hpp"

namespace {

struct StructureSearch {
  static constexpr bool emits_solutions = true;

  using Task = structures::Range;
  using Result = std::uint64_t;

  std::uint64_t line_count = 0;
  std::uint64_t step_count = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("line_count", "The number of structures", line_count);
    arguments.add("step_count", "The work for each, in steps of about 2 ns", step_count);
  }

  [[nodiscard]] Task make_root() const { return {0, line_count}; }

  void execute(const Task& task, lifeline::Context<StructureSearch>& context) const {
    if (task.end - task.begin > structures::leaf_size) {
      const std::uint64_t middle = task.begin + ((task.end - task.begin) / 2);
      context.spawn({task.begin, middle});
      context.spawn({middle, task.end});
      return;
    }
    for (std::uint64_t index = task.begin; index < task.end; ++index) {
      context.emit(structures::make_structure(index, step_count));
    }
    context.add(task.end - task.begin);
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<StructureSearch>(argc, argv);
}
