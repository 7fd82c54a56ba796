#include "os/event_loop.hpp"

#include <algorithm>
#include <asio/post.hpp>
#include <utility>

#include "os/signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {

EventLoop::EventLoop(std::function<Time()> poll)
    : poll_(std::move(poll)),
      io_context_(1),
      notifications_(io_context_, get_notification_descriptor()),
      timer_(io_context_) {
  wait_for_next_notification();
}

EventLoop::~EventLoop() {
  notifications_.release();
}

void EventLoop::wait_for_next_notification() {
  notifications_.async_read_some(asio::buffer(&notification_count_, sizeof(notification_count_)),
                                 [this](std::error_code error, std::size_t /*size*/) {
                                   if (!error) {
                                     wait_for_next_notification();
                                     poll_soon();
                                   }
                                 });
}

void EventLoop::schedule_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) {
    asio::post(io_context_, [this] {
      is_poll_scheduled_ = false;
      run_poll();
    });
  }
}

/// Reading the CPU clock is a system call, so polls in quick succession share one sample.
void EventLoop::measure_pause(Time now) {
  constexpr Duration min_sample_interval = std::chrono::milliseconds(1);
  if (now - sample_time_ >= min_sample_interval) {
    sample_time_ = now;
    const Duration previous_cpu_time = std::exchange(sampled_cpu_time_, get_thread_cpu_time());
    longest_pause_ = std::max(longest_pause_, sampled_cpu_time_ - previous_cpu_time);
  }
}

void EventLoop::poll_soon() {
  constexpr Duration min_idle_duration = std::chrono::microseconds(20);
  if (!is_poll_scheduled_ && get_monotonic_time() - last_poll_end_time_ >= min_idle_duration) {
    run_poll();
  } else {
    schedule_poll();
  }
}

void EventLoop::run_poll() {
  set_timer(poll_());
  last_poll_end_time_ = get_monotonic_time();
  measure_pause(last_poll_end_time_);
}

/// Never postpones the timer: an early poll is cheaper than a system call after every poll.
void EventLoop::set_timer(Time time) {
  if (time >= timer_time_) {
    return;
  }
  timer_time_ = time;
  timer_.expires_at(to_time_point(time));
  timer_.async_wait([this](std::error_code error) {
    if (!error) {
      timer_time_ = never;
      poll_soon();
    }
  });
}

void EventLoop::run_handlers() {
  io_context_.restart();
  sampled_cpu_time_ = get_thread_cpu_time();
  schedule_poll();
  io_context_.run();
}

}  // namespace lifeline::detail
