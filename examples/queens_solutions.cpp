// Lists the placements of `size` queens: `queens_solutions run --solutions queens.jsonl 12`.
#include <array>
#include <bit>
#include <lifeline/lifeline.hpp>
#include <span>

struct QueensSolutions {
  static constexpr bool emits_solutions = true;  // Adds the option --solutions FILE.

  int size = 0;

  struct Task {
    std::uint32_t free_columns, left_diagonals, right_diagonals;  // Bit masks for the next row.
    std::array<std::uint8_t, 20> columns;                         // Of the queens so far.
  };
  using Result = std::uint64_t;

  void declare_arguments(lifeline::Arguments& arguments) { arguments.add("size", "Board size", size, 1, 20); }

  [[nodiscard]] Task make_root() const { return {~0U >> (32 - size), 0, 0, {}}; }

  void execute(const Task& task, lifeline::Context<QueensSolutions>& context) const {
    auto [free, left, right, columns] = task;
    if (free == 0) {
      context.add(1);
      context.emit(std::span(columns).first(size));
    }
    for (std::uint32_t safe = free & ~(left | right); safe != 0; safe &= safe - 1) {
      const std::uint32_t queen = safe & -safe;
      columns.at(size - std::popcount(free)) = std::countr_zero(queen);
      context.spawn({free ^ queen, (left | queen) << 1U, (right | queen) >> 1U, columns});
    }
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<QueensSolutions>(argc, argv);
}
