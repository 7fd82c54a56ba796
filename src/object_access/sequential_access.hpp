#pragma once

#include "object_access/worker_access.hpp"

namespace lifeline::detail {

/// Keeps all objects in the calling thread's memory. The gateway's wake-up executes the calls at once, so no
/// call ever waits.
class SequentialAccess : public WorkerAccess {
 public:
  SequentialAccess() : WorkerAccess(std::make_shared<ObjectGateway>([this] { execute_calls(); })) {}

  void begin_phase(const Phase& phase) override;

  /// Applies what a checkpoint would carry. Throws std::runtime_error if one of those updates fails.
  void commit_updates();

 protected:
  /// Precedes the execution of each call.
  virtual void on_call(const Call& /*call*/) {}

  /// Discards the deferred updates and the cached bounds.
  void restart_worker(std::uint64_t phase_index);

  [[nodiscard]] ObjectStore& get_store() { return store_; }

 private:
  void execute_calls();
  void merge_bound_updates();

  ObjectStore store_;
  std::uint64_t phase_index_ = 0;
};

}  // namespace lifeline::detail
