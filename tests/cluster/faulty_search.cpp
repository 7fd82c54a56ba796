// A binary tree in which one leaf, or the report of the result, fails in a chosen way.
#include <sys/mman.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <stdexcept>
#include <string>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

constexpr std::uint32_t leaf_count = 1024;

std::uint64_t recurse_without_end(const volatile std::uint64_t& depth) {
  const volatile std::uint64_t next_depth = depth + 1;
  return depth == UINT64_MAX ? 0 : recurse_without_end(next_depth) + next_depth;
}

/// Makes 256 MiB resident within about 3 s, and never returns.
[[noreturn]] void allocate_memory() {
  for (int mib_count = 0;; ++mib_count) {
    if (mib_count < 256 && ::mmap(nullptr, 1 << 20, PROT_READ | PROT_WRITE,
                                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0) == MAP_FAILED) {
      throw std::bad_alloc();
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

struct FaultySearch {
  using Task = std::uint32_t;  // The index in a binary heap.
  using Result = std::uint64_t;

  std::string fault;
  std::string trigger_path;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("fault", "throw, segfault, overflow, abort, exit, allocate, propose, report or slow_report",
                  fault);
    arguments.add("trigger", "The faulty leaf waits for this file, and succeeds if it is a directory",
                  trigger_path);
  }

  [[nodiscard]] static Task make_root() { return 1; }

  void execute(const Task& task, lifeline::Context<FaultySearch>& context) const {
    if (task < leaf_count) {
      context.spawn(2 * task);
      context.spawn((2 * task) + 1);
      return;
    }
    if (task == leaf_count) {
      run_faulty_leaf();
      if (fault == "propose") {
        propose_bounds(context);
      }
    }
    context.add(1);
  }

  [[nodiscard]] Result report(const Result& result) const {
    if (fault == "report") {
      throw std::runtime_error("exception of report");
    }
    if (fault == "slow_report") {
      std::this_thread::sleep_for(std::chrono::seconds(5));
    }
    return result;
  }

  /// Improves a bound a million times, and then creates TRIGGER.proposed.
  void propose_bounds(lifeline::Context<FaultySearch>& context) const {
    const lifeline::GlobalRef<lifeline::MaximumRecord<int, int>> bound("incumbent");
    for (int value = 0; value <= 1'000'000; ++value) {
      bound.propose(context, value, value);
    }
    std::filesystem::create_directory(trigger_path + ".proposed");
  }

  void run_faulty_leaf() const {
    while (!std::filesystem::exists(trigger_path)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    if (std::filesystem::is_directory(trigger_path)) {
      return;
    }
    if (fault == "throw") {
      throw std::runtime_error("exception of the leaf");
    }
    if (fault == "segfault") {
      *static_cast<volatile char*>(::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 1;
    } else if (fault == "overflow") {
      volatile std::uint64_t depth = 0;
      depth = recurse_without_end(depth);
    } else if (fault == "abort") {
      std::abort();
    } else if (fault == "exit") {
      std::exit(0);
    } else if (fault == "allocate") {
      allocate_memory();
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<FaultySearch>(argc, argv);
}
