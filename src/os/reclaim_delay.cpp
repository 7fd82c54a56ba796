#include "os/reclaim_delay.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>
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

}  // namespace

Time get_release_time() {
  static std::mutex mutex;
  static Time next_check_time{};
  static Time release_time{};
  static long reaped_child_counter = get_reaped_child_counter();
  const std::scoped_lock lock(mutex);
  if (const Time now = get_monotonic_time(); now >= next_check_time) {
    next_check_time = now + min_check_interval;
    // In this order, a child that is reaped in between is seen.
    const bool has_child = has_descendants();
    const long counter = get_reaped_child_counter();
    if (std::exchange(reaped_child_counter, counter) != counter || has_child) {
      release_time = get_monotonic_time() + reclaim_delay;
    }
  }
  return release_time;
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
