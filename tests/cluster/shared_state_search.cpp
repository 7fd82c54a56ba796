// Rounds of equal tasks that can load the CPU, the network and the shared objects, for tests and benchmarks
// of slow and small nodes. Each round returns its task count.
#include <chrono>
#include <ctime>
#include <lifeline/lifeline.hpp>
#include <thread>

namespace {

using Integer = std::uint64_t;

std::chrono::nanoseconds get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// Its size grows with the number of additions, so combining them saves nothing.
struct Concatenation {
  std::string bytes;
  void combine(const Concatenation& other) { bytes += other.bytes; }
};

struct SharedStateSearch {
  Integer task_count = 1'000'000'000;
  Integer round_count = 1;
  Integer sleep_us = 0;
  Integer step_count = 1;
  Integer compute_us = 0;
  Integer value_size = 0;
  Integer key_count = 1000;
  Integer addend_size = 0;
  bool counts_tasks = false;

  struct Round {
    Integer index = 0;
  };
  /// Runs index `begin`, and spawns the rest of the interval.
  struct Task {
    Integer begin = 0;
    Integer end = 0;
  };
  using Result = Integer;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--task-count", "The number of tasks in each round", task_count, 1);
    arguments.add("--rounds", "The number of rounds", round_count, 1);
    arguments.add("--sleep-us", "The time that each task sleeps", sleep_us);
    arguments.add("--steps", "Repeats the sleep, so that a stopped process falls behind", step_count);
    arguments.add("--compute-us", "The CPU time of each task", compute_us);
    arguments.add("--value-size", "The size of the table value that each task inserts", value_size);
    arguments.add("--key-count", "The number of distinct table keys", key_count, 1);
    arguments.add("--addend-size", "The bytes that each task adds to an accumulator", addend_size);
    arguments.add_flag("--count-tasks", "Counts the tasks of each Unix second in the object task_counts",
                       counts_tasks);
  }

  [[nodiscard]] Task make_root() const { return {0, task_count}; }

  void execute(const Task& task, lifeline::Context<SharedStateSearch>& context) const {
    for (Integer step = 0; step < step_count; ++step) {
      std::this_thread::sleep_for(std::chrono::microseconds(sleep_us));
    }
    const auto end_time = get_thread_cpu_time() + std::chrono::microseconds(compute_us);
    while (get_thread_cpu_time() < end_time) {
    }
    if (value_size > 0) {
      lifeline::GlobalRef<lifeline::Table<Integer, std::string>>("values").get_or_insert(
          context, task.begin % key_count, std::string(value_size, 'v'));
    }
    if (addend_size > 0) {
      lifeline::GlobalRef<lifeline::Accumulator<Concatenation>>("addends", task.begin)
          .add(context, Concatenation{std::string(addend_size, 'a')});
    }
    if (counts_tasks) {
      lifeline::GlobalRef<lifeline::Accumulator<lifeline::Histogram<Integer>>>("task_counts")
          .add(context, static_cast<Integer>(std::time(nullptr)));
    }
    context.add(1);
    const Integer middle = (task.begin + 1 + task.end) / 2;
    for (const Task child : {Task{task.begin + 1, middle}, Task{middle, task.end}}) {
      if (child.begin < child.end) {
        context.spawn(child);
      }
    }
  }

  [[nodiscard]] std::optional<Round> set_up_next_round(const Round& round, const Result& /*result*/,
                                                       lifeline::SetupContext& /*context*/) const {
    return round.index + 1 < round_count ? std::optional(Round{round.index + 1}) : std::nullopt;
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<SharedStateSearch>(argc, argv);
}
