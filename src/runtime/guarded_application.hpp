#pragma once

#include <memory>
#include <stdexcept>

#include "lifeline/detail/application.hpp"

namespace lifeline::detail {

/// User code threw an exception in a job of the network thread. Every other node would fail in the same way.
class UserCodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Turns the exceptions of an Application into UserCodeError, to tell them from those of the protocol.
class GuardedApplication final : public Application {
 public:
  explicit GuardedApplication(Application& application) : application_(&application) {}

  void load_problem(BytesView problem) override { application_->load_problem(problem); }
  [[nodiscard]] std::optional<std::uint64_t> get_search_fingerprint() const override {
    return application_->get_search_fingerprint();
  }
  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override;
  [[nodiscard]] bool is_input_shared(std::uint64_t phase_index) const override {
    return application_->is_input_shared(phase_index);
  }
  [[nodiscard]] std::shared_ptr<const ProgressReporter> find_progress_reporter() const override {
    return application_->find_progress_reporter();
  }
  [[nodiscard]] PhaseOutcome finish_phase(const Phase& phase, BytesView result) const override;
  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_parts(
      const Phase& phase, std::vector<SharedBytes> parts) const override;
  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_phase(const Phase& phase,
                                                                 const SharedBytes& result) const override;

 private:
  Application* application_;
};

}  // namespace lifeline::detail
