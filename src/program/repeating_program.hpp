#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "lifeline/detail/program.hpp"
#include "object_access/rollback_access.hpp"

namespace lifeline::detail {

/// What a rollback on purpose takes back.
enum class RollbackScope : std::uint8_t {
  task,   ///< One task, or a batch of tasks while none of them updates an object.
  round,  ///< All tasks of a round, so that the ancestors of a task see its updates too.
  /// Always one task. `check` uses it after a mismatch of spawns that `task` could not attribute.
  single_task,
};

/// Throws InputError unless `text` is the name of a scope.
RollbackScope parse_rollback_scope(std::string_view text);

/// Compares the number of rolled-back tasks of each phase with that of an execution that commits its updates.
class RollbackBudget {
 public:
  using PhaseTaskCounts = std::map<std::uint64_t, std::uint64_t>;
  /// Returns the reference task count of a phase, or nothing while it is unknown. The count may change.
  using TaskCountFinder = std::function<std::optional<std::uint64_t>(std::uint64_t phase_index)>;

  explicit RollbackBudget(TaskCountFinder find_reference_count =
                              [](std::uint64_t /*phase_index*/) { return 0; })
      : find_reference_count_(std::move(find_reference_count)) {}

  void add_tasks(std::uint64_t phase_index, std::uint64_t task_count) {
    task_counts_[phase_index] += task_count;
  }
  [[nodiscard]] const PhaseTaskCounts& get_task_counts() const { return task_counts_; }
  bool is_exhausted(std::uint64_t phase_index);

 private:
  TaskCountFinder find_reference_count_;
  PhaseTaskCounts task_counts_;
};

/// A program for run_sequential() that runs all tasks, rolls them back, and runs them again.
class RepeatingProgram final : public Program {
 public:
  /// `program` must outlive this object. See RollbackAccess for `kept_family`.
  RepeatingProgram(Program& program, RollbackScope scope,
                   std::optional<std::string> kept_family = std::nullopt,
                   RollbackBudget budget = RollbackBudget())
      : program_(&program),
        access_(std::make_unique<RollbackAccess>(std::move(kept_family))),
        budget_(std::make_unique<RollbackBudget>(std::move(budget))),
        scope_(scope) {}

  [[nodiscard]] const RollbackAccess& get_access() const { return *access_; }
  [[nodiscard]] const RollbackBudget& get_budget() const { return *budget_; }

  /// Ignores `service`.
  [[nodiscard]] std::unique_ptr<WorkerBag> make_bag(const Phase& phase,
                                                    WorkerService* service) const override;

  void load_problem(BytesView problem) override { program_->load_problem(problem); }
  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override {
    return program_->make_accumulator();
  }
  [[nodiscard]] PhaseOutcome finish_phase(const Phase& phase, BytesView result) const override {
    return program_->finish_phase(phase, result);
  }
  [[nodiscard]] std::vector<ArgumentDescription> describe_arguments() const override {
    return program_->describe_arguments();
  }
  [[nodiscard]] Bytes parse_problem(const ArgumentValues& values) const override {
    return program_->parse_problem(values);
  }
  [[nodiscard]] std::string get_solution_path() const override { return program_->get_solution_path(); }

 private:
  Program* program_;
  std::unique_ptr<RollbackAccess> access_;
  std::unique_ptr<RollbackBudget> budget_;
  RollbackScope scope_;
};

}  // namespace lifeline::detail
