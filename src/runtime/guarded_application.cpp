#include "runtime/guarded_application.hpp"

#include <utility>

#include "wire/error_text.hpp"

namespace lifeline::detail {
namespace {

template <typename Function>
auto call_user_code(const Function& function) {
  try {
    return function();
  } catch (const std::bad_alloc&) {
    throw;  // A fault of this node, which the job survives.
  } catch (const std::exception& error) {
    throw UserCodeError(shorten_error_text(error.what()));
  } catch (...) {
    throw UserCodeError("an exception that is not a std::exception");
  }
}

template <typename Value>
PendingValue<Value> guard_pending_value(PendingValue<Value> value) {
  return [value = std::move(value)] { return call_user_code(value); };
}

class GuardedAccumulator final : public ResultAccumulator {
 public:
  explicit GuardedAccumulator(std::unique_ptr<ResultAccumulator> accumulator)
      : accumulator_(std::move(accumulator)) {}

  void merge(BytesView partial_result) override {
    call_user_code([&] { accumulator_->merge(partial_result); });
  }

  [[nodiscard]] Bytes encode_result() const override {
    return call_user_code([&] { return accumulator_->encode_result(); });
  }

  void merge_fragments(std::vector<SharedBytes> fragments) override {
    call_user_code([&] { accumulator_->merge_fragments(std::move(fragments)); });
  }

  [[nodiscard]] std::size_t get_expanded_size() const override { return accumulator_->get_expanded_size(); }
  [[nodiscard]] bool is_congested() const override { return accumulator_->is_congested(); }

  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const override {
    return guard_pending_value(call_user_code([&] { return accumulator_->start_encoding(); }));
  }

 private:
  std::unique_ptr<ResultAccumulator> accumulator_;
};

}  // namespace

std::unique_ptr<ResultAccumulator> GuardedApplication::make_accumulator() const {
  return std::make_unique<GuardedAccumulator>(
      call_user_code([&] { return application_->make_accumulator(); }));
}

PhaseOutcome GuardedApplication::finish_phase(const Phase& phase, BytesView result) const {
  return call_user_code([&] { return application_->finish_phase(phase, result); });
}

PendingValue<PhaseOutcome> GuardedApplication::start_finishing_parts(const Phase& phase,
                                                                     std::vector<SharedBytes> parts) const {
  return guard_pending_value(
      call_user_code([&] { return application_->start_finishing_parts(phase, std::move(parts)); }));
}

PendingValue<PhaseOutcome> GuardedApplication::start_finishing_phase(const Phase& phase,
                                                                     const SharedBytes& result) const {
  return guard_pending_value(
      call_user_code([&] { return application_->start_finishing_phase(phase, result); }));
}

}  // namespace lifeline::detail
