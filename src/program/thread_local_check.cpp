#include "program/thread_local_check.hpp"

#include <fmt/format.h>

#include <stdexcept>
#include <thread>
#include <utility>

#include "os/static_variables.hpp"
#include "program/single_thread.hpp"
#include "program/task_trial.hpp"

namespace lifeline::detail {
namespace {

thread_local std::optional<std::string> changed_variable;

}  // namespace

void call_with_thread_local_record(const std::function<void()>& make_search) {
  if (!is_runtime_in_executable() || !StaticVariables::has_thread_local_variables() ||
      StaticVariables::has_only_sections()) {
    return make_search();
  }
  const StaticVariables values = StaticVariables::record_thread_values();
  make_search();
  changed_variable = values.find_changed_variable();
}

void verify_recorded_thread_local(const Program& program) {
  const std::optional<std::string> variable = std::exchange(changed_variable, std::nullopt);
  // A worker process is a fork of the thread that has called `make_search`.
  if (!variable || !program.is_thread_safe() || has_worker_process_setting()) {
    return;
  }
  const auto make_bag = [&](WorkerService* service) {
    std::unique_ptr<WorkerBag> bag = program.make_bag({}, service);
    return bag->is_set_up() ? throw std::runtime_error("a trial repeats no set-up code") : std::move(bag);
  };
  const auto run_on_this_thread = [&](std::optional<std::uint64_t> batch_count) {
    const StaticVariables values = StaticVariables::record_thread_values();
    const TrialOutcome outcome = run_trial(make_bag, batch_count);
    // Tasks that write to it may use it as a generator of random numbers, which changes only their order.
    if (values.find_changed_variable(
            [&](const ElfFile::Variable& symbol) { return describe_variable(symbol) == variable; })) {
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
        *variable));
  }
}

}  // namespace lifeline::detail
