#include "lifeline/detail/round_root.hpp"

#include <fmt/format.h>

#include <atomic>
#include <cstdlib>
#include <utility>

#include "os/forked_call.hpp"
#include "os/static_variables.hpp"
#include "os/system.hpp"
#include "program/parser_check.hpp"
#include "program/single_thread.hpp"
#include "program/task_scope.hpp"

namespace lifeline::detail {
namespace {

/// The variables that a call of `make_root` has changed. The initializer of a function's static variable
/// runs only once, so it is exempt.
struct RootWrites {
  std::optional<std::string> thread_variable;
  std::optional<std::string> shared_variable;  ///< Unknown in a stripped executable.
  Duration duration{};
};

RootWrites record_root_writes(const std::function<void()>& make_root) {
  const std::optional<StaticVariables> values = StaticVariables::record_values();
  const StaticVariables thread_block = values ? StaticVariables() : StaticVariables::record_thread_values();
  const Time start_time = get_monotonic_time();
  RootWrites writes;
  if (values) {
    writes.shared_variable = find_static_write(make_root, true);
  } else {
    make_root();
  }
  writes.duration = get_monotonic_time() - start_time;
  writes.thread_variable =
      (values ? *values : thread_block).find_changed_variable([](const ElfFile::Variable& variable) {
        return variable.is_thread_local;
      });
  return writes;
}

/// Returns a shared variable that `make_root` would change, an empty string if there is none, or nothing if
/// the trial fails.
std::optional<std::string> predict_shared_write(const std::function<void()>& make_root, Duration duration) {
  return call_in_forked_child([&] { return find_static_write(make_root, true).value_or(""); }, duration);
}

void wait_for_abandoned_readers(const std::function<void()>& make_root, RootEffects& effects) {
  constexpr Duration batch_timeout = std::chrono::milliseconds(5);
  if (!effects.shared_variable) {
    if (!StaticVariables::has_shared_variables() || TaskExclusion::wait_for_other_scopes(batch_timeout)) {
      return;
    }
    const std::optional<std::string> variable = predict_shared_write(make_root, {});
    if (variable == "") {
      return;
    }
    effects.shared_variable = variable;
  }
  TaskExclusion::wait_for_other_scopes();
}

/// Compares only the thread_local variables, since a scan of all tables could take longer than a round.
RootWrites record_thread_writes(const std::function<void()>& make_root) {
  // In a stripped executable, the pointer is among the compared bytes.
  thread_local const auto values = std::make_unique<StaticVariables>(StaticVariables::record_thread_values());
  values->update_values();
  const Time start_time = get_monotonic_time();
  make_root();
  return {.thread_variable = values->find_changed_variable(), .duration = get_monotonic_time() - start_time};
}

}  // namespace

void call_with_root_check(const std::function<void()>& make_root, RootEffects& effects) {
  const bool is_first_call = !std::exchange(effects.has_first_call, true);
  const TaskExclusion exclusion;
  if (!is_first_call) {
    wait_for_abandoned_readers(make_root, effects);
  }
  if (effects.sets_thread_locals || !StaticVariables::has_thread_local_variables()) {
    return make_root();
  }
  const RootWrites writes = is_first_call ? record_root_writes(make_root) : record_thread_writes(make_root);
  effects.shared_variable = writes.shared_variable ? writes.shared_variable : effects.shared_variable;
  if (!writes.thread_variable) {
    return;
  }
  if (!effects.shared_variable && (!is_first_call || StaticVariables::has_only_sections())) {
    if (const auto variable = predict_shared_write(make_root, writes.duration); variable != "") {
      effects.shared_variable = variable;
    }
  }
  if (effects.shared_variable) {
    throw InputError(fmt::format(
        "`make_root` has changed {} and {}. A call on each worker would change the second while tasks read "
        "it, so fill the first in `make_worker`, or the second in `make_search`",
        *writes.thread_variable, *effects.shared_variable));
  }
  effects.sets_thread_locals = true;
}

std::unique_lock<std::mutex> lock_root_mutex(std::mutex& mutex) {
  std::unique_lock lock(mutex, std::try_to_lock);
  if (!lock) {
    call_outside_task_scope([&] { lock.lock(); });
  }
  return lock;
}

bool has_worker_process_setting() {
  const char* const setting = std::getenv("LIFELINE_WORKER_PROCESSES");  // NOLINT(concurrency-mt-unsafe)
  return setting != nullptr && std::string_view(setting) == "1";
}

// Only the template forks. The node calls `make_root` as with threads, and so gets their fingerprint.
bool forces_worker_processes() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  return has_worker_process_setting() && std::getenv(template_socket_variable) != nullptr;
}

std::uint64_t get_thread_number() {
  static std::atomic<std::uint64_t> thread_count = 0;
  thread_local const std::uint64_t number = ++thread_count;
  return number;
}

}  // namespace lifeline::detail
