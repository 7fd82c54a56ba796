#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "wire/types.hpp"

namespace lifeline::detail::simulator {

using namespace std::chrono_literals;

/// Simulated time. Callbacks run in order of time, and in order of scheduling where the times are equal.
class EventQueue {
 public:
  using Callback = std::function<void()>;

  [[nodiscard]] Time get_time() const { return time_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }

  /// A `time` in the past means the current time.
  void schedule_at(Time time, Callback callback);
  void schedule_after(Duration delay, Callback callback) { schedule_at(time_ + delay, std::move(callback)); }

  /// Calls `callback` every `interval`, for the rest of the simulation.
  void schedule_periodically(Duration interval, Callback callback);

  /// Runs the next event. If none is due by `deadline`, advances the time to `deadline` and returns false.
  bool run_next_event(Time deadline);

 private:
  struct Entry {
    Time time;
    std::uint64_t sequence;
    std::size_t callback_index;

    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  Time time_{};
  std::uint64_t next_sequence_ = 0;
  std::uint64_t event_count_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<Callback> callbacks_;
  std::vector<std::size_t> free_callback_indices_;
};

}  // namespace lifeline::detail::simulator
