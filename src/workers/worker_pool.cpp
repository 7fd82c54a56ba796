#include "workers/worker_pool.hpp"

#include <algorithm>
#include <utility>

#include "lifeline/detail/search_program.hpp"
#include "os/reclaim_delay.hpp"
#include "os/system.hpp"
#include "program/mapped_files.hpp"
#include "workers/worker_threads.hpp"

namespace lifeline::detail {
namespace {

/// While progress is held, it is collected this often, since its delay starts with the collection.
constexpr Duration collection_interval = reclaim_delay / 10;

/// After the loss of a worker process, a checkpoint gets this long before the rollback. The chunk of the
/// crash is then run again unchanged, so CrashHistory recognizes it.
constexpr Duration checkpoint_timeout = std::chrono::milliseconds(20);

}  // namespace

WorkerPool::WorkerPool(std::shared_ptr<const Program> program, const WorkerPoolOptions& options)
    : program_(program),
      get_release_time_(options.get_release_time ? options.get_release_time : [] { return Time{}; }),
      scheduler_(std::make_shared<SharedScheduler>(options)),
      threads_(std::make_unique<WorkerThreads>(scheduler_, std::move(program), options)) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::end_threads() {
  threads_.reset();
}

void WorkerPool::post_job(std::function<void()> job) {
  scheduler_->begin_transaction()->post_job(std::move(job));
}

void WorkerPool::reset(std::uint64_t chunk_origin) {
  scheduler_->reset(chunk_origin);
  begin_execution();  // After the reset, so that a worker which reads the new time finds its old bag stale.
  has_abandoned_task_ = false;
  rollback_time_ = never;
  queue_ = {};
  held_records_.clear();
  has_withdrawal_ = false;
}

void WorkerPool::begin_phase(const Phase& phase) {
  is_stopped_ = false;
  scheduler_->lock()->begin_phase(phase);
}

void WorkerPool::clear_caches() {
  scheduler_->lock()->clear_caches();
}

void WorkerPool::add_chunks(std::vector<Chunk> chunks) {
  scheduler_->begin_transaction()->get_chunk_pool().add_chunks(std::move(chunks));
}

void WorkerPool::request_publication() {
  scheduler_->begin_transaction()->request_publication();
}

void WorkerPool::request_chunks(std::uint32_t thief_worker_count) {
  scheduler_->begin_transaction()->request_chunks(thief_worker_count);
}

std::uint64_t WorkerPool::get_pending_size() const {
  return scheduler_->get_requests().get_pending_size();
}

void WorkerPool::set_low_watermark(std::uint64_t size) {
  scheduler_->get_requests().set_low_watermark(size);
}

template <typename Withdraw>
std::vector<Chunk> WorkerPool::withdraw_released_chunks(const Withdraw& withdraw) {
  if (!has_withdrawal_) {
    queue_progress();
  }
  std::vector<Chunk> chunks = withdraw(queue_.get_released_sequence());
  has_withdrawal_ |= !chunks.empty();
  return chunks;
}

std::vector<Chunk> WorkerPool::withdraw_chunks(const ChunkQuota& quota) {
  return withdraw_released_chunks([&](std::uint64_t max_sequence) {
    return scheduler_->begin_transaction()->get_chunk_pool().withdraw_chunks(quota, max_sequence);
  });
}

std::vector<Chunk> WorkerPool::withdraw_earlier_chunks(std::uint64_t priority) {
  // A best-first search asks at a constant rate, and a transfer is sent five times with its replication.
  constexpr std::size_t max_best_first_size = std::size_t{32} << 10U;
  const std::size_t max_size = program_->is_best_first() ? max_best_first_size : max_withdrawal_size;
  return withdraw_released_chunks([&](std::uint64_t max_sequence) {
    return scheduler_->begin_transaction()->get_chunk_pool().withdraw_earlier_chunks(priority, max_sequence,
                                                                                     max_size);
  });
}

std::uint64_t WorkerPool::get_latest_priority() const {
  const auto scheduler = scheduler_->lock();
  const ChunkPool& pool = scheduler->get_chunk_pool();
  return std::min(pool.get_latest_priority(),
                  program_->is_best_first() ? pool.get_earliest_priority() : UINT64_MAX);
}

Progress WorkerPool::collect_progress() {
  const bool has_abandoned_assignment = scheduler_->has_abandoned_assignment();
  if (!std::exchange(has_withdrawal_, false)) {
    queue_progress();
  }
  if (has_abandoned_assignment && queue_.get_next_release_time() == never) {
    rollback_time_ = std::min(rollback_time_, get_monotonic_time() + checkpoint_timeout);
  }
  return queue_.take_progress();
}

PendingValue<std::vector<Bytes>> WorkerPool::take_pending_deltas() {
  return queue_.take_pending_deltas();
}

RecordBlocks WorkerPool::take_key_records() {
  queue_key_records();
  RecordBlocks blocks;
  for (; !held_records_.empty() && is_released(held_records_.front().second, get_execution_start_time());
       held_records_.pop_front()) {
    std::ranges::move(held_records_.front().first, std::back_inserter(blocks));
  }
  return blocks;
}

void WorkerPool::queue_key_records() {
  if (scheduler_->get_requests().has_key_records()) {
    RecordBlocks blocks = scheduler_->lock()->take_key_records();
    held_records_.emplace_back(std::move(blocks), get_release_time_());
  }
}

void WorkerPool::stop() {
  is_stopped_ = true;
  scheduler_->begin_transaction()->stop();
}

void WorkerPool::restart() {
  is_stopped_ = false;
  scheduler_->begin_transaction()->restart();
}

void WorkerPool::set_leave_deadline(Time deadline) {
  scheduler_->get_requests().set_leave_deadline(WorkerClock::time_point(deadline));
}

bool WorkerPool::has_task_to_finish() const {
  const bool has_running_task = scheduler_->lock()->get_oldest_task_age(WorkerClock::now()).has_value();
  return has_running_task && !is_discarded(get_release_time_(), get_execution_start_time());
}

bool WorkerPool::has_held_progress() const {
  const Time release_time = queue_.get_next_release_time();
  return release_time != never && !is_discarded(release_time, get_execution_start_time());
}

PendingValue<std::string> WorkerPool::start_input_check() {
  return [check = start_checking_mapped_files()]() -> std::optional<std::string> {
    try {
      if (check.valid()) {
        if (check.wait_for(Duration()) != std::future_status::ready) {
          return std::nullopt;
        }
        check.get();
      }
      return std::string();
    } catch (const std::exception& error) {
      return error.what();
    }
  };
}

PendingValue<PhaseOutcome> WorkerPool::start_result_extraction(const Phase& phase,
                                                               const std::vector<SharedBytes>& chunks) {
  return compute_in_background([program = program_, phase, chunks] {
    const std::unique_ptr<WorkerBag> bag = program->make_bag(phase, nullptr);
    for (const SharedBytes& chunk : chunks) {
      bag->load_chunk(chunk.get_view());
    }
    return PhaseOutcome{.output = SharedBytes(bag->take_result())};
  });
}

bool WorkerPool::needs_rollback() const {
  // This runs in every poll, and the release time costs system calls.
  const bool has_signal = find_signal_time(get_execution_start_time()) != never;
  return (has_abandoned_task_ ||
          (has_signal && is_discarded(get_release_time_(), get_execution_start_time()))) &&
         can_repeat_discarded_work();
}

Duration WorkerPool::get_oldest_task_age() const {
  return scheduler_->lock()->get_oldest_task_age(WorkerClock::now()).value_or(Duration());
}

void WorkerPool::set_pause_cause(PauseCause cause) {
  scheduler_->get_requests().set_pause_cause(cause);
}

WorkerLoad WorkerPool::get_load() const {
  const auto lock = scheduler_->lock();
  WorkerLoad load = scheduler_->get_load();
  load.is_best_first = load.is_ordered && program_->is_best_first();
  if (load.is_idle() && queue_.get_next_release_time() != never) {
    load.busy_worker_count = 1;  // The shard still has the chunks that the held progress removes.
  }
  return load;
}

Time WorkerPool::poll(Time now) {
  if (now >= next_collection_time_) {
    next_collection_time_ = now + collection_interval;
    if (get_release_time_() > now) {
      queue_progress();
    }
  }
  if (now >= rollback_time_) {
    rollback_time_ = never;
    has_abandoned_task_ = true;
    return now;
  }
  if (release_progress()) {
    return now;
  }
  const Time release_time = queue_.get_next_release_time();
  return release_time == never || is_discarded(release_time, get_execution_start_time())
             ? rollback_time_
             : std::min({release_time, next_collection_time_, rollback_time_});
}

void WorkerPool::queue_progress() {
  Progress progress = scheduler_->collect_progress();
  queue_key_records();  // They are released no later than the progress of their tasks.
  // After the collection, so that it covers the child processes of all collected tasks.
  const Time release_time = get_release_time_();
  queue_.add_progress(std::move(progress), scheduler_->take_pending_deltas(), release_time);
  release_progress();
}

bool WorkerPool::release_progress() {
  bool has_released = false;
  for (; queue_.get_next_release_time() != never &&
         is_released(queue_.get_next_release_time(), get_execution_start_time());
       has_released = true) {
    queue_.release_next();
  }
  return has_released;
}

}  // namespace lifeline::detail
