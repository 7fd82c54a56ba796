// The UTS kernel with no runtime and no load balancing. Each thread searches its own copy of the tree,
// until one thread has completed a copy. `statistics.task_count` counts the tasks of all threads.
#include <thread>
#include <vector>

#include "peer_support.hpp"

int main(int argc, char** argv) {
  const peers::Options options = peers::parse_options(argc, argv);
  const peers::TreeSearch search(options);
  const peers::ResultPrinter printer;
  std::atomic<bool> is_complete = false;
  std::atomic<std::uint64_t> executed_task_count = 0;
  uts::TreeStatistics complete_statistics;
  const auto search_copy = [&] {
    uts::TreeStatistics statistics;
    uts::FrameStack stack = search.visit_root(statistics);
    while (stack.get_size() > 0 && !is_complete) {
      search.run_slice(stack, statistics);
    }
    if (!is_complete.exchange(true)) {
      complete_statistics = statistics;
    }
    executed_task_count += statistics.task_count;
  };
  std::vector<std::jthread> threads;
  for (int index = 0; index < options.thread_count; ++index) {
    threads.emplace_back(search_copy);
  }
  threads.clear();
  printer.print_result(complete_statistics, executed_task_count);
}
