#pragma once

#include <boost/container/small_vector.hpp>
#include <mutex>

#include "workers/worker_coordinator.hpp"

namespace lifeline::detail {

/// Holds the coordinator's mutex. Its end hands out free permits and available chunks, updates the requests
/// to running workers, and wakes whoever is affected.
class WorkerCoordinator::Transaction {
 public:
  explicit Transaction(WorkerCoordinator& coordinator);
  ~Transaction();

  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;

  [[nodiscard]] WorkerClock::time_point get_time() const { return time_; }

  /// States that the calling thread is about to sleep, so a thread that gets its permit should get its CPU
  /// too.
  void offer_cpu() { is_cpu_offered_ = true; }

 private:
  void schedule_wakeup(WorkerSlot& slot);
  void distribute_permits();
  void assign_chunk(std::uint32_t worker_index);
  void update_demand(const WorkerLoad& load);

  WorkerCoordinator* coordinator_;
  WorkerClock::time_point time_ = WorkerClock::now();
  std::unique_lock<std::mutex> lock_;
  WorkerLoad old_load_;
  std::uint32_t old_surplus_count_;
  bool is_cpu_offered_ = false;
  boost::container::small_vector<WorkerSlot*, 8> slots_to_wake_;
};

}  // namespace lifeline::detail
