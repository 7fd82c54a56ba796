#include "succession/thread_scheduler.hpp"

#include <algorithm>

#include "wire/invariant.hpp"

namespace lifeline::detail::succession {
namespace {

void wait_for_turn(sem_t& turn) {
  while (::sem_wait(&turn) != 0) {
  }
}

}  // namespace

ThreadScheduler::ThreadScheduler(Random& random)
    : random_(&random),
      previous_platform_(&replace_platform(*this)),
      current_thread_(&add_thread(driver_process_)) {
  // A switch between threads is six times as fast on one CPU.
  cpu_set_t current_cpu{};
  CPU_SET(::sched_getcpu(), &current_cpu);
  ::sched_getaffinity(0, sizeof(previous_cpus_), &previous_cpus_);
  ::sched_setaffinity(0, sizeof(current_cpu), &current_cpu);
}

ThreadScheduler::~ThreadScheduler() {
  ::sched_setaffinity(0, sizeof(previous_cpus_), &previous_cpus_);
  replace_platform(*previous_platform_);
}

ThreadScheduler::Thread& ThreadScheduler::add_thread(SimulatedProcess& process) {
  Thread& thread = threads_.emplace_back();
  thread.process = &process;
  ::sem_init(&thread.turn, 0, 0);
  return thread;
}

/// The clocks of the machines differ by minutes.
std::uint64_t ThreadScheduler::get_unix_time_ns() {
  return (now_ + std::chrono::years(50) - std::chrono::minutes(get_current_process().machine_index)).count();
}

std::thread ThreadScheduler::start_process_thread(SimulatedProcess& process, std::function<void()> run_body) {
  Thread& thread = add_thread(process);
  std::thread system_thread([this, &thread, run_body = std::move(run_body)]() mutable {
    wait_for_turn(thread.turn);
    std::exchange(run_body, {})();
    thread.has_returned = true;
    thread.deadline = never;
    ::sem_post(&select_thread().turn);
  });
  thread.id = system_thread.get_id();
  return system_thread;
}

void ThreadScheduler::join_thread(std::thread& thread) {
  const auto joined_thread = std::ranges::find(threads_, thread.get_id(), &Thread::id);
  block_thread(never, [joined_thread] { return joined_thread->has_returned; });
  thread.join();
  threads_.erase(joined_thread);
}

bool ThreadScheduler::wait_until(std::condition_variable& /*condition*/, std::unique_lock<std::mutex>& lock,
                                 Time deadline, const std::function<bool()>& is_ready) {
  lock.unlock();
  block_thread(deadline, is_ready);
  lock.lock();
  return is_ready();
}

void ThreadScheduler::block_thread(Time deadline, const std::function<bool()>& is_ready) {
  Thread& thread = *current_thread_;
  thread.deadline = deadline;
  thread.is_ready = is_ready ? &is_ready : nullptr;
  if (Thread& next_thread = select_thread(); &next_thread != &thread) {
    ::sem_post(&next_thread.turn);
    wait_for_turn(thread.turn);
  }
  thread.is_ready = nullptr;
}

Time ThreadScheduler::get_wake_time(const Thread& thread) const {
  const bool is_ready = thread.is_ready != nullptr && (*thread.is_ready)();
  const Time wake_time = is_ready ? now_ : std::max(thread.deadline, now_);
  return thread.process->is_dead ? wake_time : std::max(wake_time, thread.process->resume_time);
}

ThreadScheduler::Thread& ThreadScheduler::select_thread() {
  Time earliest_time = never;
  unsigned tie_count = 0;
  for (Thread& thread : threads_) {
    const Time wake_time = get_wake_time(thread);
    if (wake_time < earliest_time) {
      earliest_time = wake_time;
      tie_count = 1;
      current_thread_ = &thread;
    } else if (wake_time == earliest_time && wake_time != never &&
               random_->draw_integer(0U, tie_count++) == 0) {
      current_thread_ = &thread;
    }
  }
  check_invariant(earliest_time != never, "some simulated thread can run");
  now_ = earliest_time;
  return *current_thread_;
}

}  // namespace lifeline::detail::succession
