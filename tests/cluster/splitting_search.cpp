// Long tasks that use `make_worker`, `should_split`, `get_leave_deadline` and `finish`. A task is a range of
// steps of 1 ms, and each start of one appends a line to a log.
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <set>
#include <stdexcept>
#include <thread>

#include "lifeline/global_ref.hpp"
#include "lifeline/lifeline.hpp"

namespace {

using namespace std::chrono_literals;

struct SplittingSearch {
  struct Task {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    bool is_root = false;
  };
  struct Result {
    lifeline::Sum<std::uint64_t> step_sum;
    std::set<int> finish_marks;
  };
  struct Round {
    std::uint64_t index = 0;
    std::uint64_t finish_count = 0;
  };
  struct Worker {
    Worker() = default;
    Worker(Worker&&) = delete;
    std::thread::id thread = std::this_thread::get_id();
    std::uint64_t task_count = 0;
  };

  std::string mode;
  std::uint64_t step_count = 0;
  std::uint64_t round_count = 1;
  std::string log_path;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("mode",
                  "halve; respawn, whose remainder is one task with a slow start; deadline; finish; or "
                  "finish-keys",
                  mode);
    arguments.add("step_count", "The number of steps", step_count);
    arguments.add("log", "Gets the pid, the worker's task count and the range of each task", log_path);
    arguments.add("--rounds", "The number of rounds", round_count);
  }

  [[nodiscard]] static Worker make_worker() { return {}; }
  [[nodiscard]] Task make_root() const { return {0, step_count, true}; }

  void execute(const Task& task, Worker& worker, lifeline::Context<SplittingSearch>& context) const {
    if (worker.thread != std::this_thread::get_id()) {
      throw std::logic_error("a worker has changed its thread");
    }
    std::ofstream(log_path, std::ios::app)
        << ::getpid() << ' ' << worker.task_count++ << ' ' << task.begin << ' ' << task.end << '\n';
    mode.starts_with("finish") ? run_finishing_task(task, context) : run_steps(task, context);
  }

  void run_steps(const Task& task, lifeline::Context<SplittingSearch>& context) const {
    std::this_thread::sleep_for(mode == "respawn" ? 20ms : 0ms);
    for (std::uint64_t step = task.begin; step < task.end; ++step) {
      const auto deadline = context.get_leave_deadline();
      if (mode == "deadline" ? deadline && std::chrono::steady_clock::now() + 300ms > *deadline
                             : context.should_split()) {
        const std::uint64_t middle = mode == "halve" ? std::midpoint(step, task.end) : step;
        if (middle > step) {
          context.spawn({step, middle});
        }
        return context.spawn({middle, task.end});
      }
      std::this_thread::sleep_for(1ms);
      context.get_result().step_sum.add(step);
    }
  }

  /// Each task lowers a register, and reads it. Until the file LOG.gate exists, task 0 waits, and the others
  /// start a wait without end. Then a task finishes the round, and spawns one that would fail the job.
  void run_finishing_task(const Task& task, lifeline::Context<SplittingSearch>& context) const {
    if (task.is_root) {
      for (std::uint64_t index = step_count; index-- > 1;) {
        mode == "finish" ? context.spawn({index, index + 1})
                         : context.spawn_unique(index, {index, index + 1});
      }
      return context.spawn({0, 1});
    }
    if (task.end == 0) {
      throw std::logic_error("a task has run after `finish`");
    }
    const lifeline::GlobalRef<lifeline::Register<std::int64_t>> minimum("minimum");
    minimum.update_min(context, -static_cast<std::int64_t>(task.begin));
    static_cast<void>(minimum.read(context));
    const bool is_endless = task.begin > 0 && !std::filesystem::exists(log_path + ".gate");
    while (is_endless ? !context.should_split() : !std::filesystem::exists(log_path + ".gate")) {
      std::this_thread::sleep_for(1ms);
    }
    if (is_endless) {
      return context.spawn(task);
    }
    context.finish();
    context.get_result().finish_marks.insert(1);
    context.spawn({});
  }

  [[nodiscard]] static Round set_up(lifeline::SetupContext& context) {
    lifeline::GlobalRef<lifeline::Register<std::int64_t>>("minimum").create(context, 0);
    return {};
  }

  [[nodiscard]] std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                                       lifeline::SetupContext& /*context*/) const {
    const Round next_round{round.index + 1, round.finish_count + result.finish_marks.size()};
    return next_round.index < round_count ? std::optional(next_round) : std::nullopt;
  }

  [[nodiscard]] std::uint64_t report(const Round& round, const Result& result) const {
    return mode.starts_with("finish") ? round.finish_count + result.finish_marks.size()
                                      : result.step_sum.value;
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<SplittingSearch>(argc, argv);
}
