#pragma once

#include <lifeline/lifeline.hpp>
#include <string>
#include <vector>

/// Counts permutations. Each task owns a string and a vector on the heap.
struct Permutations {
  std::size_t size = 10;

  struct Task {
    std::string prefix;
    std::vector<int> remaining;
  };
  using Result = std::uint64_t;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("size", "Element count", size, 1, 20);
  }

  [[nodiscard]] Task make_root() const { return {std::string(20, '.'), std::vector<int>(size, 'a')}; }

  static Task make_child(const Task& task, std::size_t index) {
    Task child = task;
    child.prefix.push_back(static_cast<char>(task.remaining[index]));
    child.remaining.erase(child.remaining.begin() + static_cast<std::ptrdiff_t>(index));
    return child;
  }

  static void execute(const Task& task, auto& context) {
    context.add(task.remaining.empty() ? 1 : 0);
    for (std::size_t index = 0; index < task.remaining.size(); ++index) {
      context.spawn(make_child(task, index));
    }
  }

  static Result count_recursively(const Task& task) {
    Result count = task.remaining.empty() ? 1 : 0;
    for (std::size_t index = 0; index < task.remaining.size(); ++index) {
      count += count_recursively(make_child(task, index));
    }
    return count;
  }

  [[nodiscard]] Result run_recursion() const { return count_recursively(make_root()); }
};
