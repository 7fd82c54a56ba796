// The workload of the promise check. promise_checks.py computes its result in closed form.
//
// Round 0 has one task for each index below task_count. A task sleeps, adds its index to an accumulator, and
// proposes a solution if it beats the cached bound. Every 256th task claims a key and reads it back. Every
// 16th spawns two keyed tasks, and at least three distant tasks share each such key. A few long tasks are
// each the only solution of a record of their own, so a rollback must not hide any. Round 1 has a single
// task, and carries the result and the values of the shared objects to the report.
#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "lifeline/lifeline.hpp"

namespace {

constexpr std::uint64_t accumulator_count = 64;
constexpr std::uint64_t claim_stride = 256;
constexpr std::uint64_t keyed_stride = 16;
constexpr std::uint64_t spawns_per_key = 3;
constexpr std::uint64_t max_spawned_key_count = 32768;  // Bounds the state, so that growth shows a leak.
constexpr std::uint64_t min_solution_stride = 2048;
constexpr std::uint64_t max_solution_count = 1024;
constexpr int solution_sleep_factor = 200;
constexpr std::int64_t min_pause_ns = 50'000'000;         // A sleep that overruns by this much was paused.
constexpr std::uint64_t cost_multiplier = 2'654'435'761;  // A prime above every task_count.

std::int64_t get_unix_time_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

struct PromiseSearch {
  enum class TaskKind : std::uint8_t { interval, unique, cheapest, dominated };

  /// Visits index `begin`, and spawns the rest of the interval. In a keyed task, `begin` is the key.
  struct Task {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    TaskKind kind = TaskKind::interval;
  };

  struct Result {
    lifeline::Sum<> task_count;
    lifeline::WrappingSum<> square_sum;
    lifeline::Sum<> claim_count;
    lifeline::Sum<> claimed_key_sum;
    lifeline::WrappingSum<> unique_square_sum;    ///< Of key + 1, over the tasks of spawn_unique.
    lifeline::WrappingSum<> cheapest_square_sum;  ///< The same for the cheapest tasks of spawn_if_better.
    lifeline::Sum<> solution_count;
    lifeline::Sum<> stale_read_count;          ///< Reads that contradict the update before them.
    lifeline::Sum<std::int64_t> task_time_ns;  ///< Without pauses and waits for shared objects.
    lifeline::Maximum<std::int64_t> last_task_unix_time_ns;
    std::map<std::uint64_t, std::uint64_t> index_sums;  ///< By index modulo map_size.
  };

  struct Round {
    std::int64_t search_end_unix_time_ns = 0;  ///< 0 in round 0.
    Result search;
    std::vector<std::uint64_t> accumulators;
    std::optional<std::int64_t> optimum;
    std::uint64_t witness = 0;
  };

  struct Report {
    std::uint64_t expected_task_count;
    std::uint64_t key_count;
    std::uint64_t map_size;
    Round values;
    lifeline::Maximum<std::int64_t> final_task_unix_time_ns;
  };

  using Accumulator = lifeline::GlobalRef<lifeline::Accumulator<std::uint64_t>>;
  using Incumbent = lifeline::GlobalRef<lifeline::MinimumRecord<std::int64_t, std::uint64_t>>;
  using Claims = lifeline::GlobalRef<lifeline::Table<std::uint64_t, std::uint64_t>>;

  std::uint64_t task_count = 1;
  std::uint32_t task_sleep_us = 1000;
  std::uint64_t key_count = 1024;
  std::uint64_t map_size = 0;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--task-count", "The number of tasks", task_count, 1, cost_multiplier - 1);
    arguments.add("--task-sleep-us", "The duration of a task", task_sleep_us);
    arguments.add("--key-count", "The number of keys that the tasks compete for", key_count, 1);
    arguments.add("--map-size", "The number of entries of the map in the result", map_size);
  }

  [[nodiscard]] Task make_root() const { return {0, task_count}; }

  void execute(const Task& task, lifeline::Context<PromiseSearch>& context) const {
    if (task.kind != TaskKind::interval) {
      const std::uint64_t square = (task.begin + 1) * (task.begin + 1);
      context.get_result().unique_square_sum.add(task.kind == TaskKind::unique ? square : 0);
      context.get_result().cheapest_square_sum.add(task.kind == TaskKind::cheapest ? square : 0);
    } else if (context.get_round().search_end_unix_time_ns == 0) {
      visit_index(task.begin, context);
      const std::uint64_t middle = task.begin + 1 + (task.end - task.begin - 1) / 2;
      for (const Task child : {Task{task.begin + 1, middle}, Task{middle, task.end}}) {
        if (child.begin < child.end) {
          context.spawn(child);
        }
      }
    }
    context.get_result().last_task_unix_time_ns.add(get_unix_time_ns());
  }

