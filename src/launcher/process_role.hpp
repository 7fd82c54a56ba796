// A launcher starts its nodes by executing the program again, so `main` runs in each of them. What `main`
// then passes to `run_main` may be anything, so the node's arguments travel in its environment
// (journal/state-outside-the-problem.md).
#pragma once

#include <string>
#include <vector>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// The arguments and the environment for execve().
struct ChildCommand {
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
};

/// A launcher's child serves only in its first call of `run_main`.
void exit_if_child_has_served();

/// Begins a call of `run_main`, whose `words` are those from `main`. Returns the words to act on. Exits in a
/// child whose `main` acts like the launcher's.
std::vector<std::string> begin_main_call(const Program& program, std::vector<std::string> words);

void end_main_call(const Program& program, int exit_code);

/// Throws InputError unless a child process would reach its first call of `run_main` with the problem type
/// and the static variables of the current call.
void require_reproducible_main_call();

/// Returns the command of a child process that runs the subcommand in `arguments`. Its `main` sees the
/// command line of this process with that subcommand, or `arguments` if that has none.
ChildCommand make_child_command(const std::vector<std::string>& arguments);

}  // namespace lifeline::detail
