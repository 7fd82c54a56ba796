#include "workers/worker_coordinator.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "workers/worker_transaction.hpp"

namespace lifeline::detail {
namespace {

constexpr int max_lock_attempt_count = 200;
constexpr std::uint32_t max_spare_count_per_worker = 15;
constexpr std::uint32_t max_spare_count = 320;

}  // namespace

WorkerCoordinator::WorkerCoordinator(const WorkerPoolOptions& options)
    : worker_count_(options.worker_count),
      slots_(worker_count_ + std::min(max_spare_count_per_worker * worker_count_, max_spare_count)),
      spin_policy_(worker_count_),
      chunk_pool_(worker_count_),
      permits_(worker_count_, options.process_start_time),
      thread_count_(worker_count_),
      callbacks_(options.callbacks) {
  for (std::uint32_t index = worker_count_; index > 0; --index) {
    slots_[index - 1].expects_chunk = true;
    add_idle_worker(index - 1);
  }
}

void WorkerCoordinator::reset(std::uint64_t chunk_origin) {
  const Transaction transaction(*this);
  if (result_buffer_) {  // Freeing a large one takes long.
    std::thread([buffer = std::move(result_buffer_)] {}).detach();
  }
  chunk_pool_.reset(chunk_origin);
  is_backlog_full_.store(false, std::memory_order_relaxed);
  set_paused(false);
  collection_count_.store(chunk_pool_.get_collection_count(), std::memory_order_relaxed);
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
  chunk_pool_.add_chunks(std::move(chunks));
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
                                                        std::uint32_t waiting_worker_count,
                                                        std::uint64_t max_sequence) {
  const Transaction transaction(*this);
  return chunk_pool_.withdraw_chunks(thief_worker_count, waiting_worker_count, max_sequence);
}

std::vector<ChunkId> WorkerCoordinator::withdraw_earlier_chunks(std::uint64_t priority,
                                                                std::uint64_t max_sequence) {
  const Transaction transaction(*this);
  return chunk_pool_.withdraw_earlier_chunks(priority, max_sequence);
}

std::uint64_t WorkerCoordinator::get_latest_priority() const {
  const auto lock = lock_state();
  return chunk_pool_.get_latest_priority();
}

Progress WorkerCoordinator::collect_progress() {
  const auto lock = lock_state();
  account_time(WorkerClock::now());
  Progress progress = chunk_pool_.collect_progress();
  collected_result_buffer_ = std::move(result_buffer_);
  is_backlog_full_.store(false, std::memory_order_relaxed);
  collection_count_.store(chunk_pool_.get_collection_count(), std::memory_order_relaxed);
  progress.statistics.merge(permits_.take_statistics());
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
      invoke_callback(&WorkerPoolCallbacks::on_task_exception,
                      TaskFailure{.cause = describe_current_exception()});
      return std::nullopt;
    }
  };
}

void WorkerCoordinator::stop() {
  const Transaction transaction(*this);
  is_halted_.store(true, std::memory_order_relaxed);
  demand_publications();
}

WorkerLoad WorkerCoordinator::get_load() const {
  const auto lock = lock_state();
  return compute_load();
}

std::optional<WorkerClock::duration> WorkerCoordinator::get_oldest_task_age() const {
  const auto lock = lock_state();
  const WorkerClock::time_point now = WorkerClock::now();
  std::optional<WorkerClock::duration> age;
  for (std::uint32_t index = 0; index < chunk_pool_.get_worker_count(); ++index) {
    if (const WorkerSlot& slot = slots_[index]; slot.state == SlotState::busy && !is_stale(index)) {
      const WorkerClock::time_point start_time = slot.batch_start_time.load(std::memory_order_relaxed);
      age = std::max(age.value_or(WorkerClock::duration()), now - start_time);
    }
  }
  return age;
}

