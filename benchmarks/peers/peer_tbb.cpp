// oneTBB: UTS with lazy task creation, and N-Queens with one task for each tree node.
#include <oneapi/tbb/combinable.h>
#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/task_group.h>

#include <memory>

#include "peer_support.hpp"

namespace {

class TbbTreeSearch {
 public:
  explicit TbbTreeSearch(const peers::Options& options) : splitter_(options) {}

  uts::TreeStatistics search_tree() {
    uts::TreeStatistics total;
    spawn_task(splitter_.get_search().visit_root(total));
    group_.wait();
    statistics_.combine_each([&](const uts::TreeStatistics& statistics) { total.combine(statistics); });
    return total;
  }

 private:
  void spawn_task(uts::FrameStack stack) {
    group_.run([this, owned_stack = std::make_unique<uts::FrameStack>(std::move(stack))] {
      statistics_.local().combine(splitter_.search_stack(
          std::move(*owned_stack), [this](uts::FrameStack half) { spawn_task(std::move(half)); }));
    });
  }

  peers::LazySplitter splitter_;
  tbb::combinable<uts::TreeStatistics> statistics_;
  tbb::task_group group_;
};

void count_solutions(peers::Board board, tbb::task_group& group, std::atomic<std::uint64_t>& count) {
  if (board.get_solution_count() > 0) {
    ++count;
  }
  board.visit_children(
      [&](peers::Board child) { group.run([&, child] { count_solutions(child, group, count); }); });
}

}  // namespace

int main(int argc, char** argv) {
  const peers::Options options = peers::parse_options(argc, argv);
  const tbb::global_control parallelism(tbb::global_control::max_allowed_parallelism, options.thread_count);
  const peers::ResultPrinter printer;
  if (options.board_size == 0) {
    printer.print_result(TbbTreeSearch(options).search_tree());
    return 0;
  }
  std::atomic<std::uint64_t> count = 0;
  tbb::task_group group;
  group.run_and_wait([&] { count_solutions(peers::Board::make_root(options.board_size), group, count); });
  printer.print_result(count);
}
