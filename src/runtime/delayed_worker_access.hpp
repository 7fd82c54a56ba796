#pragma once

#include "object_access/worker_access.hpp"

namespace lifeline::detail {

/// Makes a task wait for the release time (os/reclaim_delay.hpp) before it changes a shared object, because
/// such a change takes effect without a checkpoint.
class DelayedWorkerAccess final : public WorkerAccess {
 public:
  using WorkerAccess::WorkerAccess;

  void set_wait_listener(WaitListener& listener) override;
  void begin_phase(const Phase& phase) override;
  void start_call(const CallPointer& call, bool is_set_up) override;
  void propose_record(ObjectAddress address, TypeId type, BytesView record) override;

 private:
  /// Throws ObjectError if the task's output is discarded, and std::runtime_error if an input file has
  /// changed.
  void wait_until_released();

  WaitListener* listener_ = nullptr;
  Time execution_start_time_{};  ///< A task that outlasts a rollback keeps the earlier one.
};

}  // namespace lifeline::detail
