// A search whose timing a test controls through files in a directory, so that a fault always happens while
// the job runs, on any number of cores. controlled_search.py is the other side of this protocol.
//
//   accelerate     Once it exists, tasks no longer sleep.
//   release        The final task, which is at the bottom of the root's stack, ends only once it exists.
//   final-task     The final task appends "started PID" and "ended PID" to it.
//   PID.block.N    One task of process PID renames it to PID.blocked.N, and then lasts 10 s.
//   PID.claims     Tasks of process PID append "+" before a claim, and "-" after it.
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <string>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

constexpr std::chrono::seconds long_task_duration(10);
constexpr int max_long_task_count = 2;

std::atomic<bool> is_accelerated = false;
std::atomic<int> final_task_start_count = 0;

struct ControlledSearch {
  /// Visits index `begin`, and spawns the rest of the interval. Index 1 is the final task.
  struct Task {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  struct Result {
    lifeline::Sum<> task_count;
    lifeline::WrappingSum<> square_sum;
  };

  std::string control_directory;
  std::uint64_t task_count = 2;
  std::uint32_t task_sleep_us = 0;
  std::uint64_t claim_period = 0;
  std::string final_action;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--control-directory", "The directory of the control files", control_directory);
    arguments.add("--task-count", "The number of tasks", task_count, 2);
    arguments.add("--task-sleep-us", "The duration of a task before acceleration", task_sleep_us);
    arguments.add("--claim-period", "Before acceleration, one task in this many makes a claim", claim_period);
    arguments.add("--final-action", "What the final task does once released: throw or crash", final_action);
  }

  [[nodiscard]] Task make_root() const { return {0, task_count}; }

  void execute(const Task& task, lifeline::Context<ControlledSearch>& context) const {
    context.add({{1}, {task.begin * task.begin}});
    if (task.begin == 1) {
      run_final_task();
      return;
    }
    if (!is_accelerated) {
      delay_task();
      if (claim_period > 0 && task.begin % claim_period == 0) {
        claim_index(task.begin, context);
      }
    }
    std::uint64_t begin = task.begin + 1;
    if (task.begin == 0) {
      context.spawn({1, ++begin});
    }
    const std::uint64_t middle = begin + (task.end - begin) / 2;
    for (const Task child : {Task{begin, middle}, Task{middle, task.end}}) {
      if (child.begin < child.end) {
        context.spawn(child);
      }
    }
  }

  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const {
    return std::filesystem::path(control_directory) / name;
  }

  void delay_task() const {
    for (int index = 0; index < max_long_task_count; ++index) {
      const auto get_request_path = [&](const std::string& state) {
        return get_path(std::to_string(getpid()) + "." + state + "." + std::to_string(index));
      };
      std::error_code error;
      std::filesystem::rename(get_request_path("block"), get_request_path("blocked"), error);
      if (!error) {
        std::this_thread::sleep_for(long_task_duration);
      }
    }
    std::this_thread::sleep_for(std::chrono::microseconds(task_sleep_us));
    if (std::filesystem::exists(get_path("accelerate"))) {
      is_accelerated = true;
    }
  }

  void claim_index(std::uint64_t index, lifeline::Context<ControlledSearch>& context) const {
    const std::filesystem::path path = get_path(std::to_string(getpid()) + ".claims");
    thread_local std::uint64_t scratch_index = 0;
    scratch_index = index;
    std::ofstream(path, std::ios::app) << '+';
    const lifeline::GlobalRef<lifeline::Table<std::uint64_t, std::uint64_t>> owners("owners");
    const bool is_owner = owners.claim(context, index, index);
    std::ofstream(path, std::ios::app) << '-';
    if (!is_owner || scratch_index != index) {
      throw std::runtime_error("a claim failed, or thread_local data changed during it");
    }
  }

  void record_final_task(const std::string& state) const {
    std::ofstream(get_path("final-task"), std::ios::app) << state << ' ' << getpid() << '\n';
  }

  void run_final_task() const {
    const int start_count = ++final_task_start_count;
    record_final_task("started");
    while (!std::filesystem::exists(get_path("release"))) {
      if (start_count != final_task_start_count) {
        return;  // This node was fenced and has received the task again, so this execution is discarded.
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    if (final_action == "throw") {
      throw std::runtime_error("exception of the final task");
    }
    if (final_action == "crash") {
      std::raise(SIGSEGV);
    }
    record_final_task("ended");
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ControlledSearch>(argc, argv);
}
