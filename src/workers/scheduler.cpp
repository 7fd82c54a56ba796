#include "workers/scheduler.hpp"

#include <algorithm>
#include <utility>

#include "wire/invariant.hpp"
#include "workers/chunk_reserve.hpp"

namespace lifeline::detail {
namespace {

constexpr std::memory_order relaxed = std::memory_order_relaxed;
constexpr std::uint32_t max_shares_per_worker = 63;

PauseCause find_pause_cause(const ChunkPool& pool) {
  if (pool.has_finished_round()) {
    return PauseCause::suspension;
  }
  if (pool.get_solution_size() >= max_solution_backlog_size) {
    return PauseCause::output_backlog;
  }
  return pool.get_key_record_size() >= max_key_record_backlog_size ? PauseCause::object_backlog
                                                                   : PauseCause::none;
}

}  // namespace

Scheduler::Scheduler(std::uint32_t worker_count, Time start_time,
                     std::shared_ptr<SharedSignals> process_signals)
    : worker_count_(worker_count),
      threads_(worker_count, process_signals != nullptr),
      requests_(worker_count, threads_.get_capacity(), std::move(process_signals)),
      chunk_pool_(worker_count),
      permits_(worker_count, start_time),
      thread_records_(worker_count, {.expects_chunk = true}) {
  thread_records_.resize(threads_.get_capacity());
}

void Scheduler::advance_time(Time now) {
  const auto active_account =
      has_begun_phase_ ? &WorkStatistics::waiting_worker_ns : &WorkStatistics::joining_worker_ns;
  permits_.account_time(now, requests_.is_halted() ? &WorkStatistics::leaving_worker_ns : active_account);
  previous_surplus_count_ = permits_.get_surplus_count();
}

/// Tasks that have started take precedence over chunks.
Grants Scheduler::dispatch(Time now) {
  Grants grants;
  threads_.update_time(now);
  permits_.release_due_permits(now);
  while (const std::optional<std::uint32_t> thread_index = permits_.grant_free_permit()) {
    grants.push_back({.thread_index = *thread_index});
  }
  if (pending_job_ && !requests_.is_halted() && permits_.get_free_count() > 0 &&
      threads_.get_idle_count() > 0) {
    grants.push_back(assign_job());
  }
  while (can_start_chunk() && threads_.get_idle_count() > 0) {
    grants.push_back(assign_chunk(now));
  }
  store_if_changed(requests_.surplus_count_, permits_.get_surplus_count());
  if (permits_.get_surplus_count() > previous_surplus_count_) {
    requests_.raise_signal();
  }
  store_if_changed(requests_.stall_time_, permits_.get_stall_time());
  update_backlog();
  store_if_changed(requests_.used_thread_count_, chunk_pool_.get_worker_count());
  store_if_changed(requests_.available_size_, chunk_pool_.get_available_size());
  update_queue_signals();
  update_demand();
  return grants;
}

void Scheduler::post_job(std::function<void()> job) {
  check_invariant(!pending_job_, "at most one job of the pool is pending");
  pending_job_ = std::move(job);
  permits_.set_has_pending_job(true);
}

void Scheduler::reset(std::uint64_t chunk_origin) {
  chunk_pool_.reset(chunk_origin);
  requests_.set_pause_cause(PauseCause::none);
  requests_.collection_count_.store(chunk_pool_.get_collection_count(), relaxed);
  begin_phase(*phase_);
  thief_worker_count_ = 0;
  started_worker_count_ = 0;
  has_begun_phase_ = false;
  requests_.has_failure_.store(false, relaxed);
  requests_.signals_->task_signals.is_halted.store(false, relaxed);
  invalidate_bags();
}

void Scheduler::begin_phase(const Phase& phase) {
  static std::atomic<std::uint64_t> execution_count = 0;  // A program outlives the scheduler of a run.
  phase_ = std::make_shared<const Phase>(
      Phase{.index = phase.index, .input = phase.input, .execution_number = ++execution_count});
  requests_.signals_->task_signals.execution_number.store(phase_->execution_number, relaxed);
  chunk_pool_.begin_phase();
  update_backlog();
  has_begun_phase_ = true;
  requests_.get_share_throttle().reset();
}

void Scheduler::request_publication() {
  for (std::uint32_t index = 0; index < chunk_pool_.get_worker_count(); ++index) {
    // An isolated task is all that its thread has not published.
    if (threads_.is_busy(index) && !thread_records_[index].is_isolated && !requests_.is_stale(index) &&
        !requests_.has_publication_request(index)) {
      requests_.threads_[index].has_publication_request.store(true, relaxed);
      ++publication_request_count_;
    }
  }
  requests_.signals_->task_signals.publication_request_count.fetch_add(1, relaxed);
  requests_.raise_signal();
}

Progress Scheduler::collect_progress() {
  Progress progress = chunk_pool_.collect_progress();
  update_backlog();
  requests_.collection_count_.store(chunk_pool_.get_collection_count(), relaxed);
  progress.statistics.merge(permits_.take_statistics());
  return progress;
}

RecordBlocks Scheduler::take_key_records() {
  RecordBlocks blocks = chunk_pool_.take_key_records();
  update_backlog();
  return blocks;
}

void Scheduler::update_backlog() {
  store_if_changed(requests_.pool_pause_cause_, find_pause_cause(chunk_pool_));
  store_if_changed(requests_.has_key_records_, chunk_pool_.get_key_record_size() > 0);
}

void Scheduler::stop() {
  requests_.signals_->task_signals.is_halted.store(true, relaxed);
  request_publication();
}

void Scheduler::restart() {
  ++requests_.signals_->task_signals.restart_count;
  requests_.signals_->task_signals.is_halted = false;
}

WorkerLoad Scheduler::get_load() const {
  WorkerLoad load{.busy_worker_count = count_busy_workers(),
                  .running_worker_count = requests_.is_halted() ? 0 : permits_.get_running_count(),
                  .available_chunk_count = chunk_pool_.get_available_count(),
                  .has_published = publication_request_count_ == 0,
                  .needs_checkpoint = chunk_pool_.has_uncollected_finish() ||
                                      chunk_pool_.get_solution_size() >= max_solution_backlog_size / 8,
                  .has_key_records = chunk_pool_.get_key_record_size() > 0,
                  .is_ordered = chunk_pool_.is_ordered()};
  load.is_saturated = load.available_chunk_count > 0 && permits_.get_free_count() == 0 &&
                      !permits_.has_pending_release() && !requests_.is_halted();
  // An idle thread that is not starving still expects a chunk from this node.
  const std::uint32_t expected_chunk_count =
      load.is_idle() ? 0 : threads_.get_idle_count() - threads_.get_starving_count();
  load.needs_work = !requests_.is_halted() && load.available_chunk_count == 0 &&
                    count_usable_permits() > expected_chunk_count;
  return load;
}

void Scheduler::shut_down() {
  requests_.signals_->task_signals.is_halted.store(true, relaxed);
  invalidate_bags();
}

bool Scheduler::publish(std::uint32_t thread_index, Publication publication, NextStep next_step) {
  const bool is_current = !requests_.is_stale(thread_index);
  if (is_current) {
    requests_.record_bag_size(thread_index,
                              publication.held_chunk ? publication.held_chunk->bytes.size() : 0);
    if (const WorkStatistics& statistics = publication.statistics; statistics.task_count > 0) {
      task_duration_ = Duration(statistics.busy_worker_ns / statistics.task_count);
    }
    permits_.record_tasks(publication.statistics);
    chunk_pool_.publish(thread_index, std::move(publication));
  }
  // After stop(), a thread that continues may have missed the request, and must still release its bag.
  if (next_step != NextStep::continue_chunk || !requests_.is_halted()) {
    clear_publication_request(thread_index);
  }
  thread_records_[thread_index].is_isolated = next_step == NextStep::run_isolated_task;
  if (is_idle_step(next_step)) {
    make_idle(thread_index);
  }
  return is_current;
}

bool Scheduler::fail_assignment(std::uint32_t thread_index) {
  const bool is_current = !requests_.is_stale(thread_index);
  if (is_current) {
    requests_.has_failure_.store(true, relaxed);
    requests_.raise_signal();
  }
  clear_publication_request(thread_index);
  make_idle(thread_index);
  return is_current;
}

void Scheduler::release_assignment(std::uint32_t thread_index) {
  if (!requests_.is_stale(thread_index)) {
    chunk_pool_.release_held_chunk(thread_index);
  }
  clear_publication_request(thread_index);
  make_idle(thread_index);
}

std::vector<SharedBytes> Scheduler::take_chunks_to_merge(std::uint32_t thread_index) {
  return requests_.is_stale(thread_index) ? std::vector<SharedBytes>()
                                          : chunk_pool_.take_chunks_to_merge(thread_index);
}

std::optional<SharedBytes> Scheduler::take_earliest_chunk(std::uint32_t thread_index) {
  return requests_.is_stale(thread_index) ? std::nullopt : chunk_pool_.take_earliest_chunk(thread_index);
}

SpareSlot Scheduler::reserve_slot() {
  const SpareSlot slot = threads_.reserve_slot();
  if (slot.thread_index == chunk_pool_.get_worker_count()) {
    chunk_pool_.add_worker();
  }
  return slot;
}

std::optional<WorkerClock::duration> Scheduler::get_oldest_task_age(Time now) const {
  std::optional<WorkerClock::duration> age;
  for (std::uint32_t index = 0; index < chunk_pool_.get_worker_count(); ++index) {
    if (threads_.is_busy(index) && !requests_.is_stale(index)) {
      const Time start_time = requests_.threads_[index].batch_start_time.load(relaxed);
      age = std::max(age.value_or(WorkerClock::duration()), now - start_time);
    }
  }
  return age;
}

bool Scheduler::has_pending_request() const {
  return publication_request_count_ > 0 || (requests_.has_demand() && chunk_pool_.get_held_count() > 0) ||
         permits_.has_pending_release();
}

std::uint32_t Scheduler::count_busy_workers() const {
  return std::min(chunk_pool_.get_held_count(), worker_count_);
}

std::uint32_t Scheduler::count_usable_permits() const {
  return std::min(permits_.get_free_count(), threads_.get_idle_count() + threads_.get_startable_count());
}

bool Scheduler::can_start_chunk() const {
  return !requests_.is_halted() && chunk_pool_.get_available_count() > 0 && count_usable_permits() > 0;
}

/// The thread has nothing to publish and no task to finish, like one whose bag is stale.
Grant Scheduler::assign_job() {
  const std::uint32_t thread_index = threads_.take_idle_thread();
  permits_.set_has_pending_job(false);
  permits_.acquire_permit();
  requests_.threads_[thread_index].is_stale.store(true, relaxed);
  return {.thread_index = thread_index, .assignment = Assignment{.job = std::exchange(pending_job_, {})}};
}

Grant Scheduler::assign_chunk(Time now) {
  const std::uint32_t thread_index = threads_.take_idle_thread();
  permits_.acquire_permit();
  requests_.record_batch_start(thread_index, now);
  Assignment assignment{.chunk = chunk_pool_.take_chunk(thread_index).bytes,
                        .phase = phase_,
                        .cache_epoch = cache_epoch_,
                        .grant_time = now};
  requests_.record_bag_size(thread_index, assignment.chunk.size());
  if (count_busy_workers() > started_worker_count_) {
    ++started_worker_count_;
    assignment.is_first_task = started_worker_count_ == 1;
    assignment.makes_all_workers_busy = started_worker_count_ == worker_count_;
  }
  return {.thread_index = thread_index, .assignment = std::move(assignment)};
}

void Scheduler::update_queue_signals() {
  // The pool, the task shard and the allocator each keep a record of a chunk.
  constexpr std::uint64_t chunk_overhead = 320;
  TaskSignals& signals = requests_.signals_->task_signals;
  store_if_changed(signals.available_size,
                   chunk_pool_.get_available_size() + (chunk_overhead * chunk_pool_.get_available_count()));
  store_if_changed(signals.earliest_priority, chunk_pool_.get_earliest_priority());
}

void Scheduler::update_demand() {
  const std::uint32_t reserve_count =
      requests_.has_reserve() ? worker_count_
                              : get_reserve_count(worker_count_, task_duration_, chunk_pool_.is_ordered());
  const std::uint32_t consumer_count = count_usable_permits() + thief_worker_count_ + reserve_count;
  const std::uint32_t demand = consumer_count - std::min(consumer_count, chunk_pool_.get_available_count());
  store_if_changed(requests_.signals_->task_signals.has_demand, demand > reserve_count);
  const bool had_demand = requests_.has_demand();
  if (demand == 0 && !had_demand) {
    return;
  }
  const std::uint32_t producer_count = std::max(count_busy_workers(), 1U);
  requests_.shares_per_worker_.store(
      std::min((demand + producer_count - 1) / producer_count, max_shares_per_worker), relaxed);
  requests_.demand_.store(demand, relaxed);
  if (!had_demand) {  // While there is demand, the workers poll it.
    requests_.raise_signal();
  }
}

void Scheduler::make_idle(std::uint32_t thread_index) {
  const bool has_surplus = permits_.get_surplus_count() > 0;
  thread_records_[thread_index] = {.expects_chunk = !has_surplus};
  permits_.release_permit();
  requests_.record_bag_size(thread_index, 0);
  store_if_changed(requests_.threads_[thread_index].is_stale, false);
  threads_.make_idle(thread_index);
  if (has_surplus) {
    threads_.mark_starving(thread_index);
  }
}

void Scheduler::invalidate_bags() {
  for (std::uint32_t index = 0; index < chunk_pool_.get_worker_count(); ++index) {
    requests_.threads_[index].is_stale.store(threads_.is_busy(index), relaxed);
    clear_publication_request(index);
  }
  requests_.raise_signal();
}

void Scheduler::clear_publication_request(std::uint32_t thread_index) {
  if (requests_.has_publication_request(thread_index)) {
    requests_.threads_[thread_index].has_publication_request.store(false, relaxed);
    --publication_request_count_;
  }
}

}  // namespace lifeline::detail
