// Each task reads a cached bound and adds to one of 20,000 Zipf-chosen accumulators, and one task in a
// hundred also makes a linearizable read. The job fails unless the accumulators end up equal to the tasks'
// own sums.
#include <algorithm>
#include <lifeline/global_ref.hpp>
#include <lifeline/lifeline.hpp>
#include <numeric>
#include <random>
#include <stdexcept>

#include "cpu_time.hpp"

namespace {

constexpr std::uint64_t accumulator_count = 20'000;

using Counter = lifeline::GlobalRef<lifeline::Accumulator<std::uint64_t>>;

/// Returns key k with a probability proportional to 1 / (k + 1).
std::uint64_t draw_key(std::uint64_t task_index) {
  thread_local auto distribution = [] {
    std::vector<double> weights;
    for (std::uint64_t key = 0; key < accumulator_count; ++key) {
      weights.push_back(1.0 / static_cast<double>(key + 1));
    }
    return std::discrete_distribution<std::uint64_t>(weights.begin(), weights.end());
  }();
  std::minstd_rand generator(static_cast<std::uint32_t>((task_index * 0x9E3779B97F4A7C15U) >> 33U));
  return distribution(generator);
}

struct ReferenceTraffic {
  std::uint64_t task_count = 100'000;
  std::uint64_t task_duration_us = 276;
  std::uint64_t read_period = 100;

  /// The task with index `begin`, and the root of the others before `end`.
  struct Task {
    std::uint64_t begin, end;
  };
  struct Result {
    lifeline::Sum<> task_count;
    lifeline::WrappingSum<> key_sum;
  };
  using Round = bool;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--task-count", "Number of tasks", task_count, 1);
    arguments.add("--task-duration-us", "Thread CPU time of a task's own work", task_duration_us);
    arguments.add("--read-period", "One task in this many makes a linearizable read", read_period, 1);
  }

  [[nodiscard]] Task make_root() const { return {0, task_count}; }

  void execute(const Task& task, lifeline::Context<ReferenceTraffic>& context) const {
    static const lifeline::GlobalRef<lifeline::MinimumRecord<std::int64_t>> bound("incumbent");
    std::uint64_t key = 0;
    {
      const uts::CpuTimeScope scope{std::chrono::microseconds(task_duration_us)};
      key = draw_key(task.begin);
    }
    // Few tasks improve the bound, as in a real search.
    if (const auto cost = static_cast<std::int64_t>(accumulator_count - key);
        cost < bound.get_cached_bound(context)) {
      bound.propose(context, cost);
    }
    const Counter counter("counter", key);
    counter.add(context, std::uint64_t{1});
    if (task.begin % read_period == 0 && counter.read(context) > task_count) {
      throw std::runtime_error("an accumulator exceeds the task count");
    }
    context.add({{1}, {key}});
    const std::uint64_t middle = std::midpoint(task.begin + 1, task.end);
    for (const Task child : {Task{task.begin + 1, middle}, Task{middle, task.end}}) {
      if (child.begin < child.end) {
        context.spawn(child);
      }
    }
  }

  static std::optional<Round> set_up_next_round(Round /*round*/, const Result& result,
                                                lifeline::SetupContext& context) {
    std::vector<Counter> counters;
    for (std::uint64_t key = 0; key < accumulator_count; ++key) {
      counters.emplace_back("counter", key);
    }
    Result sums;
    std::uint64_t key = 0;
    for (const std::uint64_t count : lifeline::read_all(context, counters)) {
      sums.task_count.add(count);
      sums.key_sum.add(count * key++);
    }
    if (sums.task_count.value != result.task_count.value || sums.key_sum.value != result.key_sum.value) {
      throw std::runtime_error("the accumulators differ from the tasks' sums");
    }
    return std::nullopt;
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ReferenceTraffic>(argc, argv);
}