std::optional<std::uint64_t> WorkerCoordinator::publish(std::uint32_t worker_index, Publication publication,
                                                        NextStep next_step,
                                                        std::uint32_t claimed_share_count) {
  Transaction transaction(*this);
  if (next_step == NextStep::park) {
    transaction.offer_cpu();
  }
  WorkerSlot& slot = slots_[worker_index];
  std::optional<std::uint64_t> collection_count;
  if (!is_stale(worker_index)) {
    if (publication.detached_entry_count > 0) {
      result_buffer_ = result_buffer_ ? result_buffer_ : std::make_shared<ResultBuffer>();
      result_buffer_->announce_entries(publication.detached_entry_count);
      slot.result_buffer = result_buffer_;
    }
    permits_.record_tasks(publication.statistics);
    chunk_pool_.publish(worker_index, std::move(publication));
    collection_count = chunk_pool_.get_collection_count();
  }
  // After stop(), a worker that continues may have missed the request, and must still release its bag.
  if (next_step != NextStep::continue_chunk || !is_halted()) {
    clear_publication_request(slot);
  }
  slot.is_isolated = next_step == NextStep::run_isolated_task;
  if (is_idle_step(next_step)) {
    make_idle(worker_index);
  }
  release_shares(claimed_share_count);
  return collection_count;
}

void WorkerCoordinator::report_exception(std::uint32_t worker_index, TaskFailure failure) {
  bool is_current = false;
  {
    const Transaction transaction(*this);
    is_current = !is_stale(worker_index);
    if (is_current) {
      is_halted_.store(true, std::memory_order_relaxed);
      raise_signal();
    }
    clear_publication_request(slots_[worker_index]);
    make_idle(worker_index);
  }
  if (is_current) {
    invoke_callback(&WorkerPoolCallbacks::on_task_exception, std::move(failure));
  }
}

std::vector<SharedBytes> WorkerCoordinator::take_chunks_to_merge(std::uint32_t worker_index) {
  const Transaction transaction(*this);
  return is_stale(worker_index) ? std::vector<SharedBytes>() : chunk_pool_.take_chunks_to_merge(worker_index);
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
  WorkerLoad load{.busy_worker_count = count_busy_workers(),
                  .available_chunk_count = chunk_pool_.get_available_count(),
                  .has_published = publication_request_count_ == 0,
                  .has_solution_batch = chunk_pool_.get_solution_size() >= max_solution_backlog_size / 8,
                  .is_ordered = chunk_pool_.is_ordered()};
  // An idle thread that is not starving still expects a chunk from this node.
  const std::size_t expected_chunk_count = load.is_idle() ? 0 : idle_workers_.size() - starving_count_;
  load.needs_work =
      !is_halted() && load.available_chunk_count == 0 && count_usable_permits() > expected_chunk_count;
  return load;
}

std::uint32_t WorkerCoordinator::count_busy_workers() const {
  return std::min(chunk_pool_.get_held_count(), worker_count_);
}

void WorkerCoordinator::account_time(WorkerClock::time_point now) {
  permits_.account_time(now, is_halted(), started_worker_count_);
}

void WorkerCoordinator::raise_signal() {
  signal_.fetch_add(1, std::memory_order_release);
}

bool WorkerCoordinator::has_pending_request() const {
  return publication_request_count_ > 0 || (has_demand() && chunk_pool_.get_held_count() > 0) ||
         permits_.has_pending_release();
}

void WorkerCoordinator::demand_publications() {
  for (WorkerSlot& slot : get_used_slots()) {
    // An isolated task is all that its worker has not published.
    if (slot.state == SlotState::busy && !slot.is_isolated &&
        !slot.is_stale.load(std::memory_order_relaxed) &&
        !slot.has_publication_request.exchange(true, std::memory_order_relaxed)) {
      ++publication_request_count_;
    }
  }
  raise_signal();
}

void WorkerCoordinator::invalidate_bags() {
  for (WorkerSlot& slot : get_used_slots()) {
    slot.is_stale.store(slot.state == SlotState::busy, std::memory_order_relaxed);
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

}  // namespace lifeline::detail
