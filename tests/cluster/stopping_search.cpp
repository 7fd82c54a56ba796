// Tasks that are running when a round finishes, a job is suspended or a node exits.
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <thread>

#include "lifeline/global_ref.hpp"
#include "lifeline/lifeline.hpp"

namespace {

using namespace std::chrono_literals;

struct StoppingSearch {
  struct Task {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    bool is_root = false;
    std::uint32_t attempt_count = 0;
  };
  using Result = std::uint64_t;
  using Record = lifeline::GlobalRef<lifeline::MaximumRecord<std::uint64_t>>;
  using SolutionRecord = lifeline::GlobalRef<lifeline::MaximumRecord<std::uint64_t, std::string>>;
  struct Round {
    std::uint64_t index = 0;
    std::uint64_t earlier_result = 0;
    std::uint64_t bound = 0;
  };

  /// Logs its construction at once, and its destruction after `delay`.
  class Worker {
   public:
    Worker(const std::string& path, std::chrono::milliseconds delay)
        : log_(path, std::ios::app), delay_(delay) {
      log_ << "made\n" << std::flush;
    }
    Worker(Worker&&) = delete;
    ~Worker() {
      std::this_thread::sleep_for(delay_);
      log_ << "destroyed\n";
    }

   private:
    std::ofstream log_;
    std::chrono::milliseconds delay_;
  };

  std::string mode;
  std::uint64_t step_count = 0;
  std::string log_path;
  std::uint32_t step_ms = 0;
  std::uint32_t preparation_ms = 0;
  std::uint32_t destructor_ms = 0;
  std::uint64_t round_count = 1;
  lifeline::InputFile input;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add(
        "mode",
        "steps, table-steps, input-steps, finish-after-chain, finish-after-keys, read-after-finish, "
        "read-after-finish-and-set-up, bound-from-set-up, register-after-finish, witness-after-finish, "
        "witness-as-answer, witness-ignored, update-until-finish, "
        "restart, restart-with-count, restart-with-sibling, restart-with-count-and-sibling or "
        "double-register",
        mode);
    arguments.add("step_count", "The number of steps, each of which is worth 1", step_count);
    arguments.add("log", "Gets the index of each completed step. LOG.workers gets the lines of workers",
                  log_path);
    arguments.add("--step-ms", "The duration of a step", step_ms);
    arguments.add("--preparation-ms", "The time from the start of a task to its first step", preparation_ms);
    arguments.add("--destructor-ms", "The duration of a worker's destructor", destructor_ms);
    arguments.add("--rounds", "The number of rounds", round_count);
    arguments.add("--input", "The file whose first 8 bytes `input-steps` stores and logs", input);
  }

  [[nodiscard]] Worker make_worker() const {
    return {log_path + ".workers", std::chrono::milliseconds(destructor_ms)};
  }
  [[nodiscard]] Task make_root() const { return {0, step_count, true}; }

  void execute(const Task& task, Worker& /*worker*/, lifeline::Context<StoppingSearch>& context) const {
    if (mode == "finish-after-chain") {
      run_chain_task(task, context);
    } else if (mode == "finish-after-keys") {
      run_keyed_task(task, context);
    } else if (mode.starts_with("read-after-finish") || mode == "bound-from-set-up" ||
               mode == "register-after-finish" || mode.starts_with("witness")) {
      run_record_task(task, context);
    } else if (mode == "update-until-finish") {
      run_updating_task(task, context);
    } else if (mode == "input-steps") {
      store_inputs(task, context);
    } else if (mode == "double-register") {  // For clients that need this type in the job's program.
      lifeline::GlobalRef<lifeline::Register<double>>("unused").create(context, 0.0);
      std::this_thread::sleep_for(1h);
    } else if (mode.starts_with("restart")) {
      run_restarting_task(task, context);
    } else {
      run_steps(task, context);
    }
  }

  /// The long task of docs/api.md.
  void run_steps(const Task& task, lifeline::Context<StoppingSearch>& context) const {
    const lifeline::GlobalRef<lifeline::Table<std::uint64_t, std::uint64_t>> values("values");
    std::this_thread::sleep_for(std::chrono::milliseconds(preparation_ms));
    for (std::uint64_t step = task.begin; step < task.end; ++step) {
      if (context.should_split() && task.end - step > 1) {
        context.spawn({std::midpoint(step, task.end), task.end});
        return context.spawn({step, std::midpoint(step, task.end)});
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(step_ms));
      std::ofstream(log_path, std::ios::app) << step << '\n';
      context.add(mode == "table-steps" ? values.get_or_insert(context, step, 1U) : 1);
    }
  }

