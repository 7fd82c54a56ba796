#include "core/event_queue.hpp"

#include <algorithm>

namespace lifeline::detail::simulator {

void EventQueue::schedule_at(Time time, Callback callback) {
  if (free_callback_indices_.empty()) {
    free_callback_indices_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const std::size_t index = free_callback_indices_.back();
  free_callback_indices_.pop_back();
  callbacks_[index] = std::move(callback);
  entries_.push({std::max(time, time_), next_sequence_++, index});
}

void EventQueue::schedule_periodically(Duration interval, Callback callback) {
  schedule_after(interval, [this, interval, callback = std::move(callback)]() mutable {
    callback();
    schedule_periodically(interval, std::move(callback));
  });
}

bool EventQueue::run_next_event(Time deadline) {
  if (entries_.empty() || entries_.top().time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  const Entry entry = entries_.top();
  entries_.pop();
  time_ = entry.time;
  ++event_count_;
  const Callback callback = std::move(callbacks_[entry.callback_index]);
  free_callback_indices_.push_back(entry.callback_index);
  callback();
  return true;
}

}  // namespace lifeline::detail::simulator
