// A root whose children are long tasks: each sleeps, or waits for a child process. Every leaf is worth 1, and
// a leaf whose child process was killed computes 1000.
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <stdexcept>
#include <string>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

constexpr std::int64_t killed_child_value = 1000;

struct LongTaskSearch {
  struct Task {
    std::uint32_t index = 0;  ///< 0 for the root.
    std::uint32_t remaining_ms = 0;
  };
  using Result = std::int64_t;

  std::string mode;
  std::uint32_t leaf_count = 0;
  std::uint32_t duration_ms = 0;
  std::string log_path;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("mode",
                  "sleep; yield, which checks is_leaving(); or what a leaf does with the value of its child "
                  "process: count, throw, exit, table or propose",
                  mode);
    arguments.add("leaf_count", "The number of long tasks", leaf_count);
    arguments.add("duration_ms", "The duration of each", duration_ms);
    arguments.add("log", "Each start of a leaf appends its pid and remaining time to this file", log_path);
  }

  [[nodiscard]] static Task make_root() { return {}; }

  void execute(const Task& task, lifeline::Context<LongTaskSearch>& context) const {
    if (task.index == 0) {
      for (std::uint32_t index = 1; index <= leaf_count; ++index) {
        context.spawn({index, duration_ms});
      }
      return;
    }
    std::ofstream(log_path, std::ios::app) << ::getpid() << ' ' << task.remaining_ms << '\n';
    if (mode == "sleep" || mode == "yield") {
      sleep_in_steps(task, context);
    } else {
      use_value(task, run_child_process(), context);
    }
  }

  void sleep_in_steps(Task task, lifeline::Context<LongTaskSearch>& context) const {
    using std::chrono::milliseconds;
    const auto end_time = std::chrono::steady_clock::now() + milliseconds(task.remaining_ms);
    for (auto now = std::chrono::steady_clock::now(); now < end_time;
         now = std::chrono::steady_clock::now()) {
      if (mode == "yield" && context.is_leaving()) {
        context.spawn({task.index, static_cast<std::uint32_t>((end_time - now) / milliseconds(1))});
        return;
      }
      std::this_thread::sleep_for(milliseconds(5));
    }
    context.add(1);
  }

  /// With popen(), the shell survives the signal and exits 0, like a solver that prints what it has found.
  [[nodiscard]] std::int64_t run_child_process() const {
    const std::string sleep_command = "sleep " + std::to_string(duration_ms) + "e-3";
    if (mode != "table") {
      return std::system(sleep_command.c_str()) == 0 ? 1 : killed_child_value;
    }
    FILE* const output = ::popen(("trap : TERM; " + sleep_command + " && echo done; exit 0").c_str(), "re");
    const bool has_output = std::fgetc(output) != EOF;
    ::pclose(output);
    return has_output ? 1 : killed_child_value;
  }

  void use_value(const Task& task, std::int64_t value, lifeline::Context<LongTaskSearch>& context) const {
    if (value != 1 && mode == "throw") {
      throw std::runtime_error("the child process failed");
    }
    if (value != 1 && mode == "exit") {
      std::exit(1);
    }
    if (mode == "table") {
      value = lifeline::GlobalRef<lifeline::Table<std::uint32_t, std::int64_t>>("values").get_or_insert(
          context, task.index, value);
    } else if (mode == "propose") {
      const lifeline::GlobalRef<lifeline::MaximumRecord<std::int64_t, int>> bound("incumbent");
      bound.propose(context, value, 0);
      value = std::max(value, bound.get_cached_bound(context));
    }
    context.add(value);
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<LongTaskSearch>(argc, argv);
}
