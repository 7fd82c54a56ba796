#include "os/signals.hpp"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <optional>
#include <system_error>
#include <thread>
#include <vector>

#include "os/reserved_signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

// A launcher forwards its interrupt by these two signals, which no solver library catches.
int get_forwarded_interrupt_signal() {
  return SIGRTMAX - 1;
}

int get_time_limit_signal() {
  return SIGRTMAX - 2;
}

std::vector<int> list_handled_signals() {
  std::vector<int> signals{SIGTERM, SIGUSR1, SIGINT, get_forwarded_interrupt_signal(),
                           get_time_limit_signal()};
  if (struct sigaction action{};
      exchange_reserved_action(SIGHUP, nullptr, nullptr) ||
      (::sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler != SIG_IGN)) {
    signals.push_back(SIGHUP);
  }
  return signals;
}

/// One request can arrive as several signals: `timeout` signals its child, and then its process group.
constexpr Duration min_interrupt_interval = std::chrono::milliseconds(250);

std::atomic<int> notification_descriptor = -1;
std::atomic<bool> has_leave_signal = false;
std::atomic<bool> is_time_limit_reached = false;
std::atomic<Time> time_limit = never;
std::atomic<unsigned> interrupt_count = 0;
std::atomic<Time> notice_time = never;
std::atomic<Time> first_interrupt_time = never;
std::atomic<Time> last_interrupt_time = Time::min();
std::array<std::optional<struct sigaction>, NSIG> original_actions;

thread_local sigset_t mask_before_fork;

/// A signal can reach a child before fork() returns in it, and must wait for the original action.
void block_signals() {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, &mask_before_fork);
}

void unblock_signals() {
  ::pthread_sigmask(SIG_SETMASK, &mask_before_fork, nullptr);
  mask_before_fork = {};  // A stripped executable compares it with the thread_local variables of the program.
}

void restore_child_signals() {
  restore_signal_actions();
  unblock_signals();
}

void on_signal(int signal_number) {
  const int saved_errno = errno;
  if (signal_number == get_time_limit_signal()) {
    is_time_limit_reached = true;
  }
  if (signal_number == SIGINT || signal_number == SIGHUP || signal_number >= SIGRTMIN) {
    const Time now = get_monotonic_time();
    last_interrupt_time = now;
    if (Time first_time = never; first_interrupt_time.compare_exchange_strong(first_time, now) ||
                                 (signal_number == SIGINT && now >= first_time + min_interrupt_interval)) {
      ++interrupt_count;
    }
  } else if (signal_number != SIGCHLD) {
    Time no_time = never;
    notice_time.compare_exchange_strong(no_time, get_monotonic_time());
    has_leave_signal = true;
  }
  send_notification();
  errno = saved_errno;
}

void dispatch_signal(int signal_number, siginfo_t* information, void* context) {
  if (!forward_own_signal(signal_number, information, context)) {
    on_signal(signal_number);
  }
}

void install_handler(int signal_number) {
  struct sigaction action{};
  action.sa_sigaction = dispatch_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_NOCLDSTOP;
  replace_signal_action(signal_number, action);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace

sigset_t get_handled_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : list_handled_signals()) {
    ::sigaddset(&signals, signal_number);
  }
  return signals;
}

void replace_signal_action(int signal_number, const struct sigaction& action) {
  [[maybe_unused]] static const int registration =
      ::pthread_atfork(block_signals, unblock_signals, restore_child_signals);
  std::optional<struct sigaction>& original_action = original_actions.at(signal_number);
  release_signal(signal_number);
  if (!original_action) {
    ::sigaction(signal_number, nullptr, &original_action.emplace());
  }
  ::sigaction(signal_number, &action, nullptr);
}

void restore_signal_action(int signal_number) {
  if (const std::optional<struct sigaction>& action = original_actions[signal_number]) {
    release_signal(signal_number);
    ::sigaction(signal_number, &*action, nullptr);
  }
}

void restore_signal_actions() {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    restore_signal_action(signal_number);
  }
  original_actions = {};
}

void disarm_write_signals() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) {};  // The programs that tasks start would inherit SIG_IGN.
  action.sa_flags = SA_RESTART;
  replace_signal_action(SIGPIPE, action);
  replace_signal_action(SIGXFSZ, action);
}

void install_signal_handlers() {
  if (notification_descriptor < 0) {
    notification_descriptor = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  }
  if (notification_descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), "eventfd");
  }
  has_leave_signal = false;
  is_time_limit_reached = false;
  time_limit = never;
  interrupt_count = 0;
  notice_time = never;
  first_interrupt_time = never;
  last_interrupt_time = Time::min();
  for (const int signal_number : list_handled_signals()) {
    install_handler(signal_number);
    reserve_signal(signal_number, dispatch_signal);
  }
  disarm_write_signals();
}

void release_signals() {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    release_signal(signal_number);
  }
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

void set_time_limit(Time deadline) {
  if (deadline >= time_limit.load()) {
    return;
  }
  time_limit = deadline;
  if (deadline <= get_monotonic_time()) {  // So that the caller starts no work.
    return on_signal(get_time_limit_signal());
  }
  std::thread([deadline] {
    std::this_thread::sleep_for(deadline - get_monotonic_time());
    if (time_limit.load() == deadline) {
      on_signal(get_time_limit_signal());
    }
  }).detach();
}

Time get_time_limit() {
  return time_limit;
}

bool has_reached_time_limit() {
  return is_time_limit_reached;
}

void send_signal(pid_t pid, int signal_number) {
  const int interrupt_signal =
      is_time_limit_reached ? get_time_limit_signal() : get_forwarded_interrupt_signal();
  ::kill(pid, signal_number == SIGINT ? interrupt_signal : signal_number);
}

Time get_notice_time() {
  return notice_time;
}

Time get_first_interrupt_time() {
  return first_interrupt_time;
}

Time get_last_interrupt_time() {
  return last_interrupt_time;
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
