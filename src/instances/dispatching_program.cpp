#include "instances/dispatching_program.hpp"

#include "instances/instance_bag.hpp"
#include "instances/instance_reporter.hpp"
#include "lifeline/detail/search_program.hpp"
#include "program/generator_states.hpp"

namespace lifeline::detail {
namespace {

/// The program of a job with instances. It has one phase.
class InstanceProgram final : public Program, public std::enable_shared_from_this<InstanceProgram> {
 public:
  InstanceProgram(std::shared_ptr<const Program> prototype, BytesView problem)
      : instances_(std::make_shared<InstanceSet>(std::move(prototype), problem)),
        reporter_(std::make_shared<InstanceReporter>(instances_)) {}

  [[nodiscard]] std::vector<ArgumentDescription> describe_arguments() const override { return {}; }
  [[nodiscard]] Bytes parse_problem(const ArgumentValues& /*values*/) const override { return {}; }
  void load_problem(BytesView /*problem*/) override {}

  void construct_search() const override { instances_->verify_samples(); }
  [[nodiscard]] std::optional<std::uint64_t> get_search_fingerprint() const override {
    return instances_->find_fingerprint();
  }

  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override {
    return make_instance_accumulator(instances_->get_prototype());
  }
  [[nodiscard]] std::shared_ptr<const ProgressReporter> find_progress_reporter() const override {
    return reporter_;
  }

  [[nodiscard]] std::unique_ptr<WorkerBag> make_bag(const Phase& /*phase*/,
                                                    WorkerService* service) const override {
    construct_search();
    return make_instance_bag(instances_, service);
  }

  [[nodiscard]] PhaseOutcome finish_phase(const Phase& /*phase*/, BytesView result) const override {
    return {.output = SharedBytes(reporter_->format_final_result(result))};
  }

  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_phase(const Phase& phase,
                                                                 const SharedBytes& result) const override {
    return start_finishing_parts(phase, {result});
  }

  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_parts(
      const Phase& phase, std::vector<SharedBytes> parts) const override {
    return compute_in_background([self = shared_from_this(), phase, parts = std::move(parts)] {
      return self->finish_phase(phase, self->reporter_->abridge_results(parts, {}, SIZE_MAX));
    });
  }

 private:
  std::shared_ptr<const InstanceSet> instances_;
  std::shared_ptr<const InstanceReporter> reporter_;
};

/// Must forward every virtual function of Program and Application.
class DispatchingProgram final : public Program {
 public:
  explicit DispatchingProgram(std::shared_ptr<Program> program)
      : prototype_(std::move(program)), active_(prototype_) {}

  void load_problem(BytesView problem) override {
    if (std::exchange(has_problem_, true)) {
      return;
    }
    if (InstanceList::is_encoded_list(problem)) {
      active_ = std::make_shared<InstanceProgram>(prototype_, problem);
    }
    active_->load_problem(restore_generator_states(problem));
  }

  [[nodiscard]] Bytes encode_problem_input(BytesView problem) const override {
    return InstanceList::is_encoded_list(problem) ? Bytes(problem)
                                                  : prototype_->encode_problem_input(problem);
  }

  // These depend only on the problem type.

  [[nodiscard]] std::vector<ArgumentDescription> describe_arguments() const override {
    return prototype_->describe_arguments();
  }
  [[nodiscard]] Bytes parse_problem(const ArgumentValues& values) const override {
    return prototype_->parse_problem(values);
  }
  [[nodiscard]] bool can_emit_solutions() const override { return prototype_->can_emit_solutions(); }
  [[nodiscard]] std::size_t get_value_stack_size() const override {
    return prototype_->get_value_stack_size();
  }
  [[nodiscard]] bool is_thread_safe() const override { return prototype_->is_thread_safe(); }
  [[nodiscard]] std::vector<std::string> get_template_command() const override {
    return prototype_->get_template_command();
  }
  [[nodiscard]] std::string get_type_name() const override { return prototype_->get_type_name(); }
  [[nodiscard]] std::shared_ptr<Program> make_instance_program(ProblemRole role) const override {
    return prototype_->make_instance_program(role);
  }
  [[nodiscard]] const char* find_instance_conflict() const override {
    return prototype_->find_instance_conflict();
  }
  [[nodiscard]] Bytes combine_results(std::span<const BytesView> results) const override {
    return prototype_->combine_results(results);
  }

  // These depend on the problem.

  void construct_search() const override { active_->construct_search(); }
  [[nodiscard]] bool has_deferred_root() const override { return active_->has_deferred_root(); }
  void make_deferred_root() const override { active_->make_deferred_root(); }
  [[nodiscard]] std::optional<std::uint64_t> get_search_fingerprint() const override {
    return active_->get_search_fingerprint();
  }
  [[nodiscard]] bool stops_at_target() const override { return active_->stops_at_target(); }
  [[nodiscard]] bool is_best_first() const override { return active_->is_best_first(); }
  [[nodiscard]] std::string get_solution_path() const override { return active_->get_solution_path(); }
  [[nodiscard]] std::unique_ptr<WorkerBag> make_bag(const Phase& phase,
                                                    WorkerService* service) const override {
    return active_->make_bag(phase, service);
  }
  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override {
    return active_->make_accumulator();
  }
  [[nodiscard]] bool is_input_shared(std::uint64_t phase_index) const override {
    return active_->is_input_shared(phase_index);
  }
  [[nodiscard]] bool has_single_task(std::uint64_t phase_index) const override {
    return active_->has_single_task(phase_index);
  }
  [[nodiscard]] std::shared_ptr<const ProgressReporter> find_progress_reporter() const override {
    return active_->find_progress_reporter();
  }
  [[nodiscard]] PhaseOutcome finish_phase(const Phase& phase, BytesView result) const override {
    return active_->finish_phase(phase, result);
  }
  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_phase(const Phase& phase,
                                                                 const SharedBytes& result) const override {
    return active_->start_finishing_phase(phase, result);
  }
  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_parts(
      const Phase& phase, std::vector<SharedBytes> parts) const override {
    return active_->start_finishing_parts(phase, std::move(parts));
  }

 private:
  std::shared_ptr<Program> prototype_;
  std::shared_ptr<Program> active_;
  bool has_problem_ = false;
};

}  // namespace

std::shared_ptr<Program> add_instance_support(std::shared_ptr<Program> program) {
  return std::make_shared<DispatchingProgram>(std::move(program));
}

}  // namespace lifeline::detail
