// Prints the cost per task of the simple interface beside that of plain recursion, on one thread.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <lifeline/lifeline.hpp>

#include "permutations.hpp"

namespace {

constexpr int repeat_count = 5;

/// The search of examples/n_queens.cpp.
struct NQueens {
  int size = 15;

  struct Task {
    std::uint32_t free_columns, left_diagonals, right_diagonals;
  };
  using Result = std::uint64_t;

  [[nodiscard]] Task make_root() const { return {~0U >> (32 - size), 0, 0}; }

  static void execute(const Task& task, auto& context) {
    const auto [columns, left, right] = task;
    context.add(columns == 0 ? 1 : 0);
    for (std::uint32_t safe = columns & ~(left | right); safe != 0; safe &= safe - 1) {
      const std::uint32_t queen = safe & -safe;
      context.spawn({columns ^ queen, (left | queen) << 1U, (right | queen) >> 1U});
    }
  }

  static Result count_recursively(std::uint32_t columns, std::uint32_t left, std::uint32_t right) {
    Result count = columns == 0 ? 1 : 0;
    for (std::uint32_t safe = columns & ~(left | right); safe != 0; safe &= safe - 1) {
      const std::uint32_t queen = safe & -safe;
      count += count_recursively(columns ^ queen, (left | queen) << 1U, (right | queen) >> 1U);
    }
    return count;
  }

  [[nodiscard]] Result run_recursion() const { return count_recursively(make_root().free_columns, 0, 0); }
};

double measure_nanoseconds(const auto& function) {
  const auto start_time = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - start_time).count();
}

std::string format_durations(std::vector<double> durations, std::uint64_t task_count) {
  std::ranges::sort(durations);
  const auto count = static_cast<double>(task_count);
  return fmt::format("{:.2f} ns ({:.2f} to {:.2f})", durations[durations.size() / 2] / count,
                     durations.front() / count, durations.back() / count);
}

template <typename Problem>
bool compare_with_recursion(std::string_view name) {
  const auto program = lifeline::detail::make_program<Problem>();
  const auto encoded_problem = lifeline::detail::encode(Problem());
  program->load_problem(encoded_problem);
  const auto problem = lifeline::detail::decode<Problem>(encoded_problem);
  std::vector<double> recursion_durations;
  std::vector<double> interface_durations;
  std::uint64_t expected = 0;
  lifeline::detail::SequentialOutcome outcome;
  for (int repeat = 0; repeat < repeat_count; ++repeat) {
    recursion_durations.push_back(measure_nanoseconds([&] { expected = problem.run_recursion(); }));
    interface_durations.push_back(measure_nanoseconds([&] { outcome = run_sequential(*program); }));
    if (outcome.result_json != std::to_string(expected)) {
      fmt::print("{}: expected {}, got {}\n", name, expected, outcome.result_json);
      return false;
    }
  }
  fmt::print("{}, {} tasks: recursion {}, simple interface {}\n", name, outcome.task_count,
             format_durations(recursion_durations, outcome.task_count),
             format_durations(interface_durations, outcome.task_count));
  return true;
}

}  // namespace

int main() {
  return compare_with_recursion<NQueens>("N-Queens 15") &&
                 compare_with_recursion<Permutations>("Permutations of 10")
             ? 0
             : 1;
}
