#include "os/signals.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <system_error>

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

constexpr std::array handled_signals{SIGTERM, SIGUSR1, SIGINT};

std::atomic<int> notification_descriptor = -1;
std::atomic<bool> has_leave_signal = false;
std::atomic<unsigned> interrupt_count = 0;

void on_signal(int signal_number) {
  const int saved_errno = errno;
  if (signal_number == SIGINT) {
    ++interrupt_count;
  } else if (signal_number != SIGCHLD) {
    has_leave_signal = true;
  }
  send_notification();
  errno = saved_errno;
}

void install_handler(int signal_number) {
  struct sigaction action{};
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART | SA_NOCLDSTOP;
  ::sigaction(signal_number, &action, nullptr);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace

sigset_t get_handled_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : handled_signals) {
    ::sigaddset(&signals, signal_number);
  }
  return signals;
}

void install_signal_handlers() {
  notification_descriptor = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (notification_descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), "eventfd");
  }
  std::ranges::for_each(handled_signals, install_handler);
  // A closed pipe or RLIMIT_FSIZE must fail the write, not end the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

void install_child_signal_handler() {
  install_handler(SIGCHLD);
}

bool is_leave_requested() {
  return has_leave_signal;
}

void request_leave() {
  on_signal(SIGTERM);
}

unsigned get_interrupt_count() {
  return interrupt_count;
}

int get_notification_descriptor() {
  return notification_descriptor;
}

void send_notification() {
  ::eventfd_write(notification_descriptor, 1);
}

void clear_notifications() {
  eventfd_t count = 0;
  ::eventfd_read(notification_descriptor, &count);
}

void wait_for_notification(Time deadline) {
  const std::int64_t timeout_ns = std::max(deadline - get_monotonic_time(), Duration{}).count();
  const timespec timeout{.tv_sec = timeout_ns / std::nano::den, .tv_nsec = timeout_ns % std::nano::den};
  pollfd descriptor{.fd = notification_descriptor, .events = POLLIN};
  ::ppoll(&descriptor, 1, &timeout, nullptr);
  clear_notifications();
}

}  // namespace lifeline::detail
