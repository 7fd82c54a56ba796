#include "runtime/task_crash.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <forward_list>
#include <memory>
#include <mutex>

#include "os/signals.hpp"

namespace lifeline::detail {
namespace {

constexpr std::array<std::pair<int, const char*>, 6> fatal_signals{{{SIGSEGV, "SIGSEGV"},
                                                                    {SIGBUS, "SIGBUS"},
                                                                    {SIGFPE, "SIGFPE"},
                                                                    {SIGILL, "SIGILL"},
                                                                    {SIGABRT, "SIGABRT"},
                                                                    {SIGTRAP, "SIGTRAP"}}};
constexpr std::size_t signal_stack_bytes = std::size_t{64} << 10U;
constexpr int report_timeout_ms = 2000;
constexpr int exit_call = -1;  ///< The value of `crash_signal` after a task has called exit().

thread_local bool is_worker_thread = false;
std::atomic<int> crash_signal = 0;
std::atomic<bool> is_released = false;
std::atomic<const char*> crash_record_path = nullptr;
std::array<struct sigaction, NSIG> previous_actions{};

/// Async-signal-safe.
void report_crash(int signal_number) {
  if (const char* path = crash_record_path; path != nullptr && *path != '\0') {
    ::close(::open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  }
  crash_signal = signal_number;
  send_notification();
  for (int elapsed_ms = 0; elapsed_ms < report_timeout_ms && !is_released; ++elapsed_ms) {
    ::poll(nullptr, 0, 1);
  }
}

/// Ends the process before static objects are destroyed under the other threads, and never with success.
void on_exit_call() {
  if (is_worker_thread) {
    report_crash(exit_call);
    std::_Exit(EXIT_FAILURE);
  }
}

void on_fatal_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  const bool is_from_hardware = information->si_code > 0;
  if (is_worker_thread && (is_from_hardware || information->si_pid == ::getpid())) {
    report_crash(signal_number);
  }
  // The previous handler, such as a sanitizer's, or the default action gets the signal next. A faulting
  // instruction runs again after the return, and so raises it with the original context.
  ::sigaction(signal_number, &previous_actions[static_cast<std::size_t>(signal_number)], nullptr);
  if (!is_from_hardware || signal_number == SIGTRAP) {
    ::raise(signal_number);
  }
}

void install_fatal_signal_handlers() {
  for (const auto& [signal_number, name] : fatal_signals) {
    struct sigaction action{};
    action.sa_sigaction = on_fatal_signal;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    ::sigaction(signal_number, &action, &previous_actions.at(static_cast<std::size_t>(signal_number)));
  }
}

}  // namespace

void watch_thread_for_crashes() {
  static std::once_flag installation;
  std::call_once(installation, install_fatal_signal_handlers);
  if (std::exchange(is_worker_thread, true)) {
    return;
  }
  // Each call of exit() consumes one registration, and all workers may call it at once. Spare threads
  // start throughout a run, and a registration is never freed.
  constexpr std::uint64_t max_registration_count = 4096;
  if (static std::atomic<std::uint64_t> thread_count = 0; thread_count++ < max_registration_count) {
    std::atexit(on_exit_call);
  }
  stack_t stack{};
  if (::sigaltstack(nullptr, &stack) == 0 && (stack.ss_flags & SS_DISABLE) != 0) {
    // Its pages use no memory before a crash. On the heap, the stacks of spare threads would fragment it.
    thread_local const std::shared_ptr<void> memory(
        ::mmap(nullptr, signal_stack_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
        [](void* address) { ::munmap(address, signal_stack_bytes); });
    if (memory.get() != MAP_FAILED) {
      stack = {.ss_sp = memory.get(), .ss_flags = 0, .ss_size = signal_stack_bytes};
      ::sigaltstack(&stack, nullptr);
    }
  }
}

void set_crash_record_path(const std::filesystem::path& path) {
  // A handler may still read an earlier path, so each run's stays allocated.
  static std::forward_list<std::string> paths;
  crash_record_path = paths.emplace_front(path.string()).c_str();
}

std::optional<std::string> get_task_crash() {
  const int signal_number = crash_signal;
  if (signal_number == 0) {
    return std::nullopt;
  }
  if (signal_number == exit_call) {
    return "a call of exit()";
  }
  const auto* signal = std::ranges::find(fatal_signals, signal_number, &std::pair<int, const char*>::first);
  return fmt::format("signal {} ({})", signal->second, ::strsignal(signal_number));
}

void release_crashed_thread() {
  is_released = true;
}

}  // namespace lifeline::detail
