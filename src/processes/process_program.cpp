#include "processes/process_program.hpp"

#include <fmt/format.h>

#include "lifeline/detail/search_program.hpp"
#include "os/system.hpp"
#include "processes/proxy_bag.hpp"
#include "wire/user_code_lock.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {
namespace {

/// Returns the result of `function`, which it calls again after the loss of a process, up to the limit.
template <typename Function>
auto retry_after_crashes(std::string_view subject, const Function& function) {
  for (ProcessCrashCount counter;;) {
    try {
      return function();
    } catch (const ProcessLost& lost) {
      counter.add_crash(lost.get_end());
      if (counter.has_reached_limit()) {
        throw std::runtime_error(counter.format_error(subject, lost.get_end()) +
                                 TaskFailure{.backtrace = lost.get_end().backtrace}.format_details());
      }
      prepare_replacement(lost.get_end());
    }
  }
}

class ProxyProgram final : public ProcessProgram,
                           public ProgressReporter,
                           public std::enable_shared_from_this<ProxyProgram> {
 public:
  ProxyProgram(std::shared_ptr<Program> program, std::uint32_t worker_count)
      : program_(std::move(program)),
        template_process_(std::make_shared<TemplateProcess>(program_, worker_count)),
        pool_(std::make_shared<WorkerProcessPool>(template_process_, worker_count + 1)) {}

  [[nodiscard]] std::shared_ptr<SharedSignals> get_signals() const override {
    return template_process_->get_signals();
  }
  void end_processes(const std::function<bool()>& may_wait) override {
    template_process_->end_processes(may_wait);
  }

  [[nodiscard]] std::vector<ArgumentDescription> describe_arguments() const override {
    return program_->describe_arguments();
  }
  [[nodiscard]] Bytes parse_problem(const ArgumentValues& values) const override {
    return program_->parse_problem(values);
  }
  [[nodiscard]] Bytes encode_problem_input(BytesView problem) const override {
    return program_->encode_problem_input(problem);
  }
  [[nodiscard]] bool can_emit_solutions() const override { return program_->can_emit_solutions(); }
  [[nodiscard]] std::string get_solution_path() const override { return program_->get_solution_path(); }
  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override {
    return program_->make_accumulator();
  }
  [[nodiscard]] bool is_input_shared(std::uint64_t phase_index) const override {
    return program_->is_input_shared(phase_index);
  }
  [[nodiscard]] bool has_single_task(std::uint64_t phase_index) const override {
    return program_->has_single_task(phase_index);
  }
  [[nodiscard]] std::shared_ptr<const ProgressReporter> find_progress_reporter() const override {
    return program_->find_progress_reporter() ? shared_from_this() : nullptr;
  }

  void load_problem(BytesView problem) override {
    program_->load_problem(problem);
    if (!problem_) {
      problem_ = SharedBytes::retain_range(problem);
    }
  }

  void construct_search() const override {
    const std::scoped_lock lock(search_mutex_);
    if (!has_search_ && !construction_error_) {
      try {
        summary_ = retry_after_crashes(
            "`make_search`", [this] { return template_process_->construct_search(problem_.value()); });
        set_static_variables();
        has_search_ = true;
      } catch (const std::exception&) {
        construction_error_ = std::current_exception();
      }
    }
    if (construction_error_) {
      std::rethrow_exception(construction_error_);
    }
  }

  [[nodiscard]] std::optional<std::uint64_t> get_search_fingerprint() const override {
    return has_search_ ? summary_.fingerprint : std::nullopt;
  }
  [[nodiscard]] bool is_best_first() const override { return has_search_ && summary_.is_best_first; }

  [[nodiscard]] std::unique_ptr<WorkerBag> make_bag(const Phase& phase,
                                                    WorkerService* service) const override {
    construct_search();
    return make_proxy_bag(*program_, pool_->acquire_process(), phase, service, get_signals());
  }

  [[nodiscard]] PhaseOutcome finish_phase(const Phase& phase, BytesView result) const override {
    return ask_worker<PhaseOutcome>(FinishPhase{phase, SharedBytes::retain_range(result)});
  }

  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_phase(const Phase& phase,
                                                                 const SharedBytes& result) const override {
    return start_finishing_parts(phase, {result});
  }

  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_parts(
      const Phase& phase, std::vector<SharedBytes> parts) const override {
    return compute_in_background([self = shared_from_this(), phase, parts = std::move(parts)] {
      return self->finish_phase(phase, self->combine_parts(parts).get_view());
    });
  }

  [[nodiscard]] Bytes abridge_results(const std::vector<SharedBytes>& results, BytesView incumbent,
                                      std::size_t max_size) const override {
    return ask_worker<Bytes>(AbridgeResults{results, Bytes(incumbent), max_size});
  }

  [[nodiscard]] SearchProgress report_progress(const Phase& phase, BytesView result,
                                               ProgressBounds bounds) const override {
    return ask_worker<SearchProgress>(ReportProgress{phase, Bytes(result), bounds});
  }

  [[nodiscard]] Proposal evaluate_in_worker(std::string json_text, Duration timeout) const override {
    construct_search();
    const Time deadline = get_monotonic_time() + timeout;
    const auto is_overdue = [deadline] { return get_monotonic_time() >= deadline; };
    try {
      return get_reply<Proposal>(pool_->acquire_process()->send_request(
          EvaluateProposal{std::move(json_text)}, nullptr, is_overdue));
    } catch (const ProcessLost& lost) {
      throw InputError(
          is_overdue() ? fmt::format("`evaluate_witness` has not returned within {} s", to_seconds(timeout))
                       : "`evaluate_witness` has crashed: " + lost.get_end().cause);
    }
  }

 private:
  /// Reducers and the operations of objects run in the node, and may read what `make_search` and `make_root`
  /// have set. A worker tries `make_root` first, since it may crash.
  void set_static_variables() const {
    const bool needs_root =
        summary_.has_deferred_root && retry_after_crashes("`make_root`", [this] {
          return decode<bool>(get_reply<Bytes>(pool_->acquire_process()->send_request(MakeDeferredRoot())));
        });
    if (!(summary_.may_have_set_static_variables || needs_root) || !runs_user_code_in_node(*program_)) {
      return;
    }
    const UserCodeLock lock;
    program_->construct_search();
    if (needs_root && !program_->has_deferred_root()) {  // The template's fingerprint precedes `make_root`.
      summary_.fingerprint = program_->get_search_fingerprint();
      return;
    }
    if (program_->get_search_fingerprint() != summary_.fingerprint) {
      throw InputError("`make_search` has derived different data in two processes of this node");
    }
    if (needs_root) {
      program_->make_deferred_root();
    }
  }

  template <typename Reply>
  Reply ask_worker(const WorkerRequest& request) const {
    construct_search();
    return retry_after_crashes(
        "`report`", [&] { return get_reply<Reply>(pool_->acquire_process()->send_request(request)); });
  }

  SharedBytes combine_parts(const std::vector<SharedBytes>& parts) const {
    if (parts.size() == 1) {
      return parts.front();
    }
    const std::unique_ptr<ResultAccumulator> accumulator = make_accumulator();
    for (const SharedBytes& part : parts) {
      accumulator->merge_fragments({part});
    }
    return SharedBytes(accumulator->encode_result());
  }

  std::shared_ptr<Program> program_;
  std::shared_ptr<TemplateProcess> template_process_;
  std::shared_ptr<WorkerProcessPool> pool_;
  std::optional<SharedBytes> problem_;
  mutable std::mutex search_mutex_;
  mutable SearchSummary summary_;  ///< Constant once `has_search_` is true.
  mutable std::atomic<bool> has_search_ = false;
  mutable std::exception_ptr construction_error_;
};

}  // namespace

bool needs_worker_processes(const Program& program) {
  return !program.is_thread_safe() || has_worker_process_setting();
}

bool runs_user_code_in_node(const Program& program) {
  return program.get_template_command().empty();
}

std::shared_ptr<ProcessProgram> make_process_program(std::shared_ptr<Program> program,
                                                     std::uint32_t worker_count) {
  return std::make_shared<ProxyProgram>(std::move(program), worker_count);
}

}  // namespace lifeline::detail
