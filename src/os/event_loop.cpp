#include "os/event_loop.hpp"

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
                                     schedule_poll();
                                     wait_for_next_notification();
                                   }
                                 });
}

void EventLoop::schedule_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) {
    asio::post(io_context_, [this] {
      is_poll_scheduled_ = false;
      set_timer(poll_());
    });
  }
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
      schedule_poll();
    }
  });
}

void EventLoop::run_handlers() {
  io_context_.restart();
  schedule_poll();
  io_context_.run();
}

}  // namespace lifeline::detail
