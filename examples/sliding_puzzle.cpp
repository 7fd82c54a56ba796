// Counts the reachable positions of a sliding puzzle with n cells. With all tiles numbered there are n! / 2,
// such as 181,440 for 3 x 3. With k < n - 2 numbered tiles, as in a pattern database, there are
// n! / (n - k - 1)!, such as 518,918,400 for 4 x 4 and k = 7.
#include <lifeline/lifeline.hpp>

struct SlidingPuzzle {
  int row_count = 0;
  int column_count = 0;
  int numbered_tile_count = 15;

  // Four bits for each cell: 0 is the gap, and 15 a tile without a number. The root task is 0.
  using Task = std::uint64_t;
  using Result = std::uint64_t;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("row_count", "Rows", row_count, 2, 8);
    arguments.add("column_count", "Columns", column_count, 2, 8);
    arguments.add("--numbered-tiles", "The other tiles are all alike", numbered_tile_count, 0, 15);
  }

  void validate() const {
    if (row_count * column_count > 16) {
      throw lifeline::InputError("row_count * column_count must be at most 16");
    }
  }

  [[nodiscard]] static Task make_root() { return 0; }

  [[nodiscard]] Task make_solved_board() const {
    Task board = 0;
    for (int cell = 1; cell < row_count * column_count; ++cell) {
      board |= static_cast<Task>(cell <= numbered_tile_count ? cell : 15) << (4 * cell);
    }
    return board;
  }

  void execute(Task board, lifeline::Context<SlidingPuzzle>& context) const {
    if (board == make_root()) {
      return context.spawn_unique(make_solved_board(), make_solved_board());
    }
    context.add(1);
    const int gap =
        std::countr_zero(~(board | board >> 1U | board >> 2U | board >> 3U) & 0x1111111111111111U) / 4;
    const auto slide_tile = [&](bool is_on_board, int cell) {
      if (is_on_board) {
        const Task tile = (board >> (4 * cell)) & 15U;
        const Task next_board = board ^ (tile << (4 * cell)) ^ (tile << (4 * gap));
        context.spawn_unique(next_board, next_board);  // Of all tasks with this key, exactly one runs.
      }
    };
    slide_tile(gap % column_count > 0, gap - 1);
    slide_tile(gap % column_count < column_count - 1, gap + 1);
    slide_tile(gap >= column_count, gap - column_count);
    slide_tile(gap < (row_count - 1) * column_count, gap + column_count);
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<SlidingPuzzle>(argc, argv);
}
