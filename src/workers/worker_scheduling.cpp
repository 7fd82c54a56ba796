// The functions of WorkerCoordinator in which threads start, sleep and end.
#include <algorithm>
#include <utility>

#include "workers/worker_transaction.hpp"

namespace lifeline::detail {
namespace {

constexpr auto max_spin_duration = std::chrono::microseconds(200);
constexpr auto thread_retry_interval = std::chrono::milliseconds(250);
/// While there are more threads than workers, one that has been idle for this long ends.
constexpr auto spare_idle_timeout = std::chrono::seconds(2);
/// The monitor releases the memory of ended threads in batches of at least this size.
constexpr std::size_t min_ended_thread_count = 4;

}  // namespace

std::vector<bool> WorkerCoordinator::shut_down(WorkerClock::duration timeout) {
  {
    const std::scoped_lock lock(callback_mutex_);
    callbacks_ = {};
  }
  auto lock = lock_state();
  is_shut_down_ = true;
  is_halted_.store(true, std::memory_order_relaxed);
  invalidate_bags();
  for (WorkerSlot& slot : get_used_slots()) {
    slot.wakeup.notify_one();
  }
  monitor_wakeup_.notify_one();
  shutdown_progress_.wait_for(lock, timeout, [this] { return idle_workers_.size() == thread_count_; });
  std::vector<bool> idle_flags;
  for (const WorkerSlot& slot : slots_) {
    idle_flags.push_back(slot.state != SlotState::busy);
  }
  return idle_flags;
}

MonitorEvent WorkerCoordinator::wait_for_monitor_event(WorkerClock::duration interval) {
  auto lock = lock_state();
  const auto is_urgent = [this] { return is_shut_down_ || needs_thread(); };
  is_monitor_waiting_ = !has_pending_request() && ended_workers_.size() < min_ended_thread_count;
  monitor_wakeup_.wait(lock, [&] { return !is_monitor_waiting_ || is_urgent(); });
  if (monitor_wakeup_.wait_for(lock, interval, is_urgent)) {
    return is_shut_down_ ? MonitorEvent::shutdown : MonitorEvent::thread_needed;
  }
  if (ended_workers_.size() >= min_ended_thread_count) {
    return MonitorEvent::threads_ended;
  }
  if (permits_.has_pending_release()) {
    lock.unlock();
    const Transaction transaction(*this);
  }
  return MonitorEvent::request_pending;
}

SpareSlot WorkerCoordinator::reserve_slot() {
  const auto lock = lock_state();
  const auto worker_index = static_cast<std::uint32_t>(
      std::ranges::find(slots_, SlotState::unused, &WorkerSlot::state) - slots_.begin());
  if (worker_index == chunk_pool_.get_worker_count()) {
    chunk_pool_.add_worker();
  }
  std::erase(ended_workers_, worker_index);
  slots_[worker_index].state = SlotState::starting;
  return {.worker_index = worker_index, .is_only_spare = thread_count_++ == get_worker_count()};
}

void WorkerCoordinator::finish_thread_start(std::uint32_t worker_index, bool has_started) {
  const Transaction transaction(*this);
  if (has_started) {
    add_idle_worker(worker_index);
    set_starving(slots_[worker_index]);
  } else {
    slots_[worker_index].state = SlotState::unused;
    --thread_count_;
    thread_retry_time_ = transaction.get_time() + thread_retry_interval;
  }
}

std::vector<std::uint32_t> WorkerCoordinator::take_ended_workers() {
  const auto lock = lock_state();
  return std::exchange(ended_workers_, {});
}

std::optional<Assignment> WorkerCoordinator::wait_for_chunk(std::uint32_t worker_index,
                                                            WorkerClock::duration starvation_timeout) {
  WorkerSlot& slot = slots_[worker_index];
  if (!slot.has_assignment.load(std::memory_order_acquire) &&
      !(slot.expects_chunk && wait_for_local_share(slot, starvation_timeout)) &&
      !sleep_until_assigned(worker_index)) {
    return std::nullopt;
  }
  // No other thread touches the assignment until this worker is idle again.
  slot.has_assignment.store(false, std::memory_order_relaxed);
  slot.cpu_handover.restore_affinity();
  if (slot.assignment.is_first_task) {
    invoke_callback(&WorkerPoolCallbacks::on_first_task);
  }
  if (slot.assignment.makes_all_workers_busy) {
    invoke_callback(&WorkerPoolCallbacks::on_all_workers_busy);
  }
  return std::move(slot.assignment);
}

void WorkerCoordinator::enable_reserve() {
  if (!has_reserve_.load(std::memory_order_relaxed)) {
    const Transaction transaction(*this);
    has_reserve_.store(true, std::memory_order_relaxed);
  }
}

void WorkerCoordinator::begin_blocking(std::uint32_t worker_index, WorkerClock::time_point min_release_time) {
  Transaction transaction(*this);
  transaction.offer_cpu();
  permits_.begin_blocking(worker_index, transaction.get_time(), min_release_time);
}

WorkerClock::duration WorkerCoordinator::end_blocking(std::uint32_t worker_index) {
  WorkerSlot& slot = slots_[worker_index];
  std::optional<WorkerClock::time_point> release_time;
  {
    const Transaction transaction(*this);
    slot.grant_time.reset();
    release_time = permits_.end_blocking(worker_index);
  }
  if (!release_time) {
    return {};
  }
  auto lock = lock_state();
  slot.is_sleeping = true;
  slot.cpu_handover.prepare_sleep();
  while (!slot.grant_time) {
    const std::uint64_t grant_count = permits_.get_grant_count();
    slot.wakeup.wait_for(lock, permits_.get_grant_timeout(), [&] { return slot.grant_time.has_value(); });
    if (permits_.get_grant_count() == grant_count) {  // The counts of free and surplus permits stay the same.
      permits_.grant_extra_permit(worker_index);
      slot.grant_time = WorkerClock::now();
      raise_signal();  // Its batch ends with the current task.
    }
  }
  slot.is_sleeping = false;
  const WorkerClock::duration released_duration = *slot.grant_time - *release_time;
  lock.unlock();
  slot.cpu_handover.restore_affinity();
  return std::max(released_duration, WorkerClock::duration::zero());
}

bool WorkerCoordinator::claim_surplus() {
  std::uint32_t count = surplus_count_.load(std::memory_order_relaxed);
  while (count > 0 && !surplus_count_.compare_exchange_weak(count, count - 1, std::memory_order_relaxed)) {
  }
  return count > 0;
}

std::uint32_t WorkerCoordinator::count_usable_permits() const {
  const std::size_t startable_count = thread_retry_time_ ? 0 : slots_.size() - thread_count_;
  return static_cast<std::uint32_t>(
      std::min<std::size_t>(permits_.get_free_count(), idle_workers_.size() + startable_count));
}

bool WorkerCoordinator::can_start_chunk() const {
  return !is_halted() && chunk_pool_.get_available_count() > 0 && count_usable_permits() > 0;
}

bool WorkerCoordinator::needs_thread() const {
  return idle_workers_.empty() && can_start_chunk();
}

void WorkerCoordinator::make_idle(std::uint32_t worker_index) {
  WorkerSlot& slot = slots_[worker_index];
  slot.expects_chunk = permits_.get_surplus_count() == 0;
  permits_.release_permit();
  add_idle_worker(worker_index);
  if (!slot.expects_chunk) {
    set_starving(slot);
  }
}

void WorkerCoordinator::add_idle_worker(std::uint32_t worker_index) {
  WorkerSlot& slot = slots_[worker_index];
  slot.state = SlotState::idle;
  slot.is_isolated = false;
  slot.is_stale.store(false, std::memory_order_relaxed);
  idle_workers_.push_back(worker_index);
  if (is_shut_down_) {
    shutdown_progress_.notify_one();
  }
}

void WorkerCoordinator::remove_idle_worker(std::uint32_t worker_index) {
  WorkerSlot& slot = slots_[worker_index];
  std::erase(idle_workers_, worker_index);
  starving_count_ -= std::exchange(slot.is_starving, false) ? 1 : 0;
  slot.state = SlotState::unused;
  --thread_count_;
  thread_retry_time_.reset();  // Its replacement must be able to start, since a permit may be free.
  ended_workers_.push_back(worker_index);
  if (ended_workers_.size() >= min_ended_thread_count && std::exchange(is_monitor_waiting_, false)) {
    monitor_wakeup_.notify_one();
  }
}

void WorkerCoordinator::set_starving(WorkerSlot& slot) {
  if (slot.state == SlotState::idle && !std::exchange(slot.is_starving, true)) {
    ++starving_count_;
  }
}

bool WorkerCoordinator::wait_for_local_share(WorkerSlot& slot, WorkerClock::duration starvation_timeout) {
  const WorkerClock::time_point start_time = WorkerClock::now();
  spin_policy_.refresh_sample(start_time);
  const WorkerClock::time_point spin_deadline = start_time + max_spin_duration;
  const WorkerClock::time_point starvation_time = start_time + starvation_timeout;
  if (spin_for_assignment(slot, std::min(spin_deadline, starvation_time))) {
    return true;
  }
  if (WorkerClock::now() < starvation_time) {
    if (auto lock = lock_state(); sleep_for_assignment(lock, slot, starvation_time)) {
      return true;
    }
  }
  {
    const Transaction transaction(*this);
    set_starving(slot);
  }
  return spin_for_assignment(slot, spin_deadline);
}

bool WorkerCoordinator::sleep_until_assigned(std::uint32_t worker_index) {
  WorkerSlot& slot = slots_[worker_index];
  auto lock = lock_state();
  while (!is_shut_down_) {
    // A thread starts only while none is idle, so each idle thread sees the surplus of threads here.
    const auto deadline = thread_count_ > get_worker_count()
                              ? std::optional(WorkerClock::now() + spare_idle_timeout)
                              : std::nullopt;
    if (sleep_for_assignment(lock, slot, deadline)) {
      return true;
    }
    if (slot.state == SlotState::idle && thread_count_ > get_worker_count() && !is_shut_down_) {
      remove_idle_worker(worker_index);
      return false;
    }
  }
  return slot.has_assignment.load(std::memory_order_relaxed);
}

bool WorkerCoordinator::spin_for_assignment(const WorkerSlot& slot, WorkerClock::time_point deadline) const {
  while (!slot.has_assignment.load(std::memory_order_acquire)) {
    if (!spin_policy_.allows_spinning() || WorkerClock::now() >= deadline) {
      return false;
    }
    pause_processor();
  }
  return true;
}

bool WorkerCoordinator::sleep_for_assignment(std::unique_lock<std::mutex>& lock, WorkerSlot& slot,
                                             std::optional<WorkerClock::time_point> deadline) const {
  const auto has_assignment = [&slot] { return slot.has_assignment.load(std::memory_order_relaxed); };
  const auto should_wake = [&] { return has_assignment() || is_shut_down_; };
  slot.is_sleeping = true;
  slot.cpu_handover.prepare_sleep();
  if (deadline) {
    slot.wakeup.wait_until(lock, *deadline, should_wake);
  } else {
    slot.wakeup.wait(lock, should_wake);
  }
  slot.is_sleeping = false;
  return has_assignment();
}

}  // namespace lifeline::detail
