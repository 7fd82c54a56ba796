#include <stdexcept>

#include "objects/worker_access.hpp"

namespace lifeline::detail {
namespace {

/// The gateway's wake-up executes the calls at once, so no call ever waits.
class SequentialAccess final : public WorkerAccess {
 public:
  SequentialAccess() : WorkerAccess(std::make_shared<ObjectGateway>([this] { execute_calls(); })) {}

  void begin_phase(const Phase& phase) override {
    store_.apply_deferred_updates(take_deferred_updates());
    store_.apply_deferred_updates(get_gateway().take_proposals());
    if (!store_.get_failure().empty()) {
      throw std::runtime_error(store_.get_failure());
    }
    store_.take_bound_updates();
    get_gateway().begin_generation(phase.index);
    WorkerAccess::begin_phase(phase);
  }

 private:
  void execute_calls() {
    for (const CallPointer& call : get_gateway().take_calls()) {
      const OperationResult result = store_.execute_operation(make_operation(*call));
      complete_call(*call, result.status, result.bytes);
      if (call->opcode == Opcode::watch) {
        get_gateway().merge_bound(
            {.address = call->key.address, .type = call->type, .record = Bytes(get_call_result(*call))});
      }
    }
    for (const BoundUpdate& update : store_.take_bound_updates()) {
      get_gateway().merge_bound(update);
    }
  }

  ObjectStore store_;
};

}  // namespace

std::unique_ptr<WorkerService> make_sequential_access() {
  return std::make_unique<SequentialAccess>();
}

}  // namespace lifeline::detail
