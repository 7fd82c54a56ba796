#include "workers/worker_coordinator.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <thread>
#include <utility>

namespace lifeline::detail {
namespace {

constexpr auto max_spin_duration = std::chrono::microseconds(200);
constexpr int max_lock_attempt_count = 200;
constexpr std::uint32_t max_shares_per_worker = 63;

}  // namespace

std::string describe_current_exception() {
  try {
    throw;
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "a task threw an exception that is not derived from std::exception";
  }
}

/// Holds the mutex. Its end hands chunks to idle workers, updates the demand, and wakes whoever is affected.
class WorkerCoordinator::Transaction {
 public:
  explicit Transaction(WorkerCoordinator& coordinator)
      : coordinator_(&coordinator), lock_(coordinator.lock_state()), old_load_(coordinator.compute_load()) {}

  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;

  [[nodiscard]] WorkerClock::time_point get_time() const { return time_; }

  ~Transaction() {
    WorkerCoordinator& self = *coordinator_;
    boost::container::small_vector<WorkerSlot*, 8> slots_to_wake;
    while (!self.is_halted() && !self.idle_workers_.empty() && self.ledger_.get_available_count() > 0) {
      if (WorkerSlot& slot = self.slots_[self.idle_workers_.back()]; slot.is_sleeping) {
        slots_to_wake.push_back(&slot);
      }
      self.assign_chunk(time_);
    }
    const WorkerLoad load = self.compute_load();
    update_demand(load);
    if (load.has_solution_batch) {
      self.is_backlog_full_.store(self.ledger_.get_solution_size() >= max_solution_backlog_size,
                                  std::memory_order_relaxed);
    }
    const bool has_load_changed =
        load.needs_work != old_load_.needs_work || load.is_idle() != old_load_.is_idle() ||
        (load.has_published && !old_load_.has_published) ||
        (load.has_solution_batch && !old_load_.has_solution_batch) ||
        (self.thief_worker_count_ > 0 && load.available_chunk_count > old_load_.available_chunk_count);
    const bool wakes_monitor = self.has_pending_request() && std::exchange(self.is_monitor_waiting_, false);
    lock_.unlock();

    for (WorkerSlot* slot : slots_to_wake) {
      slot->wakeup.notify_one();
    }
    if (wakes_monitor) {
      self.monitor_wakeup_.notify_one();
    }
    if (has_load_changed) {
      self.invoke_callback(&WorkerPoolCallbacks::wake_network_thread);
    }
  }

