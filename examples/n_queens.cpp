// Counts the placements of `size` queens on a `size` x `size` board in which no queen attacks another.
#include <lifeline/lifeline.hpp>

struct NQueens {
  int size = 0;

  struct Task {
    std::uint32_t free_columns, left_diagonals, right_diagonals;  // Bit masks for the next row.
  };
  using Result = std::uint64_t;  // Numbers are combined by addition.

  void declare_arguments(lifeline::Arguments& arguments) { arguments.add("size", "Board size", size, 1, 32); }

  [[nodiscard]] Task make_root() const { return {~0U >> (32 - size), 0, 0}; }

  static void execute(const Task& task, lifeline::Context<NQueens>& context) {
    const auto [columns, left, right] = task;
    context.add(columns == 0 ? 1 : 0);
    for (std::uint32_t safe = columns & ~(left | right); safe != 0; safe &= safe - 1) {
      const std::uint32_t queen = safe & -safe;
      context.spawn({columns ^ queen, (left | queen) << 1U, (right | queen) >> 1U});
    }
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<NQueens>(argc, argv);
}
