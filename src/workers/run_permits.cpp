#include "workers/run_permits.hpp"

#include <utility>

#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A permit is released at once while the interrupted tasks take at most this long per worker.
constexpr RunPermits::Duration max_interrupted_work = 250ms;
constexpr RunPermits::Duration initial_task_duration = 500ms;
constexpr RunPermits::Duration min_grant_timeout = 2ms;
constexpr RunPermits::Duration min_stall_duration = 20ms;
constexpr double estimation_window_ns = 1e9;

}  // namespace

RunPermits::RunPermits(std::uint32_t permit_count, Time start_time)
    : permit_count_(permit_count), accounted_time_(start_time) {}

void RunPermits::begin_blocking(std::uint32_t thread_index, Time now, Time min_release_time) {
  const Duration task_duration = get_task_duration();
  const auto tasks_per_worker =
      static_cast<Duration::rep>(1 + ((released_count_ + queued_threads_.size()) / permit_count_));
  const Time release_time =
      task_duration * tasks_per_worker <= max_interrupted_work ? now : now + task_duration;
  blocked_threads_.push_back({.thread_index = thread_index,
                              .start_time = now,
                              .release_time = std::max(release_time, min_release_time)});
}

void RunPermits::release_due_permits(Time now) {
  for (auto thread = blocked_threads_.rbegin(); has_pending_release() && thread != blocked_threads_.rend();
       ++thread) {
    if (thread->has_permit && now >= thread->release_time) {
      thread->has_permit = false;
      thread->release_time = now;
      ++released_count_;
      release_permit();
    }
  }
}

std::optional<RunPermits::Time> RunPermits::end_blocking(std::uint32_t thread_index) {
  const auto entry = std::ranges::find(blocked_threads_, thread_index, &BlockedThread::thread_index);
  check_invariant(entry != blocked_threads_.end(), "only a blocked thread ends blocking");
  const BlockedThread thread = *entry;
  blocked_threads_.erase(entry);
  if (thread.has_permit) {
    return std::nullopt;
  }
  --released_count_;
  queued_threads_.push_back(thread_index);
  return thread.release_time;
}

std::optional<std::uint32_t> RunPermits::grant_free_permit() {
  if (queued_threads_.empty() || get_free_count() == 0) {
    return std::nullopt;
  }
  const std::uint32_t thread_index = queued_threads_.front();
  queued_threads_.pop_front();
  ++grant_count_;
  acquire_permit();
  return thread_index;
}

void RunPermits::grant_extra_permit(std::uint32_t thread_index) {
  std::erase(queued_threads_, thread_index);
  ++grant_count_;
  acquire_permit();
}

RunPermits::Duration RunPermits::get_grant_timeout() const {
  return std::max(4 * get_task_duration(), min_grant_timeout);
}

void RunPermits::record_tasks(const WorkStatistics& statistics) {
  recent_task_count_ += static_cast<double>(statistics.task_count);
  recent_busy_ns_ += static_cast<double>(statistics.busy_worker_ns);
  if (recent_busy_ns_ > estimation_window_ns) {
    recent_task_count_ *= estimation_window_ns / std::exchange(recent_busy_ns_, estimation_window_ns);
  }
}

void RunPermits::account_time(Time now, std::uint64_t WorkStatistics::* idle_account) {
  const std::uint64_t elapsed_ns = count_nanoseconds(now - accounted_time_);
  accounted_time_ = std::max(accounted_time_, now);
  statistics_.granted_worker_ns += permit_count_ * elapsed_ns;
  const std::uint32_t blocked_count = std::min(get_free_count(), released_count_);
  const std::uint32_t idle_count = get_free_count() - blocked_count;
  statistics_.object_wait_worker_ns += blocked_count * elapsed_ns;
  statistics_.*idle_account += idle_count * elapsed_ns;
}

WorkStatistics RunPermits::take_statistics() {
  return std::exchange(statistics_, {});
}

std::uint32_t RunPermits::get_surplus_count() const {
  const auto ready_count =
      running_count_ + static_cast<std::uint32_t>(queued_threads_.size()) + (has_pending_job_ ? 1 : 0);
  return ready_count - std::min(ready_count, permit_count_);
}

RunPermits::Time RunPermits::get_stall_time() const {
  return blocked_threads_.empty() ? Time::max() : blocked_threads_.front().start_time + min_stall_duration;
}

RunPermits::Duration RunPermits::get_task_duration() const {
  constexpr double max_task_ns = 3600e9;
  return recent_task_count_ > 0 ? std::chrono::nanoseconds(static_cast<std::int64_t>(
                                      std::min(recent_busy_ns_ / recent_task_count_, max_task_ns)))
                                : initial_task_duration;
}

}  // namespace lifeline::detail
