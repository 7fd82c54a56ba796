#include "program/thread_local_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <thread>
#include <utility>
#include <vector>

#include "os/static_variables.hpp"
#include "program/single_thread.hpp"
#include "program/task_trial.hpp"

namespace lifeline::detail {
namespace {

thread_local std::vector<std::string> changed_variables;

bool is_listed(const std::vector<std::string>& variables, const ElfFile::Variable& symbol) {
  return std::ranges::find(variables, describe_variable(symbol)) != variables.end();
}

/// Omits the guard variables with which the compiler initializes those of a function.
std::vector<std::string> list_changed_variables(const StaticVariables& values) {
  std::vector<std::string> variables;
  const auto is_checked = [&](const ElfFile::Variable& symbol) {
    return !symbol.name.starts_with("_ZGV") && !is_listed(variables, symbol);
  };
  while (std::optional<std::string> variable = values.find_changed_variable(is_checked)) {
    variables.push_back(*std::move(variable));
  }
  return variables;
}

}  // namespace

void call_with_thread_local_record(const std::function<void()>& make_search) {
  if (!is_runtime_in_executable() || !StaticVariables::has_thread_local_variables() ||
      StaticVariables::has_only_sections()) {
    return make_search();
  }
  const StaticVariables values = StaticVariables::record_thread_values();
  make_search();
  changed_variables = list_changed_variables(values);
}

void verify_recorded_thread_local(const Program& program) {
  const std::vector<std::string> variables = std::exchange(changed_variables, {});
  // A worker process is a fork of the thread that has called `make_search`.
  if (variables.empty() || !program.is_thread_safe() || has_worker_process_setting()) {
    return;
  }
  const auto make_bag = [&](WorkerService* service) {
    std::unique_ptr<WorkerBag> bag = program.make_bag({}, service);
    return bag->is_set_up() ? throw std::runtime_error("a trial repeats no set-up code") : std::move(bag);
  };
  const auto run_on_this_thread = [&](std::optional<std::uint64_t> batch_count) {
    const StaticVariables values = StaticVariables::record_thread_values();
    const TrialOutcome outcome = run_trial(make_bag, batch_count);
    // Tasks that write to one may use it as a generator of random numbers, which changes only their order.
    if (values.find_changed_variable(
            [&](const ElfFile::Variable& symbol) { return is_listed(variables, symbol); })) {
      throw std::runtime_error("the variable is scratch memory");
    }
    return outcome;
  };
  const auto run_on_new_thread = [&](std::optional<std::uint64_t> batch_count) {
    TrialOutcome outcome;
    std::thread([&] { outcome = run_trial(make_bag, batch_count); }).join();
    return outcome;
  };
  if (do_outcomes_differ(run_on_this_thread, run_on_new_thread, {})) {
    throw InputError(fmt::format(
        "{} has changed during `make_search`, and the tasks depend on that. They run on other threads, so "
        "make the value a field of the search, or set the variable in `make_worker`",
        variables.front()));
  }
}

}  // namespace lifeline::detail