  static void sleep_in_task(std::chrono::nanoseconds sleep_time, lifeline::Context<PromiseSearch>& context) {
    const std::int64_t start_time_ns = get_unix_time_ns();
    std::this_thread::sleep_for(sleep_time);
    const std::int64_t elapsed_ns = get_unix_time_ns() - start_time_ns;
    const bool was_paused = elapsed_ns - sleep_time.count() > min_pause_ns;
    context.get_result().task_time_ns.add(was_paused ? sleep_time.count() : elapsed_ns);
  }

  void visit_index(std::uint64_t index, lifeline::Context<PromiseSearch>& context) const {
    sleep_in_task(std::chrono::microseconds(task_sleep_us), context);
    context.get_result().task_count.add(1);
    context.get_result().square_sum.add(index * index);
    if (map_size > 0) {
      context.get_result().index_sums[index % map_size] += index;
    }

    Accumulator("sum", index % accumulator_count).add(context, index);
    const Incumbent incumbent("incumbent");
    const auto cost = static_cast<std::int64_t>((index * cost_multiplier + task_count / 2) % task_count);
    if (cost < incumbent.get_cached_bound(context)) {
      incumbent.propose(context, cost, index);
    }
    if (index % claim_stride == 0) {
      claim_key(index / claim_stride % key_count, index, context);
    }
    if (index % keyed_stride == 0) {
      spawn_keyed_tasks(index / keyed_stride, context);
    }
    const std::uint64_t solution_stride = std::max(min_solution_stride, task_count / max_solution_count);
    if (index % solution_stride == 0) {
      visit_solution(index / solution_stride, context);
    }
  }

  void spawn_keyed_tasks(std::uint64_t spawn_index, lifeline::Context<PromiseSearch>& context) const {
    const std::uint64_t key =
        spawn_index % std::min(max_spawned_key_count, ((task_count - 1) / keyed_stride / spawns_per_key) + 1);
    context.spawn_unique(key, {.begin = key, .kind = TaskKind::unique});
    context.spawn_if_better(
        key, spawn_index,
        {.begin = key, .kind = spawn_index == key ? TaskKind::cheapest : TaskKind::dominated});
  }

  /// The record has no witness. The task stays uncommitted long enough for faults to roll it back.
  void visit_solution(std::uint64_t key, lifeline::Context<PromiseSearch>& context) const {
    const lifeline::GlobalRef<lifeline::MinimumRecord<double>> record("solution", key);
    const double tolerance = key % 3 == 0 ? 1e-6 : 0;
    if (record.get_cached_bound(context) - tolerance <= 0) {
      return;
    }
    if (key % 2 == 0) {
      record.propose(context, 0);
    } else {
      record.update(context, 0);
    }
    context.get_result().solution_count.add(1);
    // A repeated task stores the value again, so this read must not fail the job.
    const auto mark = lifeline::GlobalRef<lifeline::Register<int>>("mark", key).create(context, 0);
    mark.update_max(context, 1);
    context.get_result().stale_read_count.add(mark.read(context) == 1 ? 0 : 1);
    sleep_in_task(solution_sleep_factor * std::chrono::microseconds(task_sleep_us), context);
  }

  static void claim_key(std::uint64_t key, std::uint64_t owner, lifeline::Context<PromiseSearch>& context) {
    const Claims claims("claims");
    const bool is_owner = claims.claim(context, key, owner);
    const std::optional<std::uint64_t> stored_owner = claims.find(context, key);
    context.get_result().stale_read_count.add(stored_owner && (*stored_owner == owner) == is_owner ? 0 : 1);
    if (is_owner) {
      context.get_result().claim_count.add(1);
      context.get_result().claimed_key_sum.add(key);
    }
  }

  static std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                                lifeline::SetupContext& context) {
    if (round.search_end_unix_time_ns != 0) {
      return std::nullopt;
    }
    Round next_round;
    next_round.search_end_unix_time_ns = get_unix_time_ns();
    next_round.search = result;
    for (std::uint64_t index = 0; index < accumulator_count; ++index) {
      next_round.accumulators.push_back(Accumulator("sum", index).read(context));
    }
    const auto record = Incumbent("incumbent").read(context);
    next_round.optimum = record.value;
    next_round.witness = record.witness;
    return next_round;
  }

  [[nodiscard]] Report report(const Round& round, const Result& result) const {
    return {task_count, key_count, map_size, round, result.last_task_unix_time_ns};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<PromiseSearch>(argc, argv);
}
