#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <functional>

#include "wire/types.hpp"

namespace lifeline::detail {

/// The network thread's loop. It calls one poll function after each batch of events, after each notification
/// of signals.hpp, and at the time that the function last returned.
class EventLoop {
 public:
  explicit EventLoop(std::function<Time()> poll);
  ~EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  asio::io_context& get_io_context() { return io_context_; }

  /// Queues one poll behind the handlers that are ready now, however often it is called before then.
  void schedule_poll();

  /// Polls at once if the loop was idle, which saves a system call and lets the poll's messages share packets
  /// with the handler's. A busy loop only schedules the poll, so that it serves many events.
  void poll_soon();

  /// Runs handlers until stop_running(), and propagates their exceptions. May be called again.
  void run_handlers();
  void stop_running() { io_context_.stop(); }

  /// The most CPU time that the thread has used between the ends of two polls, to within 1 ms. A ping waits
  /// that long on a host with idle CPUs, and a loaded host does not change the figure.
  [[nodiscard]] Duration get_longest_pause() const { return longest_pause_; }

 private:
  void measure_pause(Time now);
  void wait_for_next_notification();
  void run_poll();
  void set_timer(Time time);

  std::function<Time()> poll_;
  asio::io_context io_context_;
  asio::posix::stream_descriptor notifications_;
  std::uint64_t notification_count_ = 0;
  asio::steady_timer timer_;
  Time timer_time_ = never;
  Time sample_time_{};
  Duration sampled_cpu_time_{};
  Duration longest_pause_{};
  Time last_poll_end_time_{};
  bool is_poll_scheduled_ = false;
};

}  // namespace lifeline::detail
