#include "launcher/process_role.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <ranges>

#include "launcher/child_processes.hpp"
#include "os/system.hpp"
#include "program/parser_check.hpp"

namespace lifeline::detail {
namespace {

/// The variable with index 0 holds the launcher's process id, and each further one an argument.
std::string format_variable_name(std::size_t index) {
  return fmt::format("LIFELINE_CHILD_{}", index);
}

struct MainCalls {
  std::string first_type_name;
  std::string type_name;
  unsigned count = 0;
  /// The children's `main` needs the process's own command line, since it has not just passed that on.
  bool has_own_arguments = false;
  bool is_child = false;
  int exit_code = 0;
};

MainCalls& get_main_calls() {
  static MainCalls calls;
  return calls;
}

bool have_equal_arguments(const std::vector<std::string>& first, const std::vector<std::string>& second) {
  return std::ranges::equal(first | std::views::drop(1), second | std::views::drop(1));
}

// NOLINTBEGIN(concurrency-mt-unsafe): the runtime has started no thread yet, or has ended its work.

/// A program that `main` starts before its call of `run_main` inherits the variables, but has another parent.
std::optional<std::vector<std::string>> take_child_arguments() {
  std::vector<std::string> words;
  while (const char* const value = std::getenv(format_variable_name(words.size()).c_str())) {
    words.emplace_back(value);
    ::unsetenv(format_variable_name(words.size() - 1).c_str());
  }
  return !words.empty() && words.front() == std::to_string(::getppid()) ? std::optional(words) : std::nullopt;
}

}  // namespace

void exit_if_child_has_served() {
  if (const MainCalls& calls = get_main_calls(); calls.is_child) {
    std::exit(calls.exit_code);
  }
}

std::vector<std::string> begin_main_call(const Program& program, std::vector<std::string> words) {
  MainCalls& calls = get_main_calls();
  calls.type_name = program.get_type_name();
  if (++calls.count == 1) {
    calls.first_type_name = calls.type_name;
  }
  const bool is_interpreted = !program.get_template_command().empty();
  if (std::optional<std::vector<std::string>> child_words = take_child_arguments()) {
    calls.is_child = true;
    child_words->front() = words.at(0);
    words = *std::move(child_words);
  }
  calls.has_own_arguments = !is_interpreted && !have_equal_arguments(words, read_own_command_line());
  return words;
}

int end_main_call(int exit_code) {
  MainCalls& calls = get_main_calls();
  calls.exit_code = exit_code;
  if (calls.is_child && calls.has_own_arguments) {
    std::exit(exit_code);
  }
  return exit_code;
}

// NOLINTEND(concurrency-mt-unsafe)

void require_reproducible_main_call() {
  const MainCalls& calls = get_main_calls();
  if (calls.type_name != calls.first_type_name) {
    throw InputError(
        "the nodes of this job would run `main` up to its first call of `run_main`, which has another "
        "problem "
        "type; start each job as a process of its own");
  }
  if (calls.count > 1) {
    require_initial_static_variables();
  }
}

ChildCommand make_child_command(const std::vector<std::string>& arguments) {
  ChildCommand command{.arguments = get_program_command(),
                       .environment = {fmt::format("{}={}", format_variable_name(0), ::getpid())}};
  for (const std::string& argument : arguments) {
    command.environment.push_back(
        fmt::format("{}={}", format_variable_name(command.environment.size()), argument));
  }
  for (char** entry = environ; *entry != nullptr; ++entry) {
    command.environment.emplace_back(*entry);
  }
  if (get_main_calls().has_own_arguments) {
    std::ranges::copy(read_own_command_line() | std::views::drop(1), std::back_inserter(command.arguments));
  } else {
    std::ranges::copy(arguments, std::back_inserter(command.arguments));
  }
  return command;
}

}  // namespace lifeline::detail
