#include "workers/shared_scheduler.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "os/system.hpp"
#include "program/mapped_files.hpp"

namespace lifeline::detail {
namespace {

constexpr int max_lock_attempt_count = 200;
constexpr auto max_spin_duration = std::chrono::microseconds(200);
/// While there are more threads than workers, one that has been idle for this long ends.
constexpr auto spare_idle_timeout = std::chrono::seconds(2);

}  // namespace

SharedScheduler::Transaction::Transaction(SharedScheduler& owner)
    : owner_(&owner), lock_(owner.lock_mutex()), old_load_(owner.get_load()) {
  owner.scheduler_.advance_time(time_);
}

SharedScheduler::Transaction::~Transaction() {
  Scheduler& scheduler = owner_->scheduler_;
  boost::container::small_vector<ThreadMailbox*, 8> sleepers;
  for (Grant& grant : scheduler.dispatch(time_)) {
    if (ThreadMailbox& mailbox = owner_->mailboxes_[grant.thread_index];
        mailbox.deliver_grant(std::move(grant.assignment), time_)) {
      sleepers.push_back(&mailbox);
    }
  }
  if (is_cpu_offered_ && !sleepers.empty()) {
    sleepers.front()->pin_to_current_cpu();
  }
  if (owner_->is_shut_down_) {
    owner_->shutdown_progress_.notify_one();
  }
  const bool wakes_network_thread = should_wake_network_thread();
  const bool starts_observation = owner_->is_monitor_waiting_ && scheduler.has_pending_request();
  if (starts_observation) {
    owner_->is_monitor_waiting_ = false;
  }
  const bool wakes_monitor = starts_observation || scheduler.needs_thread();
  lock_.unlock();

  for (ThreadMailbox* mailbox : sleepers) {
    mailbox->notify();
  }
  if (wakes_monitor) {
    owner_->monitor_wakeup_.notify_one();
  }
  if (wakes_network_thread) {
    owner_->invoke_callback(&WorkerPoolCallbacks::wake_network_thread);
  }
}

bool SharedScheduler::Transaction::should_wake_network_thread() const {
  const Scheduler& scheduler = owner_->scheduler_;
  const WorkerLoad load = owner_->get_load();
  return load.needs_work != old_load_.needs_work || load.is_idle() != old_load_.is_idle() ||
         load.needs_work_for_core() != old_load_.needs_work_for_core() ||
         (load.has_published && !old_load_.has_published) ||
         (load.has_key_records && !old_load_.has_key_records) ||
         (load.needs_checkpoint && !old_load_.needs_checkpoint) ||
         (scheduler.has_waiting_thief() && load.available_chunk_count > old_load_.available_chunk_count);
}

SharedScheduler::SharedScheduler(const WorkerPoolOptions& options)
    : scheduler_(options.worker_count, options.process_start_time, options.process_signals),
      core_count_(static_cast<std::uint32_t>(get_allowed_cpus().size())),
      spin_policy_(options.worker_count, core_count_),
      mailboxes_(scheduler_.get_threads().get_capacity()),
      callbacks_(options.callbacks) {}

WorkerLoad SharedScheduler::get_load() const {
  WorkerLoad load = scheduler_.get_load();
  load.core_count = core_count_;
  return load;
}

void SharedScheduler::reset(std::uint64_t chunk_origin) {
  const Transaction transaction(*this);
  if (result_buffer_) {  // Freeing a large one takes long.
    std::thread([buffer = std::move(result_buffer_)] {}).detach();
  }
  has_abandoned_assignment_ = false;
  transaction->reset(chunk_origin);
}

Progress SharedScheduler::collect_progress() {
  const auto lock = lock_mutex();
  scheduler_.advance_time(WorkerClock::now());
  collected_result_buffer_ = std::move(result_buffer_);
  return scheduler_.collect_progress();
}

PendingValue<std::vector<Bytes>> SharedScheduler::take_pending_deltas() {
  // Only the server of an input file knows whether the collected tasks can have read a change.
  std::shared_future<void> file_check = start_checking_mapped_files();
  if (!collected_result_buffer_ && !file_check.valid()) {
    return {};
  }
  PendingValue<std::vector<Bytes>> deltas = [] { return std::vector<Bytes>(); };
  if (collected_result_buffer_) {
    deltas = std::exchange(collected_result_buffer_, nullptr)->start_encoding();
  }
  return [this, file_check = std::move(file_check), poll_deltas = std::move(deltas),
          has_failed = false]() mutable -> std::optional<std::vector<Bytes>> {
    try {
      if (!has_failed && file_check.valid()) {
        if (file_check.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
          return std::nullopt;
        }
        file_check.get();
      }
      return has_failed ? std::nullopt : poll_deltas();
    } catch (...) {  // The checkpoint never commits, so the job cannot finish.
      has_failed = true;
      invoke_callback(&WorkerPoolCallbacks::on_task_exception,
                      TaskFailure{.cause = describe_current_exception()}, false);
      return std::nullopt;
    }
  };
}

std::vector<bool> SharedScheduler::shut_down(WorkerClock::duration timeout) {
  {
    const std::scoped_lock lock(callback_mutex_);
    callbacks_ = {};
  }
  auto lock = lock_mutex();
  is_shut_down_ = true;
  scheduler_.shut_down();
  std::ranges::for_each(mailboxes_, &ThreadMailbox::notify);
  monitor_wakeup_.notify_one();
  const ThreadSet& threads = scheduler_.get_threads();
  shutdown_progress_.wait_for(lock, timeout, [&] { return threads.are_all_idle(); });
  std::vector<bool> idle_flags(threads.get_capacity());
  for (std::uint32_t index = 0; index < threads.get_capacity(); ++index) {
    idle_flags[index] = !threads.is_busy(index);
  }
  return idle_flags;
}

MonitorEvent SharedScheduler::wait_for_monitor_event(WorkerClock::duration interval) {
  auto lock = lock_mutex();
  const auto is_urgent = [this] { return is_shut_down_ || scheduler_.needs_thread(); };
  is_monitor_waiting_ = !scheduler_.has_pending_request() && !scheduler_.get_threads().has_ended_batch();
  monitor_wakeup_.wait(lock, [&] { return !is_monitor_waiting_ || is_urgent(); });
  if (monitor_wakeup_.wait_for(lock, interval, is_urgent)) {
    return is_shut_down_ ? MonitorEvent::shutdown : MonitorEvent::thread_needed;
  }
  if (scheduler_.get_threads().has_ended_batch()) {
    return MonitorEvent::threads_ended;
  }
  if (scheduler_.get_permits().has_pending_release()) {
    lock.unlock();
    const Transaction transaction(*this);  // Releases the permits that are due.
  }
  return MonitorEvent::request_pending;
}

std::optional<Assignment> SharedScheduler::wait_for_chunk(std::uint32_t thread_index,
                                                          WorkerClock::duration starvation_timeout) {
  ThreadMailbox& mailbox = mailboxes_[thread_index];
  if (!mailbox.has_grant() &&
      !(scheduler_.expects_chunk(thread_index) && wait_for_local_share(thread_index, starvation_timeout)) &&
      !sleep_until_assigned(thread_index)) {
    return std::nullopt;
  }
  std::optional<Assignment> assignment = mailbox.take_grant();
  if (assignment && assignment->is_first_task) {
    invoke_callback(&WorkerPoolCallbacks::on_first_task);
  }
  if (assignment && assignment->makes_all_workers_busy) {
    invoke_callback(&WorkerPoolCallbacks::on_all_workers_busy);
  }
  return assignment;
}

std::optional<PublicationReceipt> SharedScheduler::publish(std::uint32_t thread_index,
                                                           Publication publication, NextStep next_step,
                                                           std::uint32_t claimed_share_count) {
  Transaction transaction(*this);
  if (next_step == NextStep::park) {
    transaction.offer_cpu();
  }
  const std::size_t entry_count = publication.detached_entry_count;
  const bool is_applied = transaction->publish(thread_index, std::move(publication), next_step);
  get_requests().release_shares(claimed_share_count);
  if (!is_applied) {
    return std::nullopt;
  }
  PublicationReceipt receipt{.collection_count = transaction->get_chunk_pool().get_collection_count()};
  if (entry_count > 0) {
    result_buffer_ = result_buffer_ ? result_buffer_ : std::make_shared<ResultBuffer>();
    result_buffer_->announce_entries(entry_count);
    receipt.result_buffer = result_buffer_;
  }
  return receipt;
}

void SharedScheduler::report_exception(std::uint32_t thread_index, TaskFailure failure, bool follows_stop) {
  const bool is_current = begin_transaction()->fail_assignment(thread_index);
  if (is_current) {
    invoke_callback(&WorkerPoolCallbacks::on_task_exception, std::move(failure), follows_stop);
  }
}

void SharedScheduler::report_lost_process(const ProcessLost& lost) {
  invoke_callback(&WorkerPoolCallbacks::on_process_lost, lost.get_end().cause);
}

void SharedScheduler::abandon_assignment(std::uint32_t thread_index) {
  if (const Transaction transaction(*this); transaction->fail_assignment(thread_index)) {
    has_abandoned_assignment_ = true;
  }
  invoke_callback(&WorkerPoolCallbacks::request_checkpoint);
}

bool SharedScheduler::end_excess_thread(std::uint32_t thread_index) {
  const Transaction transaction(*this);
  if (is_shut_down_ || !transaction->get_threads().has_spare_thread()) {
    return false;
  }
  transaction->release_assignment(thread_index);
  transaction->get_threads().end_excess_thread(thread_index, transaction.get_time());
  return true;
}

void SharedScheduler::begin_blocking(std::uint32_t thread_index, WorkerClock::time_point min_release_time) {
  Transaction transaction(*this);
  transaction.offer_cpu();
  transaction->get_permits().begin_blocking(thread_index, transaction.get_time(), min_release_time);
}

WorkerClock::duration SharedScheduler::end_blocking(std::uint32_t thread_index) {
  const auto release_time = begin_transaction()->get_permits().end_blocking(thread_index);
  if (!release_time) {
    return {};
  }
  ThreadMailbox& mailbox = mailboxes_[thread_index];
  auto lock = lock_mutex();
  RunPermits& permits = scheduler_.get_permits();
  while (!mailbox.has_grant()) {
    const std::uint64_t grant_count = permits.get_grant_count();
    mailbox.sleep_until(lock, WorkerClock::now() + permits.get_grant_timeout());
    if (permits.get_grant_count() == grant_count) {  // The counts of free and surplus permits stay the same.
      permits.grant_extra_permit(thread_index);
      mailbox.deliver_grant(std::nullopt, WorkerClock::now());
      get_requests().raise_signal();  // Its batch ends with the current task.
    }
  }
  lock.unlock();
  mailbox.take_grant();
  return std::max(mailbox.get_grant_time() - *release_time, WorkerClock::duration::zero());
}

std::unique_lock<std::mutex> SharedScheduler::lock_mutex() {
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

bool SharedScheduler::wait_for_local_share(std::uint32_t thread_index,
                                           WorkerClock::duration starvation_timeout) {
  ThreadMailbox& mailbox = mailboxes_[thread_index];
  const WorkerClock::time_point start_time = WorkerClock::now();
  spin_policy_.refresh_sample(start_time);
  const WorkerClock::time_point spin_deadline = start_time + max_spin_duration;
  const WorkerClock::time_point starvation_time = start_time + starvation_timeout;
  if (mailbox.spin_until(std::min(spin_deadline, starvation_time), spin_policy_)) {
    return true;
  }
  if (WorkerClock::now() < starvation_time) {
    if (auto lock = lock_mutex(); mailbox.sleep_until(lock, starvation_time, is_shut_down_)) {
      return true;
    }
  }
  begin_transaction()->get_threads().mark_starving(thread_index);
  return mailbox.spin_until(spin_deadline, spin_policy_);
}

bool SharedScheduler::sleep_until_assigned(std::uint32_t thread_index) {
  ThreadMailbox& mailbox = mailboxes_[thread_index];
  auto lock = lock_mutex();
  ThreadSet& threads = scheduler_.get_threads();
  while (!is_shut_down_) {
    // A thread starts only while none is idle, so each idle thread sees the spare threads here.
    const auto deadline =
        threads.has_spare_thread() ? std::optional(WorkerClock::now() + spare_idle_timeout) : std::nullopt;
    if (mailbox.sleep_until(lock, deadline, is_shut_down_)) {
      return true;
    }
    if (!is_shut_down_ && threads.end_spare_thread(thread_index)) {
      if (threads.has_ended_batch()) {
        is_monitor_waiting_ = false;
        monitor_wakeup_.notify_one();
      }
      return false;
    }
  }
  return mailbox.has_grant();
}

}  // namespace lifeline::detail
