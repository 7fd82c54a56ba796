// A search of many rounds. In each, the tasks minimize a hash of their index with a MinimumRecord, and the
// set-up code reads the record and compares it with the tasks' own minimum. The result has the mean time of a
// round after the first tenth of them, by the clock of the nodes that ran the set-up code.
#include <chrono>
#include <lifeline/lifeline.hpp>
#include <numeric>
#include <stdexcept>

#include "cpu_time.hpp"

namespace {

double get_unix_time_ms() {
  return std::chrono::duration<double, std::milli>(std::chrono::system_clock::now().time_since_epoch())
      .count();
}

struct RoundSearch {
  std::uint64_t round_count = 1000;
  std::uint64_t task_count = 1;
  std::uint64_t task_duration_us = 0;
  bool has_no_record = false;

  using Record = lifeline::GlobalRef<lifeline::MinimumRecord<std::uint64_t, std::uint64_t>>;

  /// The task with index `begin`, and the root of the others before `end`.
  struct Task {
    std::uint64_t begin, end;
  };
  struct Result {
    lifeline::Sum<> task_count;
    lifeline::Minimum<std::uint64_t> cost;
  };
  struct Round {
    std::uint64_t index = 0;
    Record record;
    double start_time_ms = 0;
  };
  struct Report {
    std::uint64_t round_count;
    double round_ms;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--round-count", "Number of rounds", round_count, 2);
    arguments.add("--task-count", "Number of tasks in a round", task_count, 1);
    arguments.add("--task-duration-us", "Thread CPU time of a task", task_duration_us);
    arguments.add_flag("--no-record", "Use no shared object", has_no_record);
  }

  static Round set_up(lifeline::SetupContext& /*context*/) { return {.record = Record("best", 0)}; }

  [[nodiscard]] Task make_root() const { return {0, task_count}; }

  void execute(const Task& task, lifeline::Context<RoundSearch>& context) const {
    if (task_duration_us > 0) {
      const uts::CpuTimeScope scope{std::chrono::microseconds(task_duration_us)};
    }
    const Round& round = context.get_round();
    const std::uint64_t cost = ((round.index * task_count) + task.begin + 1) * 0x9E3779B97F4A7C15U >> 1U;
    if (!has_no_record && cost < round.record.get_cached_bound(context)) {
      round.record.propose(context, cost, task.begin);
    }
    context.add({{1}, {cost}});
    const std::uint64_t middle = std::midpoint(task.begin + 1, task.end);
    for (const Task child : {Task{task.begin + 1, middle}, Task{middle, task.end}}) {
      if (child.begin < child.end) {
        context.spawn(child);
      }
    }
  }

  std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                         lifeline::SetupContext& context) const {
    if (result.task_count.value != task_count ||
        (!has_no_record && round.record.read(context).value != result.cost.value)) {
      throw std::runtime_error("the record or the task count of a round is wrong");
    }
    const std::uint64_t index = round.index + 1;
    if (index == round_count) {
      return std::nullopt;
    }
    return Round{index, Record("best", index),
                 index <= get_warm_up_count() ? get_unix_time_ms() : round.start_time_ms};
  }

  [[nodiscard]] Report report(const Round& round, const Result& /*result*/) const {
    return {round_count, (get_unix_time_ms() - round.start_time_ms) /
                             static_cast<double>(round_count - get_warm_up_count())};
  }

  [[nodiscard]] std::uint64_t get_warm_up_count() const { return (round_count + 9) / 10; }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<RoundSearch>(argc, argv);
}
