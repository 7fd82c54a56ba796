#include "os/reclaim_delay.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "os/descendants.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

/// No process starts, gets a signal and delivers its output in so short a time.
constexpr Duration min_check_interval = std::chrono::microseconds(100);

std::atomic<Time> execution_start_time{};
std::atomic<Time> worker_release_time{};
std::atomic<bool> has_worker_processes = false;

std::mutex own_children_mutex;  ///< Guards the next three.
Time next_check_time{};
Time own_release_time{};
std::optional<long> reaped_child_counter;

Time compute_own_release_time() {
  const std::scoped_lock lock(own_children_mutex);
  if (const Time now = get_monotonic_time(); now >= next_check_time) {
    next_check_time = now + min_check_interval;
    // In this order, a child that is reaped in between is seen.
    const bool has_child = has_descendants();
    const long counter = get_reaped_child_counter();
    if (std::exchange(reaped_child_counter, counter).value_or(counter) != counter || has_child) {
      own_release_time = get_monotonic_time() + reclaim_delay;
    }
  }
  return own_release_time;
}

}  // namespace

Time get_release_time() {
  return has_worker_processes ? worker_release_time.load() : compute_own_release_time();
}

void forget_ended_children() {
  const std::scoped_lock lock(own_children_mutex);
  next_check_time = own_release_time = {};
  reaped_child_counter = get_reaped_child_counter();
}

void call_without_reclaim_delay(const std::function<void()>& run_child) {
  {
    const std::scoped_lock lock(own_children_mutex);
    next_check_time = {};
  }
  std::ignore = get_release_time();  // It notes the earlier children.
  {
    const std::scoped_lock lock(own_children_mutex);
    next_check_time = never;
  }
  run_child();
  const std::scoped_lock lock(own_children_mutex);
  next_check_time = {};
  reaped_child_counter = get_reaped_child_counter();
}

void add_release_time(Time time) {
  for (Time known_time = worker_release_time;
       known_time < time && !worker_release_time.compare_exchange_weak(known_time, time);) {
  }
}

void set_has_worker_processes(bool value) {
  has_worker_processes = value;
}

void begin_execution() {
  execution_start_time = get_monotonic_time();
}

Time get_execution_start_time() {
  return execution_start_time;
}

Time find_signal_time(Time start_time) {
  // A child can also get the interrupt after its node.
  const bool is_interrupted = get_last_interrupt_time() + reclaim_delay > start_time;
  return std::min(get_notice_time(), is_interrupted ? get_first_interrupt_time() : never);
}

bool is_released(Time release_time, Time start_time) {
  // The clock is read first, so a signal that is not yet visible is later than it.
  return release_time <= get_monotonic_time() && !is_discarded(release_time, start_time);
}

bool is_discarded(Time release_time, Time start_time) {
  return find_signal_time(start_time) < release_time;
}

bool wait_for_release(Time release_time, Time start_time) {
  std::this_thread::sleep_until(to_time_point(std::min(release_time, find_signal_time(start_time))));
  return is_released(release_time, start_time);
}

bool can_repeat_discarded_work() {
  return find_signal_time(get_monotonic_time()) == never;
}

}  // namespace lifeline::detail
