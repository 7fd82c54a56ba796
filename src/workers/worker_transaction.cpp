#include "workers/worker_transaction.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

constexpr std::uint32_t max_shares_per_worker = 63;

/// Running workers read `target` between batches, so an unchanged value must not invalidate its cache line.
template <typename T>
void store_if_changed(std::atomic<T>& target, T value) {
  if (target.load(std::memory_order_relaxed) != value) {
    target.store(value, std::memory_order_relaxed);
  }
}

}  // namespace

WorkerCoordinator::Transaction::Transaction(WorkerCoordinator& coordinator)
    : coordinator_(&coordinator),
      lock_(coordinator.lock_state()),
      old_load_(coordinator.compute_load()),
      old_surplus_count_(coordinator.permits_.get_surplus_count()) {
  coordinator.account_time(time_);
}

WorkerCoordinator::Transaction::~Transaction() {
  WorkerCoordinator& self = *coordinator_;
  if (self.thread_retry_time_ && time_ >= *self.thread_retry_time_) {
    self.thread_retry_time_.reset();
  }
  distribute_permits();
  const WorkerLoad load = self.compute_load();
  update_demand(load);
  if (load.has_solution_batch) {
    self.is_backlog_full_.store(self.chunk_pool_.get_solution_size() >= max_solution_backlog_size,
                                std::memory_order_relaxed);
  }
  const bool has_load_changed =
      load.needs_work != old_load_.needs_work || load.is_idle() != old_load_.is_idle() ||
      (load.has_published && !old_load_.has_published) ||
      (load.has_solution_batch && !old_load_.has_solution_batch) ||
      (self.thief_worker_count_ > 0 && load.available_chunk_count > old_load_.available_chunk_count);
  const bool wakes_monitor =
      (self.has_pending_request() && std::exchange(self.is_monitor_waiting_, false)) || self.needs_thread();
  lock_.unlock();

  for (WorkerSlot* slot : slots_to_wake_) {
    slot->wakeup.notify_one();
  }
  if (wakes_monitor) {
    self.monitor_wakeup_.notify_one();
  }
  if (has_load_changed) {
    self.invoke_callback(&WorkerPoolCallbacks::wake_network_thread);
  }
}

void WorkerCoordinator::Transaction::schedule_wakeup(WorkerSlot& slot) {
  if (slot.is_sleeping) {
    slots_to_wake_.push_back(&slot);
    if (std::exchange(is_cpu_offered_, false)) {
      slot.cpu_handover.pin_to_current_cpu();
    }
  }
}

/// Tasks that have started take precedence over chunks.
void WorkerCoordinator::Transaction::distribute_permits() {
  WorkerCoordinator& self = *coordinator_;
  self.permits_.release_due_permits(time_);
  while (const std::optional<std::uint32_t> worker_index = self.permits_.grant_free_permit()) {
    WorkerSlot& slot = self.slots_[*worker_index];
    slot.grant_time = time_;
    schedule_wakeup(slot);
  }
  while (self.can_start_chunk() && !self.idle_workers_.empty()) {
    assign_chunk(self.idle_workers_.back());
  }
  store_if_changed(self.surplus_count_, self.permits_.get_surplus_count());
  if (self.permits_.get_surplus_count() > old_surplus_count_) {
    self.raise_signal();
  }
  store_if_changed(self.stall_time_, self.permits_.get_stall_time());
}

void WorkerCoordinator::Transaction::assign_chunk(std::uint32_t worker_index) {
  WorkerCoordinator& self = *coordinator_;
  WorkerSlot& slot = self.slots_[worker_index];
  self.idle_workers_.pop_back();
  self.permits_.acquire_permit();
  slot.state = SlotState::busy;
  self.record_batch_start(worker_index, time_);
  self.starving_count_ -= std::exchange(slot.is_starving, false) ? 1 : 0;
  slot.assignment = {.chunk = self.chunk_pool_.take_chunk(worker_index).bytes, .phase = self.phase_};
  if (self.count_busy_workers() > self.started_worker_count_) {
    ++self.started_worker_count_;
    slot.assignment.is_first_task = self.started_worker_count_ == 1;
    slot.assignment.makes_all_workers_busy = self.started_worker_count_ == self.get_worker_count();
  }
  schedule_wakeup(slot);
  slot.has_assignment.store(true, std::memory_order_release);
}

void WorkerCoordinator::Transaction::update_demand(const WorkerLoad& load) {
  WorkerCoordinator& self = *coordinator_;
  const std::uint32_t reserve_count =
      self.has_reserve_.load(std::memory_order_relaxed) ? self.get_worker_count() : 0;
  const std::uint32_t consumer_count = self.count_usable_permits() + self.thief_worker_count_ + reserve_count;
  const std::uint32_t demand = consumer_count - std::min(consumer_count, load.available_chunk_count);
  const std::uint32_t old_demand = self.demand_.load(std::memory_order_relaxed);
  if (demand == 0 && old_demand == 0) {
    return;
  }
  const std::uint32_t producer_count = std::max(load.busy_worker_count, 1U);
  self.shares_per_worker_.store(
      std::min((demand + producer_count - 1) / producer_count, max_shares_per_worker),
      std::memory_order_relaxed);
  self.demand_.store(demand, std::memory_order_relaxed);
  if (old_demand == 0) {  // While there is demand, the workers poll it.
    self.raise_signal();
  }
}

}  // namespace lifeline::detail
