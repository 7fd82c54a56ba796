#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "workers/spin_policy.hpp"

namespace lifeline::detail {

struct SpareSlot {
  std::uint32_t thread_index = 0;
  std::uint32_t spare_count = 0;  ///< Including this thread.
};

/// Which worker threads exist, and which of them are idle. It starts no thread and reads no clock.
///
/// There are more threads than workers after tasks have blocked on shared objects. Any thread may be the next
/// to run or to end, and a new thread gets the lowest unused index.
class ThreadSet {
 public:
  /// Starts with one idle thread per worker. Fewer spare threads can start if each needs a process.
  explicit ThreadSet(std::uint32_t worker_count, bool has_processes = false);

  /// Bounds every thread index.
  [[nodiscard]] std::uint32_t get_capacity() const { return static_cast<std::uint32_t>(states_.size()); }

  [[nodiscard]] bool is_busy(std::uint32_t index) const { return states_[index] == State::busy; }
  [[nodiscard]] bool are_all_idle() const { return idle_threads_.size() == thread_count_; }
  [[nodiscard]] bool has_spare_thread() const { return thread_count_ > worker_count_; }
  [[nodiscard]] std::uint32_t get_idle_count() const {
    return static_cast<std::uint32_t>(idle_threads_.size());
  }

  /// Returns the number of idle threads that no longer expect a chunk from this node.
  [[nodiscard]] std::uint32_t get_starving_count() const { return starving_count_; }

  /// Returns the number of threads that may start now.
  [[nodiscard]] std::uint32_t get_startable_count() const {
    return retry_time_ ? 0 : get_capacity() - thread_count_;
  }

  /// For a thread that is busy or starting.
  void make_idle(std::uint32_t index);

  /// Has no effect unless the thread is idle.
  void mark_starving(std::uint32_t index);

  /// Makes the thread busy that became idle last, since it is the most likely to be still spinning.
  std::uint32_t take_idle_thread();

  /// Reserves the index of a new thread. finish_start() follows.
  SpareSlot reserve_slot();

  /// A thread that has started is starving. After a failed start, no thread starts until update_time() has
  /// passed a retry interval.
  void finish_start(std::uint32_t index, bool has_started, WorkerClock::time_point now);
  void update_time(WorkerClock::time_point now);

  /// Removes the thread and returns true if it is idle and there are more threads than workers.
  bool end_spare_thread(std::uint32_t index);

  /// Like end_spare_thread(), but no thread starts for some seconds.
  void end_excess_thread(std::uint32_t index, WorkerClock::time_point now);

  /// True if enough threads have ended to make a release of their memory worthwhile.
  [[nodiscard]] bool has_ended_batch() const;

  /// Returns the indices whose threads have ended since the last call, and which are still unused.
  std::vector<std::uint32_t> take_ended_threads();

 private:
  enum class State : std::uint8_t { unused, starting, idle, starving, busy };

  void remove_idle_thread(std::uint32_t index, State new_state);

  std::uint32_t worker_count_;
  std::uint32_t thread_count_;
  std::vector<State> states_;                ///< By thread index.
  std::vector<std::uint32_t> idle_threads_;  ///< Including the starving ones, in the order of make_idle().
  std::vector<std::uint32_t> ended_threads_;
  std::uint32_t starving_count_ = 0;
  std::optional<WorkerClock::time_point> retry_time_;
};

}  // namespace lifeline::detail
