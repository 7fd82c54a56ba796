// What the limits and the peers share: the command line, the two searches and the output.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <utility>

#include "kernel.hpp"

namespace peers {

struct Options {
  uts::TreeParameters tree_parameters;
  uts::Kernel kernel = uts::Kernel::avx512;
  int thread_count = 1;
  int board_size = 0;  ///< If not 0, the search is N-Queens instead of UTS.
};

/// Exits with a message if the arguments are invalid.
Options parse_options(int argc, char** argv);

/// Prints a result document with the field names of a search program. `elapsed_seconds` starts at
/// construction.
class ResultPrinter {
 public:
  void print_result(const uts::TreeStatistics& statistics) const {
    print_result(statistics, statistics.task_count);
  }
  void print_result(const uts::TreeStatistics& statistics, std::uint64_t executed_task_count) const;
  void print_result(std::uint64_t solution_count) const;

 private:
  [[nodiscard]] double get_elapsed_seconds() const;

  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

/// A UTS search with the frame stack and the kernels of lifeline-uts.
class TreeSearch {
 public:
  explicit TreeSearch(const Options& options)
      : tree_(options.tree_parameters), kernel_(uts::select_kernel(options.kernel)) {}

  /// Adds the root to `statistics`, and returns the stack of its children.
  [[nodiscard]] uts::FrameStack visit_root(uts::TreeStatistics& statistics) const;

  /// Searches for about 25 µs, or until `stack` is empty.
  void run_slice(uts::FrameStack& stack, uts::TreeStatistics& statistics) const;

 private:
  uts::Tree tree_;
  uts::Kernel kernel_;
};

/// Lazy task creation for a task library: a task searches a whole stack, and spawns half of it only while no
/// more tasks exist than threads. One library task for each tree node would cost as much as the scalar hash.
class LazySplitter {
 public:
  explicit LazySplitter(const Options& options) : search_(options), thread_count_(options.thread_count) {}

  [[nodiscard]] const TreeSearch& get_search() const { return search_; }

  /// The body of a task. `spawn_task(FrameStack)` must spawn a task that calls this function.
  uts::TreeStatistics search_stack(uts::FrameStack stack, const auto& spawn_task) {
    uts::TreeStatistics statistics;
    while (stack.get_size() > 0) {
      search_.run_slice(stack, statistics);
      if (task_count_.load(std::memory_order_relaxed) <= thread_count_) {
        if (uts::FrameStack half = stack.split_off(); half.get_size() > 0) {
          ++task_count_;
          spawn_task(std::move(half));
        }
      }
    }
    --task_count_;
    return statistics;
  }

 private:
  TreeSearch search_;
  int thread_count_;
  alignas(64) std::atomic<int> task_count_ = 1;
};

/// A task of examples/n_queens.cpp.
struct Board {
  std::uint32_t free_columns, left_diagonals, right_diagonals;

  static Board make_root(int size) { return {~0U >> (32 - size), 0, 0}; }

  [[nodiscard]] std::uint64_t get_solution_count() const { return free_columns == 0 ? 1 : 0; }

  void visit_children(const auto& visit_child) const {
    for (std::uint32_t safe = free_columns & ~(left_diagonals | right_diagonals); safe != 0;
         safe &= safe - 1) {
      const std::uint32_t queen = safe & -safe;
      visit_child(
          Board{free_columns ^ queen, (left_diagonals | queen) << 1U, (right_diagonals | queen) >> 1U});
    }
  }
};

}  // namespace peers