  /// A split discards all steps, as an interrupted call of a solver does.
  void run_restarting_task(const Task& task, lifeline::Context<StoppingSearch>& context) const {
    const auto end_time = std::chrono::steady_clock::now() + std::chrono::milliseconds(task.end * step_ms);
    while (std::chrono::steady_clock::now() < end_time) {
      if (context.should_split()) {
        if (mode.ends_with("sibling")) {
          context.spawn({});
        }
        const std::uint32_t attempt_count =
            mode.starts_with("restart-with-count") ? task.attempt_count + 1 : 0;
        return context.spawn({.end = task.end, .attempt_count = attempt_count});
      }
      std::this_thread::sleep_for(1ms);
    }
    context.add(task.end);
  }

  void store_inputs(const Task& task, lifeline::Context<StoppingSearch>& context) const {
    const lifeline::GlobalRef<lifeline::Table<std::uint64_t, std::uint64_t>> values("values");
    for (std::uint64_t step = task.begin; step < task.end; ++step) {
      const std::uint64_t value = input.get_array<std::uint64_t>()[0];
      const std::uint64_t stored_value = values.get_or_insert(context, step, value);
      std::ofstream(log_path, std::ios::app) << stored_value << '\n';
    }
  }

  /// A chain of short tasks ends in one that never returns. Another finishes once the file LOG.gate exists.
  void run_chain_task(const Task& task, lifeline::Context<StoppingSearch>& context) const {
    if (task.is_root) {
      context.spawn({});
      context.spawn({0, step_count});
    } else if (task.end == 0) {
      while (!std::filesystem::exists(log_path + ".gate")) {
        std::this_thread::sleep_for(1ms);
      }
      context.finish();
    } else if (task.begin == task.end) {
      std::this_thread::sleep_for(1h);
    } else {
      context.add(1);
      context.spawn({task.begin + 1, task.end});
    }
  }

  /// The first round abandons a task that has stored `step_count` in an object. The second prunes by its
  /// value.
  void run_record_task(const Task& task, lifeline::Context<StoppingSearch>& context) const {
    const Record best("best");
    const lifeline::GlobalRef<lifeline::Register<std::uint64_t>> maximum("maximum");
    const SolutionRecord solution("solution");
    const bool uses_register = mode == "register-after-finish";
    if (context.get_round().index == 2 && mode == "witness-as-answer") {
      context.add(context.get_round().bound);
    } else if (context.get_round().index > 0) {
      std::uint64_t bound = context.get_round().bound;
      if (mode.starts_with("witness")) {
        bound = solution.read(context).value.value_or(0);
      } else if (mode != "bound-from-set-up") {
        bound = uses_register ? maximum.read(context) : best.read(context).value.value_or(0);
      }
      context.add(bound < step_count ? step_count : 0);
    } else if (task.is_root) {
      maximum.create(context, 0U);
      context.spawn({0, step_count});
      context.spawn({});
    } else if (task.end > 0) {
      if (uses_register) {
        maximum.update_max(context, step_count);
      } else {
        best.update(context, step_count);
        solution.update(context, step_count, "witness");
      }
      const std::ofstream gate(log_path + ".gate");
      std::this_thread::sleep_for(1h);
    } else {
      run_chain_task(task, context);
    }
  }

  /// Each even round abandons a task while it improves a record. Each odd round adds `step_count` if it reads
  /// the value that the last finishing task has stored.
  void run_updating_task(const Task& task, lifeline::Context<StoppingSearch>& context) const {
    const Record best("best");
    const std::uint64_t round_index = context.get_round().index;
    if (round_index % 2 == 1) {
      context.add(best.read(context).value == round_index ? step_count : 0);
    } else if (task.is_root) {
      context.spawn({0, 1});
      context.spawn({});
    } else if (task.end > 0) {
      // The update throws once the round has finished.
      for (std::uint64_t step = 0;; ++step) {
        best.update(context, ((round_index + 1) << 32U) + step);
      }
    } else {
      while (best.read_uncommitted(context).value.value_or(0) >> 32U <= round_index) {
        std::this_thread::sleep_for(1ms);
      }
      best.update(context, round_index + 1);
      context.finish();
    }
  }

  /// The root spawns the steps by key, and finishes after `step_ms`.
  void run_keyed_task(const Task& task, lifeline::Context<StoppingSearch>& context) const {
    if (!task.is_root) {
      return context.add(1);
    }
    for (std::uint64_t step = 0; step < step_count; ++step) {
      context.spawn_unique(step, {step, step + 1});
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(step_ms));
    context.finish();
  }

  [[nodiscard]] std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                                       lifeline::SetupContext& context) const {
    Round next_round{round.index + 1, round.earlier_result + result,
                     mode.ends_with("set-up") ? Record("best").read(context).value.value_or(0) : 0};
    if (round.index == 1 && (mode == "witness-as-answer" || mode == "witness-ignored")) {
      next_round.bound = SolutionRecord("solution").read(context).value.value_or(0);
    }
    return next_round.index < round_count ? std::optional(next_round) : std::nullopt;
  }

  [[nodiscard]] static std::uint64_t report(const Round& round, const Result& result) {
    return round.earlier_result + result;
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<StoppingSearch>(argc, argv);
}
