#include "launcher/process_role.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <ranges>

#include "launcher/child_processes.hpp"
#include "os/console.hpp"
#include "os/exit_code.hpp"
#include "os/system.hpp"
#include "program/construction_check.hpp"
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
  std::string subcommand;  ///< Empty for an interpreted program, whose `main` is the library's.
  bool has_read_input = false;
  bool is_child = false;
  int exit_code = 0;
};

MainCalls& get_main_calls() {
  static MainCalls calls;
  return calls;
}

/// Returns the index of the current call's subcommand in `command_line`, unless `main` has made it up.
std::optional<std::size_t> find_own_subcommand(const std::vector<std::string>& command_line) {
  const std::string& subcommand = get_main_calls().subcommand;
  const auto word = std::ranges::find(command_line | std::views::drop(1), subcommand);
  return subcommand.empty() || word == command_line.end()
             ? std::nullopt
             : std::optional<std::size_t>(word - command_line.begin());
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
    calls.has_read_input = stdin->_IO_buf_base != nullptr;
    mark_initial_generators();
  }
  const std::string subcommand = words.size() > 1 ? words[1] : "";
  calls.subcommand = program.get_template_command().empty() ? subcommand : "";
  std::optional<std::vector<std::string>> child_words = take_child_arguments();
  if (!child_words) {
    return words;
  }
  if (subcommand != child_words->at(1)) {
    print_diagnostic(
        "`main` runs again in each node, and has passed other arguments to `run_main` than the node's. Begin "
        "it "
        "with `if (argc > 1) return lifeline::run_main<Problem>(argc, argv);`, or test for `argv[1]` = "
        "\"node\"");
    std::exit(to_number(ExitCode::bad_input));
  }
  calls.is_child = true;
  child_words->front() = words.front();
  return *std::move(child_words);
}

void end_main_call(const Program& program, int exit_code) {
  MainCalls& calls = get_main_calls();
  calls.exit_code = exit_code;
  // If the subcommand of `sequential` is the user's, no later call starts nodes.
  const bool may_launch = calls.subcommand != "sequential" || !find_own_subcommand(read_own_command_line());
  if (program.get_search_fingerprint() && may_launch && calls.subcommand != "node") {
    accept_static_variables();
  }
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
  if (calls.has_read_input && find_own_subcommand(read_own_command_line())) {
    throw InputError(
        "`main` has read from standard input, which it cannot read again in each node; make that input an "
        "argument of the problem, as with `add_file` and /dev/stdin");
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
  std::vector<std::string> command_line = read_own_command_line();
  if (const std::optional<std::size_t> index = find_own_subcommand(command_line)) {
    command_line[*index] = arguments.front();
    std::ranges::copy(command_line | std::views::drop(1), std::back_inserter(command.arguments));
  } else {
    std::ranges::copy(arguments, std::back_inserter(command.arguments));
  }
  return command;
}

}  // namespace lifeline::detail
