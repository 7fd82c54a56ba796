// A flat search whose problem, input file, rounds, constants, tasks and report have adjustable sizes. Each
// task reads all of them, so the sum shows whether they arrived intact.
#include <chrono>
#include <lifeline/lifeline.hpp>
#include <numeric>
#include <thread>

namespace {

using Numbers = std::vector<std::uint64_t>;

/// Returns `size` bytes of consecutive numbers.
Numbers make_numbers(std::size_t size, std::uint64_t first_number) {
  Numbers numbers(size / sizeof(std::uint64_t));
  std::iota(numbers.begin(), numbers.end(), first_number);
  return numbers;
}

std::uint64_t get_last_number(const Numbers& numbers) {
  return numbers.empty() ? 0 : numbers.back();
}

using ConstantRef = lifeline::GlobalRef<lifeline::Constant<Numbers>>;

struct ValueSearch {
  std::uint64_t task_count = 100;
  std::uint64_t task_us = 0;
  std::uint64_t round_count = 1;
  std::size_t round_size = 0;
  std::size_t constant_size = 0;
  std::size_t task_size = 0;
  std::size_t report_size = 0;
  Numbers problem_numbers;
  lifeline::InputFile table;

  struct Task {
    std::uint64_t number = 0;  ///< 0 for the root, whose children are all other tasks.
    Numbers numbers;
  };
  using Result = std::uint64_t;
  struct Round {
    std::uint64_t index = 0;
    std::uint64_t earlier_sum = 0;
    std::optional<ConstantRef> constant;
    Numbers numbers;
  };
  struct Report {
    std::uint64_t sum = 0;
    Numbers numbers;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--task-count", "Children of the root", task_count, 1);
    arguments.add("--task-us", "Sleep of a task", task_us);
    arguments.add("--round-count", "Number of rounds", round_count, 1);
    arguments.add("--round-size", "Bytes of a round", round_size);
    arguments.add("--constant-size", "Bytes of a new constant in each round", constant_size);
    arguments.add("--task-size", "Bytes of a task", task_size);
    arguments.add("--report-size", "Bytes of the numbers in the report", report_size);
    arguments.add_parser("--problem-size", "Bytes of the problem", [this](std::string_view text) {
      problem_numbers = make_numbers(lifeline::parse_number<std::size_t>(text), 1);
    });
    arguments.add("--table", "A file of 64-bit integers, of which each task reads one", table);
  }

  void validate() const { std::ignore = table.get_array<std::uint64_t>(); }

  Round make_round(std::uint64_t index, std::uint64_t earlier_sum, lifeline::SetupContext& context) const {
    Round round{.index = index, .earlier_sum = earlier_sum, .numbers = make_numbers(round_size, index + 1)};
    if (constant_size > 0) {
      round.constant.emplace(context, make_numbers(constant_size, index + 1));
    }
    return round;
  }

  Round set_up(lifeline::SetupContext& context) const { return make_round(0, 0, context); }

  std::optional<Round> set_up_next_round(const Round& round, Result sum,
                                         lifeline::SetupContext& context) const {
    if (round.index + 1 == round_count) {
      return std::nullopt;
    }
    return make_round(round.index + 1, round.earlier_sum + sum, context);
  }

  static Task make_root() { return {}; }

  void execute(const Task& task, lifeline::Context<ValueSearch>& context) const {
    if (task.number == 0) {
      for (std::uint64_t number = 1; number <= task_count; ++number) {
        context.spawn({number, make_numbers(task_size, number)});
      }
      return;
    }
    std::this_thread::sleep_for(std::chrono::microseconds(task_us));
    const std::span entries = table.get_array<std::uint64_t>();
    if (const std::optional<ConstantRef>& constant = context.get_round().constant) {
      context.add(get_last_number(constant->get_value(context)));
    }
    context.add(task.number + get_last_number(task.numbers) + get_last_number(problem_numbers) +
                get_last_number(context.get_round().numbers) +
                (entries.empty() ? 0 : entries[(task.number * entries.size() / task_count) - 1]));
  }

  [[nodiscard]] Report report(const Round& round, Result sum) const {
    return {round.earlier_sum + sum, make_numbers(report_size, 1)};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ValueSearch>(argc, argv);
}
