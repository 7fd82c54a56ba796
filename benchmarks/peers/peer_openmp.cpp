// OpenMP tasks: UTS with lazy task creation, and N-Queens with one task for each tree node.
#include <memory>

#include "peer_support.hpp"

namespace {

thread_local uts::TreeStatistics thread_statistics;
thread_local std::uint64_t thread_solution_count = 0;

void spawn_task(peers::LazySplitter* splitter, uts::FrameStack stack) {
  const auto owned_stack = std::make_shared<uts::FrameStack>(std::move(stack));
#pragma omp task firstprivate(splitter, owned_stack)
  {
    const uts::TreeStatistics statistics = splitter->search_stack(
        std::move(*owned_stack), [splitter](uts::FrameStack half) { spawn_task(splitter, std::move(half)); });
    thread_statistics.combine(statistics);
  }
}

void count_solutions(peers::Board board) {
  thread_solution_count += board.get_solution_count();
  board.visit_children([](peers::Board child) {
#pragma omp task firstprivate(child)
    count_solutions(child);
  });
}

}  // namespace

int main(int argc, char** argv) {
  const peers::Options options = peers::parse_options(argc, argv);
  const peers::ResultPrinter printer;
  peers::LazySplitter splitter(options);
  uts::TreeStatistics statistics;
  std::uint64_t solution_count = 0;
#pragma omp parallel num_threads(options.thread_count)
  {
    // The barrier at the end of `single` waits for all tasks.
#pragma omp single
    if (options.board_size > 0) {
      count_solutions(peers::Board::make_root(options.board_size));
    } else {
      spawn_task(&splitter, splitter.get_search().visit_root(statistics));
    }
#pragma omp critical
    {
      statistics.combine(thread_statistics);
      solution_count += thread_solution_count;
    }
  }
  if (options.board_size > 0) {
    printer.print_result(solution_count);
  } else {
    printer.print_result(statistics);
  }
}
