// Measures on one clock how fast a bound spreads. Task 0 proposes an odd value, the task that the value
// selects answers with the next value, and task 0 records the time until its cached bound shows the answer.
// That time covers two commits and two spreads. --tasks must not exceed the worker count of the job.
#include <chrono>
#include <lifeline/lifeline.hpp>
#include <set>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto start_delay = 5s;  // Lets every task reach a worker.
constexpr auto poll_interval = 500us;
constexpr auto echo_timeout = 2s;
constexpr std::uint64_t responder_stride = 7919;

struct BoundEcho {
  std::uint64_t task_count = 2;
  std::int64_t echo_count = 100;
  lifeline::GlobalRef<lifeline::MaximumRecord<std::int64_t>> bound{"incumbent"};

  struct Task {
    std::uint64_t first = 0;
    std::uint64_t count = 0;
  };
  using Result = std::multiset<double>;
  using Context = lifeline::Context<BoundEcho>;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--tasks", "The number of participating workers", task_count, 2);
    arguments.add("--echoes", "The number of measurements", echo_count, 1);
  }

  [[nodiscard]] Task make_root() const { return {.count = task_count}; }

  void execute(const Task& task, Context& context) const {
    if (task.count > 1) {
      context.spawn({task.first + (task.count / 2), task.count - (task.count / 2)});
      context.spawn({task.first, task.count / 2});
    } else if (task.first == 0) {
      measure_echoes(context);
    } else {
      answer_proposals(task.first, context);
    }
  }

  /// No task commits during the measurement, so the cached bound would not improve.
  [[nodiscard]] std::int64_t get_cached_value(Context& context) const {
    return bound.get_provisional_record(context).value.value_or(0);
  }

  void measure_echoes(Context& context) const {
    std::this_thread::sleep_for(start_delay);
    for (std::int64_t value = 1; value < 2 * echo_count; value += 2) {
      const Clock::time_point start_time = Clock::now();
      bound.propose(context, value);
      while (get_cached_value(context) <= value && Clock::now() < start_time + echo_timeout) {
        std::this_thread::sleep_for(poll_interval);
      }
      context.get_result().insert(
          std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
    }
    bound.propose(context, 2 * echo_count);
  }

  void answer_proposals(std::uint64_t index, Context& context) const {
    for (std::int64_t value = 0; value < 2 * echo_count; value = get_cached_value(context)) {
      if (value % 2 == 1 &&
          static_cast<std::uint64_t>(value) * responder_stride % (task_count - 1) == index - 1) {
        bound.propose(context, value + 1);
      }
      std::this_thread::sleep_for(poll_interval);
    }
  }

  static std::map<std::string, double> report(const Result& result) {
    const std::vector sorted(result.begin(), result.end());
    return {{"p50_ms", sorted[sorted.size() / 2]},
            {"p99_ms", sorted[sorted.size() * 99 / 100]},
            {"max_ms", sorted.back()}};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<BoundEcho>(argc, argv);
}
