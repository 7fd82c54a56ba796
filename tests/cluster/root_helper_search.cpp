// Counts 16 leaves. `make_root` and the tasks call one helper function, whose state outside the search does
// not depend on the problem. The variable NOT_THREAD_SAFE selects `is_thread_safe = false`.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <fstream>
#include <lifeline/lifeline.hpp>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int root_height = 4;

std::string make_scratch_path() {
  return "solver-" + std::to_string(::getpid());
}

/// Stands for a solver that names its scratch file in its first call. Returns 0 if another process named it.
long run_solver() {
  static const std::string scratch_path = make_scratch_path();
  return scratch_path == make_scratch_path() ? 1 : 0;
}

template <bool IsThreadSafe>
struct Leaves {
  static constexpr bool is_thread_safe = IsThreadSafe;

  using Task = int;  ///< The height of the subtree.
  using Result = long;

  bool has_solver = false;
  bool has_table = false;
  bool has_map = false;
  bool has_mapping = false;
  bool has_log = false;
  bool has_scratch = false;
  bool has_random_input = false;
  bool has_random_root = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add_flag("--solver", "The helper calls a solver with a scratch file", has_solver);
    arguments.add_flag("--table", "The helper has a constant table", has_table);
    arguments.add_flag("--map", "The helper has a constant map", has_map);
    arguments.add_flag("--mapping", "`make_root` maps a file into a static variable", has_mapping);
    arguments.add_flag("--log", "Each leaf waits for 100 ms, and appends a byte to the file `leaves`",
                       has_log);
    arguments.add_flag("--scratch", "The helper has thread_local scratch memory", has_scratch);
    arguments.add_flag("--random-input", "`validate` calls `rand`", has_random_input);
    arguments.add_flag("--random-root", "`make_root` calls `rand`", has_random_root);
  }

  void validate() const {
    if (has_random_input) {
      std::ignore = std::rand();  // NOLINT(concurrency-mt-unsafe, cert-msc*)
    }
  }

  /// Returns 1.
  [[nodiscard]] long compute_weight() const {
    long weight = has_solver ? run_solver() : 1;
    if (has_table) {
      static const std::vector<long> table(64, 1);
      weight *= table.back();
    }
    if (has_map) {
      static const std::map<int, long> units{{0, 1}};
      weight *= units.at(0);
    }
    if (has_scratch) {
      thread_local std::vector<long> scratch;
      scratch.assign(64, 1);
      weight *= scratch.back();
    }
    return weight;
  }

  [[nodiscard]] Task make_root() const {
    if (has_mapping) {
      static std::vector<const void*> mappings;
      mappings.push_back(
          ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, ::open("/proc/self/exe", O_RDONLY | O_CLOEXEC), 0));
    }
    if (has_random_root) {
      std::ignore = std::rand();  // NOLINT(concurrency-mt-unsafe, cert-msc*)
    }
    return root_height * static_cast<int>(compute_weight());
  }

  void execute(Task task, lifeline::Context<Leaves>& context) const {
    if (task == 0) {
      if (has_log) {
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
        std::ofstream("leaves", std::ios::app) << '+';
      }
      return context.add(compute_weight());
    }
    context.spawn(task - 1);
    context.spawn(task - 1);
  }
};

}  // namespace

int main(int argc, char** argv) {
  const bool is_thread_safe = std::getenv("NOT_THREAD_SAFE") == nullptr;  // NOLINT(concurrency-mt-unsafe)
  return is_thread_safe ? lifeline::run_main<Leaves<true>>(argc, argv)
                        : lifeline::run_main<Leaves<false>>(argc, argv);
}
