#include "object_access/sequential_access.hpp"

#include <chrono>
#include <stdexcept>

namespace lifeline::detail {
namespace {

/// Makes deferred updates visible within their round, as the checkpoints of a node do.
class CommittingAccess final : public SequentialAccess {
 public:
  void start_call(const CallPointer& call, bool is_set_up) override {
    constexpr auto commit_interval = std::chrono::seconds(1);
    if (std::chrono::steady_clock::now() - commit_time_ >= commit_interval) {
      commit_updates();
      commit_time_ = std::chrono::steady_clock::now();
    }
    SequentialAccess::start_call(call, is_set_up);
  }

 private:
  std::chrono::steady_clock::time_point commit_time_ = std::chrono::steady_clock::now();
};

}  // namespace

void SequentialAccess::begin_phase(const Phase& phase) {
  commit_updates();
  restart_worker(phase.index);
}

void SequentialAccess::commit_updates() {
  store_.apply_deferred_updates(take_deferred_updates());
  store_.apply_deferred_updates(get_gateway().take_proposals());
  if (!store_.get_failure().empty()) {
    throw std::runtime_error(store_.get_failure());
  }
  merge_bound_updates();
}

void SequentialAccess::restart_worker(std::uint64_t phase_index) {
  phase_index_ = phase_index;
  store_.take_bound_updates();
  get_gateway().begin_generation(phase_index);
  WorkerAccess::begin_phase({.index = phase_index});
}

void SequentialAccess::execute_calls() {
  for (const CallPointer& call : get_gateway().take_calls()) {
    on_call(*call);
    const OperationResult result = store_.execute_unreplicated(make_operation(*call));
    complete_call(*call, result.status, result.bytes);
    if (call->opcode == Opcode::watch) {
      get_gateway().merge_bound(
          {.address = call->key.address, .type = call->type, .record = Bytes(get_call_result(*call))});
    }
  }
  merge_bound_updates();
}

void SequentialAccess::merge_bound_updates() {
  for (BoundUpdate& update : store_.take_bound_updates()) {
    update.discard_provisional_record([this](const Proposer& proposer) {
      return proposer != get_gateway().get_session(phase_index_).proposer;
    });
    get_gateway().merge_bound(update);
  }
}

std::unique_ptr<WorkerService> make_sequential_access() {
  return std::make_unique<CommittingAccess>();
}

}  // namespace lifeline::detail
