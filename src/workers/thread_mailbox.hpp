#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>

#include "workers/cpu_handover.hpp"
#include "workers/scheduler.hpp"

namespace lifeline::detail {

/// Where one worker thread waits for a Grant. The scheduler's mutex guards it, except as noted.
class alignas(cache_line_size) ThreadMailbox {
 public:
  using Time = WorkerClock::time_point;

  /// Returns true if the thread sleeps, so that notify() must follow.
  bool deliver_grant(std::optional<Assignment> assignment, Time now) {
    assignment_ = std::move(assignment);
    grant_time_ = now;
    has_grant_.store(true, std::memory_order_release);
    return is_sleeping_;
  }

  /// See CpuHandover.
  void pin_to_current_cpu() { cpu_handover_.pin_to_current_cpu(); }

  /// Needs no lock.
  void notify() { wakeup_.notify_one(); }

  // The remaining functions are for the thread itself. Only sleep_until() needs the lock.

  /// Acquire: the fields that deliver_grant() has written are visible afterwards.
  [[nodiscard]] bool has_grant() const { return has_grant_.load(std::memory_order_acquire); }
  [[nodiscard]] Time get_grant_time() const { return grant_time_; }

  /// Requires has_grant(). No other grant arrives until the thread has given up its permit.
  std::optional<Assignment> take_grant() {
    has_grant_.store(false, std::memory_order_relaxed);
    cpu_handover_.restore_affinity();
    return std::move(assignment_);
  }

  /// Returns has_grant() once that is true, `deadline` has passed, or `policy` forbids spinning.
  [[nodiscard]] bool spin_until(Time deadline, const SpinPolicy& policy) const {
    while (!has_grant()) {
      if (!policy.allows_spinning() || WorkerClock::now() >= deadline) {
        return false;
      }
      pause_processor();
    }
    return true;
  }

  /// Returns has_grant() once that or `is_cancelled` is true, or `deadline` has passed.
  bool sleep_until(std::unique_lock<std::mutex>& lock, std::optional<Time> deadline,
                   const bool& is_cancelled = false) {
    const auto should_wake = [&] { return has_grant() || is_cancelled; };
    is_sleeping_ = true;
    cpu_handover_.prepare_sleep();
    if (deadline) {
      wakeup_.wait_until(lock, *deadline, should_wake);
    } else {
      wakeup_.wait(lock, should_wake);
    }
    is_sleeping_ = false;
    return has_grant();
  }

 private:
  std::atomic<bool> has_grant_ = false;
  bool is_sleeping_ = false;
  Time grant_time_;
  std::optional<Assignment> assignment_;
  std::condition_variable wakeup_;
  CpuHandover cpu_handover_;
};

}  // namespace lifeline::detail
