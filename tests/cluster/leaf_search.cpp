// Visits the leaves 0 to leaf_count - 1 of a binary tree and emits each one. Can be given a typical defect.
#include <atomic>
#include <chrono>
#include <cstdint>
#include <string>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

/// The defect "global": the leaves that this process has visited.
std::atomic<std::uint64_t> visit_count = 0;

struct LeafSummary {
  std::uint64_t leaf_count = 0;
  std::uint64_t order_hash = 0;  ///< Zero, except with the defect "combine".
  double harmonic_sum = 0;       ///< Depends on the order of the additions in its last bits.

  void combine(const LeafSummary& other) {
    order_hash = (3 * order_hash) + other.order_hash;
    leaf_count += other.leaf_count;
    harmonic_sum += other.harmonic_sum;
  }
};

struct LeafSearch {
  static constexpr bool emits_solutions = true;

  struct Task {
    std::uint64_t begin, end;
  };
  using Result = LeafSummary;

  std::uint64_t leaf_count = 0;
  std::uint32_t sleep_us = 0;
  std::uint32_t padding_size = 0;
  std::string defect;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("leaf_count", "Number of leaves", leaf_count, 1);
    arguments.add("--sleep-us", "Duration of each 64th leaf", sleep_us);
    arguments.add("--padding", "Length of the text in each solution", padding_size);
    arguments.add("--defect", "global, global-emit, combine or silent", defect);
  }

  [[nodiscard]] Task make_root() const { return {0, leaf_count}; }

  void execute(const Task& task, lifeline::Context<LeafSearch>& context) const {
    if (const std::uint64_t middle = (task.begin + task.end) / 2; middle > task.begin) {
      context.spawn({middle, task.end});
      context.spawn({task.begin, middle});
      return;
    }
    if (task.begin % 64 == 0) {
      std::this_thread::sleep_for(std::chrono::microseconds(sleep_us));
    }
    const std::uint64_t label = defect.starts_with("global") ? visit_count++ : task.begin;
    context.add({.leaf_count = 1,
                 .order_hash = defect == "combine" ? task.begin : 0,
                 .harmonic_sum = 1 / static_cast<double>((defect == "global" ? label : task.begin) + 1)});
    if (defect != "silent") {
      context.emit(std::pair(defect == "global-emit" ? label : task.begin, std::string(padding_size, 'x')));
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<LeafSearch>(argc, argv);
}
