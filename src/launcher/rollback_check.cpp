#include "launcher/rollback_check.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>

#include "launcher/crash_printer.hpp"
#include "os/files.hpp"
#include "os/signals.hpp"
#include "program/mapped_files.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {
namespace {

/// Each takes a process, and twice the sequential time.
constexpr std::size_t max_tested_family_count = 16;

struct RollbackRequest {
  RollbackScope scope = RollbackScope::task;
  std::optional<std::string> kept_family;
  std::vector<MappedFileInfo> mapped_files;
};

std::filesystem::path get_outcome_path(std::filesystem::path request_path) {
  return request_path.replace_extension("outcome");
}

std::filesystem::path get_problem_path(const std::filesystem::path& directory) {
  return directory / "problem";
}

std::filesystem::path get_task_count_path(const std::filesystem::path& directory) {
  return directory / "reference-task-count";
}

std::filesystem::path get_phase_counts_path(const std::filesystem::path& directory) {
  return directory / "phase-task-counts";
}

/// The reference is a phase's task count in the first pass with RollbackScope::task, which commits after each
/// update. Until that pass ends, or if it crashes, the reference is the sequential count of all phases.
RollbackBudget make_rollback_budget(const std::filesystem::path& directory) {
  using PhaseTaskCounts = RollbackBudget::PhaseTaskCounts;
  return RollbackBudget([phase_counts_path = get_phase_counts_path(directory),
                         total_count_path = get_task_count_path(directory), phase_counts = PhaseTaskCounts()](
                            std::uint64_t phase_index) mutable -> std::optional<std::uint64_t> {
    if (phase_counts.empty() && std::filesystem::exists(phase_counts_path)) {
      phase_counts = decode<PhaseTaskCounts>(read_file(phase_counts_path));
    }
    if (!phase_counts.empty()) {
      return phase_counts[phase_index];
    }
    if (std::filesystem::exists(total_count_path)) {
      return decode<std::uint64_t>(read_file(total_count_path));
    }
    return std::nullopt;
  });
}

}  // namespace

RollbackCheck::RollbackCheck(std::filesystem::path directory, const Bytes& problem)
    : directory_(std::move(directory)), children_(directory_ / "rollback-processes.jsonl", 1) {
  replace_file(get_problem_path(directory_), problem);
  for (const RollbackScope scope : {RollbackScope::task, RollbackScope::round}) {
    first_passes_[scope] = start_pass(scope, std::nullopt);
  }
}

void RollbackCheck::set_reference_task_count(std::uint64_t task_count) const {
  replace_file(get_task_count_path(directory_), encode(task_count));
}

std::filesystem::path RollbackCheck::start_pass(RollbackScope scope, std::optional<std::string> kept_family) {
  std::filesystem::path path = directory_ / fmt::format("rollback-{}.request", pass_count_);
  replace_file(path, encode(RollbackRequest{scope, std::move(kept_family), list_mapped_files()}));
  children_.start_child({.number = pass_count_++}, {rollback_pass_command, path}, {});
  return path;
}

RollbackOutcome RollbackCheck::wait_for_pass(const std::filesystem::path& request_path) {
  for (children_.reap_children(); !children_.get_children().empty(); children_.reap_children()) {
    if (get_interrupt_count() > 0 || is_leave_requested()) {
      throw std::runtime_error("interrupted");
    }
    wait_for_notification(never);
  }
  const std::filesystem::path path = get_outcome_path(request_path);
  return std::filesystem::exists(path) ? decode<RollbackOutcome>(read_file(path))
                                       : RollbackOutcome{.error = "the process has crashed"};
}

std::optional<std::string> RollbackCheck::find_failure(const Comparer& find_difference) {
  for (const auto& [first_scope, path] : first_passes_) {
    RollbackScope scope = first_scope;
    RollbackOutcome outcome = wait_for_pass(path);
    // The batch has changed objects and caches, so only a new pass can compare its tasks one by one.
    if (outcome.has_batch_mismatch && !find_difference(outcome)) {
      scope = RollbackScope::single_task;
      outcome = wait_for_pass(start_pass(scope, std::nullopt));
    }
    if (const std::optional<std::string> difference = find_difference(outcome)) {
      return fmt::format("{}\nThis happens when {} rolled back and repeated, as after a crash. {}",
                         *difference,
                         scope != RollbackScope::round ? "each task is" : "all tasks of a round are",
                         describe_cause(scope, outcome, find_difference));
    }
  }
  return std::nullopt;
}

/// Repeats the pass with rollbacks that restore all objects, or all but those of one family.
std::string RollbackCheck::describe_cause(RollbackScope scope, const RollbackOutcome& outcome,
                                          const Comparer& find_difference) {
  constexpr const char* other_state_message =
      "No global reference causes it: tasks keep state outside their fields, the result and the objects, "
      "such "
      "as in a static variable or a file.";
  if (outcome.updated_objects.empty()) {
    return other_state_message;
  }
  const std::filesystem::path restoring_pass = start_pass(scope, "");
  std::map<std::string, std::filesystem::path> passes;
  for (const auto& [family, object] : outcome.updated_objects | std::views::take(max_tested_family_count)) {
    passes[object] = start_pass(scope, family);
  }
  if (find_difference(wait_for_pass(restoring_pass))) {
    return other_state_message;
  }
  std::vector<std::string> objects;
  for (const auto& [object, path] : passes) {
    if (find_difference(wait_for_pass(path))) {
      objects.push_back(object);
    }
  }
  return fmt::format(
      "A repeated task finds what its first execution has stored in {}. A stored value must stay true if the "
      "task is rolled back: remove duplicates with `claim`, and prune by `get_cached_bound`.",
      objects.empty() ? fmt::format("several of these together: {}",
                                    fmt::join(outcome.updated_objects | std::views::values, ", "))
                      : fmt::to_string(fmt::join(objects, ", and in ")));
}

void run_rollback_pass(Program& program, const std::filesystem::path& request_path) {
  const sigset_t signals = get_handled_signals();
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  const CrashHandler crash_handler(print_crash);
  auto [scope, kept_family, mapped_files] = decode<RollbackRequest>(read_file(request_path));
  map_job_files(mapped_files);
  program.load_problem(read_file(get_problem_path(request_path.parent_path())));
  const bool is_reference_pass = scope == RollbackScope::task && !kept_family;
  const RepeatingProgram repeating_program(program, scope, std::move(kept_family),
                                           make_rollback_budget(request_path.parent_path()));
  RollbackOutcome outcome;
  try {
    const auto add_solutions = [&](const Bytes& lines) {
      outcome.solutions.merge(compute_solution_digest(lines));
    };
    outcome.document = fmt::format(R"({{"result":{}}})",
                                   run_sequential(repeating_program, nullptr, add_solutions).result_json);
  } catch (...) {
    outcome.error = describe_current_exception();
  }
  if (is_reference_pass) {
    replace_file(get_phase_counts_path(request_path.parent_path()),
                 encode(repeating_program.get_budget().get_task_counts()));
  }
  outcome.updated_objects = repeating_program.get_access().get_updated_objects();
  outcome.has_batch_mismatch = repeating_program.get_access().has_batch_mismatch();
  replace_file(get_outcome_path(request_path), encode(outcome));
}

}  // namespace lifeline::detail