 private:
  void update_demand(const WorkerLoad& load) {
    WorkerCoordinator& self = *coordinator_;
    const auto consumer_count =
        static_cast<std::uint32_t>(self.idle_workers_.size()) + self.thief_worker_count_;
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

  WorkerCoordinator* coordinator_;
  WorkerClock::time_point time_ = WorkerClock::now();
  std::unique_lock<std::mutex> lock_;
  WorkerLoad old_load_;
};

WorkerCoordinator::WorkerCoordinator(const WorkerPoolOptions& options)
    : slots_(options.worker_count),
      spin_policy_(options.worker_count),
      ledger_(options.worker_count),
      collection_time_(options.process_start_time),
      callbacks_(options.callbacks) {
  for (std::uint32_t index = options.worker_count; index > 0; --index) {
    make_idle(index - 1, options.process_start_time);
  }
}

void WorkerCoordinator::reset(std::uint64_t chunk_origin) {
  const Transaction transaction(*this);
  if (result_buffer_) {  // Freeing a large one takes long.
    std::thread([buffer = std::move(result_buffer_)] {}).detach();
  }
  account_all_idle_time(transaction.get_time());
  ledger_.reset(chunk_origin);
  is_backlog_full_.store(false, std::memory_order_relaxed);
  set_paused(false);
  collection_count_.store(ledger_.get_collection_count(), std::memory_order_relaxed);
  phase_ = std::make_shared<const Phase>(*phase_);
  thief_worker_count_ = 0;
  started_worker_count_ = 0;
  is_halted_.store(false, std::memory_order_relaxed);
  invalidate_bags();
}

void WorkerCoordinator::begin_phase(const Phase& phase) {
  const auto lock = lock_state();
  phase_ = std::make_shared<const Phase>(phase);
}

void WorkerCoordinator::add_chunks(std::vector<Chunk> chunks) {
  const Transaction transaction(*this);
  ledger_.add_chunks(std::move(chunks));
}

void WorkerCoordinator::request_publication() {
  const Transaction transaction(*this);
  demand_publications();
}

void WorkerCoordinator::request_chunks(std::uint32_t thief_worker_count) {
  const Transaction transaction(*this);
  thief_worker_count_ = thief_worker_count;
}

std::vector<ChunkId> WorkerCoordinator::withdraw_chunks(std::uint32_t thief_worker_count,
                                                        std::uint32_t waiting_worker_count) {
  const Transaction transaction(*this);
  return ledger_.withdraw_chunks(thief_worker_count, waiting_worker_count);
}

std::vector<ChunkId> WorkerCoordinator::withdraw_earlier_chunks(std::uint64_t priority) {
  const Transaction transaction(*this);
  return ledger_.withdraw_earlier_chunks(priority);
}

std::uint64_t WorkerCoordinator::get_latest_priority() const {
  const auto lock = lock_state();
  return ledger_.get_latest_priority();
}

Progress WorkerCoordinator::collect_progress() {
  const auto lock = lock_state();
  const WorkerClock::time_point now = WorkerClock::now();
  account_all_idle_time(now);
  idle_statistics_.granted_worker_ns = slots_.size() * count_nanoseconds(now - collection_time_);
  collection_time_ = now;
  Progress progress = ledger_.collect_progress();
  collected_result_buffer_ = std::move(result_buffer_);
  is_backlog_full_.store(false, std::memory_order_relaxed);
  collection_count_.store(ledger_.get_collection_count(), std::memory_order_relaxed);
  progress.statistics.merge(std::exchange(idle_statistics_, {}));
  return progress;
}

PendingValue<std::vector<Bytes>> WorkerCoordinator::take_pending_deltas() {
  if (!collected_result_buffer_) {
    return {};
  }
  return [this, poll_deltas = std::exchange(collected_result_buffer_, nullptr)->start_encoding(),
          has_failed = false]() mutable -> std::optional<std::vector<Bytes>> {
    try {
      return has_failed ? std::nullopt : poll_deltas();
    } catch (...) {  // The checkpoint never commits, so the job cannot finish.
      has_failed = true;
      invoke_callback(&WorkerPoolCallbacks::on_task_exception, describe_current_exception());
      return std::nullopt;
    }
  };
}

void WorkerCoordinator::stop() {
  const Transaction transaction(*this);
  account_all_idle_time(transaction.get_time());
  is_halted_.store(true, std::memory_order_relaxed);
  demand_publications();
}

WorkerLoad WorkerCoordinator::get_load() const {
  const auto lock = lock_state();
  return compute_load();
}

std::vector<bool> WorkerCoordinator::shut_down(WorkerClock::duration timeout) {
  {
    const std::scoped_lock lock(callback_mutex_);
    callbacks_ = {};
  }
  auto lock = lock_state();
  is_shut_down_ = true;
  is_halted_.store(true, std::memory_order_relaxed);
  invalidate_bags();
  for (WorkerSlot& slot : slots_) {
    slot.wakeup.notify_one();
  }
  monitor_wakeup_.notify_one();
  shutdown_progress_.wait_for(lock, timeout, [this] { return idle_workers_.size() == slots_.size(); });
  std::vector<bool> idle_flags(slots_.size());
  for (const std::uint32_t worker_index : idle_workers_) {
    idle_flags[worker_index] = true;
  }
  return idle_flags;
}

bool WorkerCoordinator::wait_for_pending_request(WorkerClock::duration interval) {
  auto lock = lock_state();
  is_monitor_waiting_ = !has_pending_request();
  monitor_wakeup_.wait(lock, [this] { return !is_monitor_waiting_ || is_shut_down_; });
  return !monitor_wakeup_.wait_for(lock, interval, [this] { return is_shut_down_; });
}

std::optional<Assignment> WorkerCoordinator::wait_for_chunk(std::uint32_t worker_index,
                                                            WorkerClock::duration starvation_timeout) {
  WorkerSlot& slot = slots_[worker_index];
  if (!slot.has_assignment.load(std::memory_order_acquire)) {
    const WorkerClock::time_point start_time = WorkerClock::now();
    spin_policy_.refresh_sample(start_time);
    const WorkerClock::time_point spin_deadline = start_time + max_spin_duration;
    const WorkerClock::time_point starvation_time = start_time + starvation_timeout;
    if (!spin_for_assignment(slot, std::min(spin_deadline, starvation_time)) &&
        !sleep_for_assignment(slot, starvation_time)) {
      mark_starving(slot);
      if (!spin_for_assignment(slot, spin_deadline) && !sleep_for_assignment(slot, std::nullopt)) {
        return std::nullopt;
      }
    }
  }
  // No other thread touches the assignment until this worker is idle again.
  slot.has_assignment.store(false, std::memory_order_relaxed);
  if (slot.assignment.is_first_task) {
    invoke_callback(&WorkerPoolCallbacks::on_first_task);
  }
  if (slot.assignment.makes_all_workers_busy) {
    invoke_callback(&WorkerPoolCallbacks::on_all_workers_busy);
  }
  return std::move(slot.assignment);
}

std::optional<std::uint64_t> WorkerCoordinator::publish(std::uint32_t worker_index, Publication publication,
                                                        NextStep next_step,
                                                        std::uint32_t claimed_share_count) {
  const Transaction transaction(*this);
  WorkerSlot& slot = slots_[worker_index];
  std::optional<std::uint64_t> collection_count;
  if (!is_stale(worker_index)) {
    if (publication.detached_entry_count > 0) {
      result_buffer_ = result_buffer_ ? result_buffer_ : std::make_shared<ResultBuffer>();
      result_buffer_->announce_entries(publication.detached_entry_count);
      slot.result_buffer = result_buffer_;
    }
    ledger_.publish(worker_index, std::move(publication));
    collection_count = ledger_.get_collection_count();
  }
  // After stop(), a worker that continues may have missed the request, and must still release its bag.
  if (next_step != NextStep::continue_chunk || !is_halted()) {
    clear_publication_request(slot);
  }
  slot.is_isolated = next_step == NextStep::run_isolated_task;
  if (next_step == NextStep::wait_for_chunk) {
    make_idle(worker_index, transaction.get_time());
  }
  release_shares(claimed_share_count);
  return collection_count;
}

void WorkerCoordinator::report_exception(std::uint32_t worker_index, std::string message) {
  bool is_current = false;
  {
    const Transaction transaction(*this);
    is_current = !is_stale(worker_index);
    if (is_current) {
      is_halted_.store(true, std::memory_order_relaxed);
      raise_signal();
    }
    clear_publication_request(slots_[worker_index]);
    make_idle(worker_index, transaction.get_time());
  }
  if (is_current) {
    invoke_callback(&WorkerPoolCallbacks::on_task_exception, std::move(message));
  }
}

std::vector<SharedBytes> WorkerCoordinator::absorb_chunks(std::uint32_t worker_index) {
  const Transaction transaction(*this);
  return is_stale(worker_index) ? std::vector<SharedBytes>() : ledger_.absorb_chunks(worker_index);
}

std::uint32_t WorkerCoordinator::claim_shares() {
  const std::uint32_t demand = demand_.load(std::memory_order_relaxed);
  std::uint32_t claimed_count = claimed_share_count_.load(std::memory_order_relaxed);
  if (claimed_count >= demand) {
    return 0;
  }
  const std::uint32_t share_count =
      std::min(demand - claimed_count, shares_per_worker_.load(std::memory_order_relaxed));
  return claimed_share_count_.compare_exchange_strong(claimed_count, claimed_count + share_count,
                                                      std::memory_order_relaxed)
             ? share_count
             : 0;
}

void WorkerCoordinator::release_shares(std::uint32_t share_count) {
  if (share_count > 0) {
    claimed_share_count_.fetch_sub(share_count, std::memory_order_relaxed);
  }
}

std::unique_lock<std::mutex> WorkerCoordinator::lock_state() const {
  std::unique_lock lock(mutex_, std::try_to_lock);
  for (int attempt = 0; !lock && attempt < max_lock_attempt_count && spin_policy_.allows_spinning();
       ++attempt) {
    pause_processor();
    pause_processor();
    static_cast<void>(lock.try_lock());
  }
  if (!lock) {
    lock.lock();
  }
  return lock;
}

WorkerLoad WorkerCoordinator::compute_load() const {
  WorkerLoad load{.busy_worker_count = ledger_.get_held_count(),
                  .available_chunk_count = ledger_.get_available_count(),
                  .has_published = publication_request_count_ == 0,
                  .has_solution_batch = ledger_.get_solution_size() >= max_solution_backlog_size / 8,
                  .is_ordered = ledger_.is_ordered()};
  load.needs_work = !is_halted() && !idle_workers_.empty() && (load.is_idle() || starving_count_ > 0);
  return load;
}

void WorkerCoordinator::raise_signal() {
  signal_.fetch_add(1, std::memory_order_release);
}

bool WorkerCoordinator::has_pending_request() const {
  return publication_request_count_ > 0 || (has_demand() && ledger_.get_held_count() > 0);
}

void WorkerCoordinator::demand_publications() {
  for (WorkerSlot& slot : slots_) {
    // An isolated task is all that its worker has not published.
    if (!slot.is_idle && !slot.is_isolated && !slot.is_stale.load(std::memory_order_relaxed) &&
        !slot.has_publication_request.exchange(true, std::memory_order_relaxed)) {
      ++publication_request_count_;
    }
  }
  raise_signal();
}

void WorkerCoordinator::invalidate_bags() {
  for (WorkerSlot& slot : slots_) {
    slot.is_stale.store(!slot.is_idle, std::memory_order_relaxed);
    slot.has_had_work = false;
    clear_publication_request(slot);
  }
  raise_signal();
}

void WorkerCoordinator::clear_publication_request(WorkerSlot& slot) {
  if (slot.has_publication_request.load(std::memory_order_relaxed)) {
    slot.has_publication_request.store(false, std::memory_order_relaxed);
    --publication_request_count_;
  }
}

void WorkerCoordinator::make_idle(std::uint32_t worker_index, WorkerClock::time_point now) {
  WorkerSlot& slot = slots_[worker_index];
  slot.is_idle = true;
  slot.is_isolated = false;
  slot.is_stale.store(false, std::memory_order_relaxed);
  slot.idle_time = now;
  idle_workers_.push_back(worker_index);
  if (is_shut_down_) {
    shutdown_progress_.notify_one();
  }
}

void WorkerCoordinator::assign_chunk(WorkerClock::time_point now) {
  const std::uint32_t worker_index = idle_workers_.back();
  idle_workers_.pop_back();
  WorkerSlot& slot = slots_[worker_index];
  account_idle_time(slot, now);
  slot.is_idle = false;
  starving_count_ -= std::exchange(slot.is_starving, false) ? 1 : 0;
  slot.assignment = {.chunk = ledger_.take_chunk(worker_index).bytes, .phase = phase_};
  if (!std::exchange(slot.has_had_work, true)) {
    ++started_worker_count_;
    slot.assignment.is_first_task = started_worker_count_ == 1;
    slot.assignment.makes_all_workers_busy = started_worker_count_ == slots_.size();
  }
  slot.has_assignment.store(true, std::memory_order_release);
}

void WorkerCoordinator::account_idle_time(WorkerSlot& slot, WorkerClock::time_point now) {
  const std::uint64_t idle_ns = count_nanoseconds(now - slot.idle_time);
  slot.idle_time = std::max(slot.idle_time, now);
  if (is_halted()) {
    idle_statistics_.leaving_worker_ns += idle_ns;
  } else if (slot.has_had_work) {
    idle_statistics_.waiting_worker_ns += idle_ns;
  } else {
    idle_statistics_.joining_worker_ns += idle_ns;
  }
}

void WorkerCoordinator::account_all_idle_time(WorkerClock::time_point now) {
  for (const std::uint32_t worker_index : idle_workers_) {
    account_idle_time(slots_[worker_index], now);
  }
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

bool WorkerCoordinator::sleep_for_assignment(WorkerSlot& slot,
                                             std::optional<WorkerClock::time_point> deadline) {
  if (deadline && WorkerClock::now() >= *deadline) {
    return false;
  }
  auto lock = lock_state();
  const auto has_assignment = [&slot] { return slot.has_assignment.load(std::memory_order_relaxed); };
  const auto should_wake = [&] { return has_assignment() || is_shut_down_; };
  slot.is_sleeping = true;
  if (deadline) {
    slot.wakeup.wait_until(lock, *deadline, should_wake);
  } else {
    slot.wakeup.wait(lock, should_wake);
  }
  slot.is_sleeping = false;
  return has_assignment();
}

void WorkerCoordinator::mark_starving(WorkerSlot& slot) {
  const Transaction transaction(*this);
  if (slot.is_idle) {
    slot.is_starving = true;
    ++starving_count_;
  }
}

template <typename... Arguments>
void WorkerCoordinator::invoke_callback(std::function<void(Arguments...)> WorkerPoolCallbacks::* callback,
                                        Arguments... arguments) {
  const std::scoped_lock lock(callback_mutex_);
  if (callbacks_.*callback) {
    (callbacks_.*callback)(std::move(arguments)...);
  }
}

}  // namespace lifeline::detail
