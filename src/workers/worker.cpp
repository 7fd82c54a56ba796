#include "workers/worker.hpp"

#include <algorithm>
#include <exception>
#include <thread>
#include <utility>

#include "program/batch_scope.hpp"
#include "program/mapped_files.hpp"
#include "program/merge_duration.hpp"
#include "program/task_scope.hpp"

namespace lifeline::detail {
namespace {

/// A worker publishes once its tasks have emitted this many bytes.
constexpr std::size_t solution_block_size = std::size_t{32} << 10U;
/// A worker publishes once the maps and sets of its result hold this many entries, so that they stay in its
/// cache (journal/large-results.md).
constexpr std::size_t max_private_entry_count = 8192;
/// A worker publishes once its tasks have spawned this many bytes of key records.
constexpr std::size_t max_private_record_size = std::size_t{256} << 10U;
/// While there is demand for chunks, a batch lasts a microsecond, and a report can read a line of each
/// thread.
constexpr auto min_size_report_interval = std::chrono::microseconds(50);
constexpr auto pause_poll_interval = std::chrono::milliseconds(1);

Chunk make_chunk(EncodedBag bag) {
  return {.bytes = SharedBytes(std::move(bag.bytes)), .priority = bag.priority};
}

std::uint64_t& get_pause_account(WorkStatistics& statistics, PauseCause cause) {
  switch (cause) {
    case PauseCause::output_backlog:
      return statistics.output_wait_worker_ns;
    case PauseCause::object_backlog:
      return statistics.object_wait_worker_ns;
    default:
      return statistics.leaving_worker_ns;
  }
}

}  // namespace

Worker::Worker(std::uint32_t index, std::shared_ptr<SharedScheduler> scheduler,
               std::shared_ptr<const Program> program, bool has_process)
    : index_(index),
      scheduler_(std::move(scheduler)),
      requests_(&scheduler_->get_requests()),
      program_(std::move(program)),
      has_process_(has_process),
      pacing_(has_process ? process_batch_limits : thread_batch_limits) {}

void Worker::run_assignments(std::unique_ptr<WorkerService> service) {
  const UserCodeScope scope(origin_);
  service_ = std::move(service);
  if (service_) {
    service_->set_wait_listener(*this);
  }
  while (auto assignment = scheduler_->wait_for_chunk(index_, pacing_.get_starvation_timeout())) {
    if (assignment->job) {
      assignment->job();
      scheduler_->publish(index_, {}, NextStep::wait_for_chunk, 0);
      continue;
    }
    inspection_lock_.lock();
    run_assignment(std::move(*assignment));
    origin_ = {};
    merged_chunks_.clear();
    inspection_lock_.unlock();
    if (std::exchange(is_in_excess_, false)) {
      break;
    }
  }
  phase_.reset();
  bag_.reset();
  service_.reset();
  compactor_.discard_collected_deltas(requests_->get_collection_count());
}

void Worker::on_wait() {
  if (!bag_->is_set_up() && !requests_->has_reserve()) {
    scheduler_->begin_transaction()->enable_reserve();
  }
}

/// A released permit later makes a thread publish, so the release obeys the rate limit of result deltas.
void Worker::begin_blocking() {
  suspend_batch();
  if (!bag_->is_set_up()) {
    scheduler_->begin_blocking(index_, pacing_.get_next_result_time());
  }
}

std::chrono::nanoseconds Worker::end_blocking() {
  const auto duration = bag_->is_set_up() ? WorkerClock::duration() : scheduler_->end_blocking(index_);
  released_duration_ += duration;
  resume_batch();
  return duration;
}

void Worker::publish_if_in_long_task(bool (*flush_stores)()) {
  const std::unique_lock lock(inspection_mutex_, std::try_to_lock);
  if (lock && batch_state_ == BatchState::running) {
    batch_state_ = BatchState::observed;
    return;
  }
  if (!lock || batch_state_ != BatchState::observed ||
      (!requests_->is_halted() && WorkerClock::now() < requests_->get_handover_time())) {
    return;
  }
  batch_state_ = BatchState::uninspectable;
  requests_->raise_signal();
  if (!flush_stores()) {
    return;
  }
  std::optional<RunningTask> running_task;
  try {
    check_cached_file_status();
    running_task = bag_->isolate_running_task(released_bags_);
  } catch (...) {  // Nothing has changed yet. The worker reports the error when it encodes these tasks.
    running_task.reset();
  }
  std::optional<Bytes> updates = running_task ? take_completed_updates() : std::nullopt;
  if (!running_task || !updates) {
    released_bags_.clear();
    return;
  }
  batch_state_ = BatchState::published;
  published_task_count_ = running_task->completed_task_count;
  statistics_.task_count += published_task_count_;
  Publication publication = start_publication();
  publication.held_chunk = make_chunk(std::move(running_task->bag));
  publication.detached_entry_count = running_task->result.detached_entry_count;
  publication.deferred_updates = std::move(*updates);
  publication.solutions = std::move(running_task->solutions);
  publication.key_records = bag_->take_completed_key_records();
  const std::optional<PublicationReceipt> receipt =
      scheduler_->publish(index_, std::move(publication), NextStep::run_isolated_task, 0);
  if (receipt &&
      receipt->result_buffer) {  // The task cannot reach its result while this thread has the lock.
    receipt->result_buffer->insert_entries(*bag_, running_task->result.detached_entry_count);
  }
}

std::optional<Bytes> Worker::take_completed_updates() {
  try {
    return service_ ? service_->take_completed_updates() : Bytes();
  } catch (...) {  // Some updates may be lost, so the worker must not publish their tasks.
    inspection_error_ = std::current_exception();
    return std::nullopt;
  }
}

void Worker::run_assignment(Assignment assignment) {
  while (true) {
    try {
      const TaskScope scope;
      start_chunk(assignment);
      return run_bag();
    } catch (const ProcessLost& lost) {
      if (!recover_from_loss(lost)) {
        return;
      }
      assignment.chunk = origin_.chunk;
      assignment.grant_time = WorkerClock::now();
    } catch (...) {
      return fail_assignment(describe_current_exception());
    }
  }
}

void Worker::start_chunk(const Assignment& assignment) {
  const WorkerClock::duration idle_duration = advance_time();
  origin_ = {.phase = assignment.phase.get(), .chunk = assignment.chunk};
  retry_plan_ = scheduler_->get_crash_history().find_retry_plan(origin_);
  has_crashed_chunk_ = retry_plan_.task_count > 0;
  restart_count_ = requests_->get_task_signals().restart_count;
  origin_.may_end_process = may_end_process();
  if (phase_ != assignment.phase) {
    statistics_ = {};
    phase_.reset();
    bag_.reset();  // Its process can serve the next one.
    if (service_) {
      service_->begin_phase(*assignment.phase);
    }
    bag_ = program_->make_bag(*assignment.phase, service_.get());
    phase_ = assignment.phase;
    pacing_.begin_phase(time_);
    split_backoff_ = {};
  }
  // The scheduler counts the wait only until the grant, and unaccounted time is reported as repeated work.
  statistics_.waiting_worker_ns += count_nanoseconds(std::min(idle_duration, time_ - assignment.grant_time));
  if (service_) {
    service_->set_cache_epoch(assignment.cache_epoch);
  }
  is_isolated_ = false;
  bag_->set_cache_epoch(assignment.cache_epoch);
  for (const SharedBytes& chunk : merged_chunks_) {  // After the loss of a process.
    bag_->load_chunk(chunk.get_view());
  }
  bag_->load_chunk(assignment.chunk.get_view());
  statistics_.publishing_worker_ns += count_nanoseconds(advance_time());
  pacing_.begin_slice(time_);
  pacing_.begin_piece(time_);
  pacing_.record_handover(time_ - assignment.grant_time);
}

void Worker::run_bag() {
  while (true) {
    // Acquire: the requests that precede this signal value are visible below.
    const std::uint32_t signal = requests_->get_signal().load(std::memory_order_acquire);
    if (requests_->is_stale(index_)) {
      phase_.reset();
      scheduler_->publish(index_, {}, NextStep::wait_for_chunk, 0);
      return;
    }
    if (requests_->is_halted() && bag_->is_plain_stack()) {
      merge_available_chunks();
    }
    if (bag_->is_empty()) {
      publish_bag(NextStep::wait_for_chunk);
      return;
    }
    // At the end of a time slice, the worker exchanges its bag for the earliest chunk of the pool.
    if (requests_->is_halted() ||
        (bag_->is_ordered() && pacing_.has_slice_ended(time_) && !is_retry_pending())) {
      bag_->release_all_tasks(released_bags_);
      publish_bag(NextStep::wait_for_chunk);
      return;
    }
    if (!is_retry_pending() && requests_->claim_surplus()) {
      bag_->release_all_tasks(released_bags_);
      publish_bag(NextStep::park);
      return;
    }
    requests_->record_batch_start(index_, time_);
    report_bag_size();
    if (!is_retry_pending()) {
      serve_requests();
    }
    if (const PauseCause cause = requests_->get_pause_cause(); cause != PauseCause::none) {
      std::this_thread::sleep_for(pause_poll_interval);
      get_pause_account(statistics_, cause) += count_nanoseconds(advance_time());
    } else if (!requests_->is_halted()) {
      load_earlier_chunk();
      run_batch(signal);
      if (bag_->has_finished_round()) {
        // R243: the bag's tasks are dropped if this publication commits. The scheduler pauses all workers.
        publish_bag(NextStep::wait_for_chunk);
        phase_.reset();
        return;
      }
    }
  }
}

/// Merges the fragments that splits have left on a leaving node, which would otherwise accumulate under
/// churn. See journal/memory.md.
void Worker::merge_available_chunks() {
  std::vector<EncodedBag> own_bags;
  if (!bag_->is_empty()) {
    bag_->release_all_tasks(own_bags);
  }
  const std::vector<SharedBytes> chunks = scheduler_->begin_transaction()->take_chunks_to_merge(index_);
  for (const SharedBytes& chunk : chunks) {
    bag_->load_chunk(chunk.get_view());
  }
  for (const EncodedBag& bag : own_bags) {
    bag_->load_chunk(bag.bytes);
  }
}

void Worker::load_earlier_chunk() {
  if (bag_->get_order_request() != OrderRequest::load_chunk || is_retry_pending()) {
    return;
  }
  if (std::optional<SharedBytes> chunk = scheduler_->begin_transaction()->take_earliest_chunk(index_)) {
    merged_chunks_.push_back(origin_.chunk);
    origin_ = {.phase = origin_.phase, .chunk = std::move(*chunk)};
    bag_->load_chunk(origin_.chunk.get_view());
  }
}

void Worker::fail_assignment(std::string message) {
  if (!inspection_lock_) {
    inspection_lock_.lock();
  }
  TaskFailure failure = make_task_failure(std::move(message), &origin_);
  add_running_task(failure, &origin_);
  discard_bag();
  scheduler_->report_exception(index_, std::move(failure),
                               requests_->get_task_signals().has_halted_since(restart_count_));
}

/// R270: the pool still has the worker's last publication, and nothing of its later tasks. Their updates of
/// objects are provisional until the end of the term, so those need a rollback.
bool Worker::recover_from_loss(const ProcessLost& lost) {
  discard_bag();
  if (!requests_->is_stale(index_) && !requests_->is_halted()) {
    const ProcessEnd& end = lost.get_end();
    if (end.is_failed_fork && end_excess_thread()) {
      return false;
    }
    scheduler_->report_lost_process(lost);
    const ProcessCrashCount counter =
        scheduler_->get_crash_history().add_crash(origin_, retry_plan_.counter, end);
    if (counter.has_reached_limit()) {
      scheduler_->report_exception(index_, describe_crashing_task(end, counter));
      return false;
    }
    if (!lost.has_changed_objects()) {
      if (end.is_external && end_excess_thread()) {
        return false;
      }
      prepare_replacement(end);
      return true;
    }
  }
  scheduler_->abandon_assignment(index_);
  return false;
}

/// The spare processes may have taken the memory or the process ids that the lost one needed.
bool Worker::end_excess_thread() {
  is_in_excess_ = merged_chunks_.empty() && scheduler_->end_excess_thread(index_);
  return is_in_excess_;
}

TaskFailure Worker::describe_crashing_task(const ProcessEnd& end, const ProcessCrashCount& counter) {
  TaskFailure failure = make_task_failure(counter.format_error("a task", end), &origin_);
  failure.bag.value().max_task_count = 1;
  failure.backtrace = end.backtrace;
  try {
    const std::unique_ptr<WorkerBag> bag = program_->make_bag(*origin_.phase, nullptr);
    bag->load_chunk(origin_.chunk.get_view());
    failure.task_json = bag->is_empty() ? "" : bag->describe_next_task();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the crash may be in these calls.
  }
  return failure;
}

void Worker::discard_bag() {
  if (!inspection_lock_) {
    inspection_lock_.lock();
  }
  batch_state_ = BatchState::uninspectable;
  inspection_error_ = nullptr;
  origin_.running_bag = nullptr;
  phase_.reset();
  released_bags_.clear();
  requests_->release_shares(std::exchange(claimed_share_count_, 0));
}

void Worker::report_bag_size() {
  if (time_ >= next_size_report_time_) {
    next_size_report_time_ = time_ + min_size_report_interval;
    const std::uint64_t size = bag_->estimate_encoded_size();
    requests_->record_bag_size(index_, size);
    scheduler_->check_low_watermark(size);
  }
}

void Worker::serve_requests() {
  const bool should_isolate = pacing_.should_isolate() && time_ >= requests_->get_handover_time();
  if (should_isolate || time_ >= get_split_time()) {
    claimed_share_count_ = requests_->claim_shares();
  }
  if (claimed_share_count_ > 0) {
    bag_->split_shares(claimed_share_count_, released_bags_);
    if (released_bags_.empty()) {
      requests_->release_shares(std::exchange(claimed_share_count_, 0));
      pacing_.record_failed_split();
    }
  }
  if (requests_->is_stalled(time_) && pacing_.is_stall_release_due(time_)) {
    bag_->isolate_next_task(released_bags_);
    pacing_.record_stall_release(time_, released_bags_.size());
  }
  if (should_isolate) {
    bag_->isolate_next_task(released_bags_);
    publish_bag(NextStep::run_isolated_task);
  } else if (is_isolated_ || has_crashed_chunk_ || retry_plan_.task_count > 0 || !released_bags_.empty() ||
             bag_->get_solution_size() >= solution_block_size || must_publish_records() ||
             pacing_.is_publication_due(time_, requests_->has_publication_request(index_) ||
                                                   has_confirmations() ||
                                                   bag_->get_order_request() == OrderRequest::publish_tasks ||
                                                   bag_->count_result_entries() >= max_private_entry_count)) {
    publish_bag(NextStep::continue_chunk);
  }
}

WorkerClock::time_point Worker::get_split_time() const {
  return std::max(pacing_.get_split_time(requests_->get_share_throttle()), requests_->get_handover_time());
}

/// While a thread is idle or a thief waits, the tasks of the records may be all that they can get.
bool Worker::must_publish_records() const {
  const std::size_t size = bag_->get_key_record_size();
  return size >= max_private_record_size || (size > 0 && requests_->has_demand() && pacing_.may_share(time_));
}

std::uint64_t Worker::get_task_limit() const {
  std::optional<WorkerClock::duration> share_wait;
  if (requests_->has_demand()) {
    share_wait = get_split_time() - time_;
  }
  // A crash counts against a task only if its batch has no other.
  const bool has_single_task = is_isolated_ || bag_->is_set_up();
  const std::uint64_t task_limit = has_single_task ? 1 : pacing_.get_task_limit(share_wait);
  return retry_plan_.task_count > 0 ? std::min(task_limit, retry_plan_.batch_size) : task_limit;
}

void Worker::run_batch(std::uint32_t signal) {
  const YieldCondition condition{.signal = &requests_->get_signal(),
                                 .expected_signal = signal,
                                 .task_limit = get_task_limit(),
                                 .inspection_mutex = &inspection_mutex_,
                                 .task_signals = &requests_->get_task_signals(),
                                 .execution_number = phase_->execution_number,
                                 .start_time = split_backoff_.get_start_time(time_)};
  const std::uint64_t bag_size = bag_->estimate_encoded_size();
  if (!is_isolated_ && bag_->allows_inspection() && !has_confirmations()) {
    batch_state_ = BatchState::running;
  }
  released_duration_ = {};
  origin_.max_task_count += condition.task_limit;
  restart_count_ = requests_->get_task_signals().restart_count;
  origin_.running_bag = bag_.get();
  origin_.may_end_process = may_end_process();
  inspection_lock_.unlock();
  const std::uint64_t task_count = process_batch(*bag_, condition);
  origin_.running_bag = nullptr;
  inspection_lock_.lock();
  if (inspection_error_) {
    std::rethrow_exception(inspection_error_);
  }

  const WorkerClock::duration duration = advance_time();
  pacing_.record_batch(task_count, duration, released_duration_);
  statistics_.task_count += task_count;
  statistics_.busy_worker_ns += count_nanoseconds(duration - released_duration_);
  if (std::exchange(batch_state_, BatchState::uninspectable) == BatchState::published) {
    bag_->remove_released_tasks();
    statistics_.task_count -= published_task_count_;
    is_isolated_ = true;
  } else if (duration >= SplitBackoff::min_batch_duration) {
    split_backoff_.record_long_batch(duration, origin_.chunk.get_view(), bag_size,
                                     bag_->estimate_encoded_size());
  } else {
    split_backoff_.record_completed_work(duration);
  }
  retry_plan_.task_count -= std::min(retry_plan_.task_count, std::max<std::uint64_t>(task_count, 1));
}

Publication Worker::start_publication() {
  Publication publication;
  publication.released_chunks.reserve(released_bags_.size());
  for (EncodedBag& bag : released_bags_) {
    publication.released_chunks.push_back(make_chunk(std::move(bag)));
  }
  released_bags_.clear();
  if (statistics_.task_count > 0) {
    statistics_.last_task_unix_time_ns =
        count_nanoseconds(std::chrono::system_clock::now().time_since_epoch());
  }
  statistics_.publication_count = 1;
  publication.statistics = std::exchange(statistics_, {});
  return publication;
}

void Worker::publish_bag(NextStep next_step) {
  check_cached_file_status();  // Nothing that tasks have computed from a changed file may count.
  const bool has_split = claimed_share_count_ > 0;
  std::optional<Chunk> held_chunk;
  if (is_idle_step(next_step)) {
    pacing_.end_piece(time_, requests_->get_share_throttle());
  } else {
    held_chunk = make_chunk(bag_->spill_and_encode(released_bags_));
  }
  Publication publication = start_publication();
  publication.held_chunk = held_chunk;
  publication.finishes_round = bag_->has_finished_round();
  ResultDelta result = bag_->take_result_delta();
  const Duration merge_duration = get_merge_duration();
  const bool is_merge_slow = ResultCompactor::is_merge_slow(merge_duration, scheduler_->get_worker_count());
  pacing_.record_result_delta(time_, result, scheduler_->get_worker_count(), merge_duration);
  publication.result_delta = std::move(result.bytes);
  publication.detached_entry_count = result.detached_entry_count;
  publication.solutions = bag_->take_solutions();
  publication.key_records = bag_->take_key_records();
  compactor_.prepare_publication(*program_, requests_->get_collection_count(), publication,
                                 is_merge_slow || compactor_.is_sample_due(time_));
  if (service_) {
    WorkStatistics& statistics = publication.statistics;
    publication.deferred_updates = bag_->take_deferred_updates() + service_->take_deferred_updates();
    const std::uint64_t wait_ns = std::min(service_->take_wait_ns(), statistics.busy_worker_ns);
    statistics.object_wait_worker_ns += wait_ns;
    statistics.busy_worker_ns -= wait_ns;
  }

  // The thread that gets the permit may preempt this one, which is no cost of the publication.
  const auto park_cost = next_step == NextStep::park ? std::optional(advance_time()) : std::nullopt;
  const std::optional<PublicationReceipt> receipt =
      scheduler_->publish(index_, std::move(publication), next_step, std::exchange(claimed_share_count_, 0));
  if (receipt && compactor_.confirm_publication(receipt->collection_count) && is_merge_slow) {
    requests_->record_slow_merge(time_, merge_duration);
  }
  if (std::exchange(has_crashed_chunk_, false) && origin_.max_task_count > 0) {
    scheduler_->get_crash_history().remove_chunk(origin_);
  }
  retry_plan_.counter = {};
  merged_chunks_.clear();
  if (held_chunk) {
    origin_ = {.phase = origin_.phase, .chunk = std::move(held_chunk->bytes)};
  }
  is_isolated_ = next_step == NextStep::run_isolated_task;
  const WorkerClock::duration cost = park_cost.value_or(advance_time());
  statistics_.publishing_worker_ns = count_nanoseconds(cost);
  WorkerClock::duration insertion_cost{};
  if (receipt && receipt->result_buffer) {
    receipt->result_buffer->insert_entries(*bag_, result.detached_entry_count);
    insertion_cost = advance_time();
    // After an idle step, the pool counts this time as waiting.
    statistics_.publishing_worker_ns += is_idle_step(next_step) ? 0 : count_nanoseconds(insertion_cost);
  }
  // An entry is inserted once in any case, but every publication passes over all of a large result.
  pacing_.record_publication(time_, cost, result.is_large ? insertion_cost : WorkerClock::duration());
  if (has_split) {
    pacing_.begin_piece(time_);
  }
}

WorkerClock::duration Worker::advance_time() {
  const WorkerClock::time_point previous_time = std::exchange(time_, WorkerClock::now());
  return time_ - previous_time;
}

}  // namespace lifeline::detail
