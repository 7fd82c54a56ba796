#include "runtime/delayed_worker_access.hpp"

#include "os/reclaim_delay.hpp"
#include "program/mapped_files.hpp"

namespace lifeline::detail {

void DelayedWorkerAccess::set_wait_listener(WaitListener& listener) {
  listener_ = &listener;
  WorkerAccess::set_wait_listener(listener);
}

void DelayedWorkerAccess::begin_phase(const Phase& phase) {
  execution_start_time_ = get_execution_start_time();
  WorkerAccess::begin_phase(phase);
}

void DelayedWorkerAccess::start_call(const CallPointer& call, bool is_set_up) {
  if (!call->is_read_only) {
    wait_until_released();
  }
  WorkerAccess::start_call(call, is_set_up);
}

void DelayedWorkerAccess::propose_record(ObjectAddress address, TypeId type, BytesView record) {
  wait_until_released();
  WorkerAccess::propose_record(address, type, record);
}

void DelayedWorkerAccess::wait_until_released() {
  check_cached_file_status();  // Nothing that a task has computed from a changed file may reach an object.
  const Time release_time = get_release_time();
  if (is_released(release_time, execution_start_time_)) {
    return;
  }
  listener_->on_wait();
  listener_->begin_blocking();
  const bool has_release = wait_for_release(release_time, execution_start_time_);
  listener_->end_blocking();
  if (!has_release) {
    throw_object_error(CallStatus::cancelled);
  }
}

}  // namespace lifeline::detail
