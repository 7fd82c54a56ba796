// A search whose objects run user code. All control files are in the working directory.
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <lifeline/lifeline.hpp>
#include <stdexcept>
#include <string>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Integer = std::uint64_t;

/// Saturates at `max_value`, which `make_search` sets.
struct SaturatingCount {
  static inline std::atomic<Integer> max_value = 0;
  Integer value = 0;

  void combine(const SaturatingCount& other) { value = std::min(value + other.value, max_value.load()); }
};

/// Adds 1 to each of 64 accumulators, and reports their sum.
struct SaturatingProblem {
  struct Search {
    using Task = int;
    using Result = Integer;
    using Count = lifeline::GlobalRef<lifeline::Accumulator<SaturatingCount>>;
    static constexpr int accumulator_count = 64;
    static inline int leaf_count = 0;

    [[nodiscard]] static Task make_root() { return 0; }

    /// A `task` above 0 is the leaf count of a subtree, which only takes time.
    static void execute(Task task, lifeline::Context<Search>& context) {
      if (task > 1) {
        context.spawn(task / 2);
        context.spawn(task - (task / 2));
        return;
      }
      if (task == 1) {
        std::this_thread::sleep_for(5ms);
        return;
      }
      if (leaf_count > 0) {
        context.spawn(Task{leaf_count});
      }
      for (int index = 0; index < accumulator_count; ++index) {
        Count("count", index).add(context, SaturatingCount{1});
      }
    }

    static Integer report(Result /*result*/, lifeline::SetupContext& context) {
      Integer sum = 0;
      for (int index = 0; index < accumulator_count; ++index) {
        sum += Count("count", index).read(context).value;
      }
      return sum;
    }
  };

  int leaf_count = 0;
  int construction_ms = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--leaf-count", "Number of tasks that take 5 ms", leaf_count);
    arguments.add("--construction-ms", "Duration of make_search", construction_ms);
  }

  [[nodiscard]] static auto get_derived_data() {
    return std::tuple(SaturatingCount::max_value.load(), Search::leaf_count);
  }

  /// Creates the file `constructing-PID`, waits while the file `block` exists, and fails if `throw` or
  /// `abort` does.
  [[nodiscard]] Search make_search() const {
    std::ofstream("constructing-" + std::to_string(::getpid())) << '\n';
    while (std::filesystem::exists("block")) {
      std::this_thread::sleep_for(5ms);
    }
    if (std::filesystem::exists("throw")) {
      throw std::runtime_error("the file `throw` exists");
    }
    if (std::filesystem::exists("abort")) {
      std::abort();
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(construction_ms));
    Search::leaf_count = leaf_count;
    const char* const text = std::getenv("MAX_VALUE");  // NOLINT(concurrency-mt-unsafe)
    SaturatingCount::max_value = text != nullptr ? std::stoull(text) : 1;
    return {};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<SaturatingProblem>(argc, argv);
}
