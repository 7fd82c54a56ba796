#include "os/crash_handler.hpp"

#include <execinfo.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <optional>

#include "os/descendants.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

enum class SignalKind : std::uint8_t {
  fault,  ///< The kernel sends it to the thread whose instruction caused it.
  timer,  ///< The kernel sends it for a timer, which only user code sets.
  other,
};

struct FatalSignal {
  int number;
  const char* name;
  SignalKind kind;
};

constexpr auto fatal_signals = std::to_array<FatalSignal>({{SIGSEGV, "SIGSEGV", SignalKind::fault},
                                                           {SIGBUS, "SIGBUS", SignalKind::fault},
                                                           {SIGFPE, "SIGFPE", SignalKind::fault},
                                                           {SIGILL, "SIGILL", SignalKind::fault},
                                                           {SIGABRT, "SIGABRT", SignalKind::fault},
                                                           {SIGTRAP, "SIGTRAP", SignalKind::fault},
                                                           {SIGSYS, "SIGSYS", SignalKind::fault},
                                                           {SIGALRM, "SIGALRM", SignalKind::timer},
                                                           {SIGVTALRM, "SIGVTALRM", SignalKind::timer},
                                                           {SIGPROF, "SIGPROF", SignalKind::timer},
                                                           {SIGHUP, "SIGHUP", SignalKind::other},
                                                           {SIGQUIT, "SIGQUIT", SignalKind::other},
                                                           {SIGUSR2, "SIGUSR2", SignalKind::other},
                                                           {SIGXCPU, "SIGXCPU", SignalKind::other},
                                                           {SIGKILL, "SIGKILL", SignalKind::other}});
/// A callback may format a task on this stack. Its pages use no memory before a crash.
constexpr std::size_t signal_stack_bytes = std::size_t{256} << 10U;
constexpr std::size_t max_frame_count = 32;

std::atomic<CrashCallback> crash_callback = nullptr;
std::atomic<pid_t> handling_pid = 0;  ///< Differs from the pid of a child, also one that shares this memory.
std::atomic<bool> has_crashed = false;

const FatalSignal& find_signal(int signal_number) {
  return *std::ranges::find(fatal_signals, signal_number, &FatalSignal::number);
}

bool is_handling_process() {
  return handling_pid == ::getpid();
}

[[gnu::always_inline]] inline void report_crash(Crash crash) {
  while (has_crashed.exchange(true)) {
    ::pause();
  }
  std::array<void*, max_frame_count> frames{};
  crash.frames = std::span(frames).first(::backtrace(frames.data(), frames.size())).subspan(1);
  crash.origin = get_thread_role().origin;
  crash.is_main_thread = get_thread_id() == ::getpid();
  crash_callback.load()(crash);
}

bool is_caused_by_user_code(const siginfo_t& information) {
  const SignalKind kind = find_signal(information.si_signo).kind;
  if (information.si_code == SI_TIMER || (information.si_code > 0 && kind == SignalKind::timer)) {
    return true;
  }
  if (information.si_code > 0) {
    return kind == SignalKind::fault && get_thread_role().is_user_code;
  }
  // Only raise() and abort() signal the sender's own thread. The runtime sends its process no other signal.
  return information.si_pid == ::getpid() &&
         (information.si_code != SI_TKILL || get_thread_role().is_user_code);
}

void on_fatal_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  const int saved_errno = errno;
  if (is_handling_process()) {
    if (is_caused_by_user_code(*information)) {
      report_crash({.signal_number = signal_number});
    }
    kill_descendants();
  }
  // The previous handler, such as a sanitizer's, or the default action gets the signal next. A faulting
  // instruction runs again after the return, and so raises it with the original context.
  restore_signal_action(signal_number);
  const bool is_repeated = information->si_code > 0 && find_signal(signal_number).kind == SignalKind::fault &&
                           signal_number != SIGTRAP && signal_number != SIGSYS;
  if (!is_repeated) {
    ::pthread_kill(::pthread_self(), signal_number);
  }
  errno = saved_errno;
}

/// Catches the calls that bypass the override of exit(): those inside the C library, and all in a static
/// executable. Each call consumes a registration.
void on_process_exit() {
  if (is_handling_process()) {
    std::atexit(on_process_exit);
    on_exit_call("exit");
  }
}

std::optional<SignalStack>& get_main_signal_stack() {
  static auto* const stack = new std::optional<SignalStack>();
  return *stack;
}

}  // namespace

CrashHandler::CrashHandler(CrashCallback callback) {
  void* frame = nullptr;
  ::backtrace(&frame, 1);  // The first call loads the unwinder, which a signal handler must not do.
  get_main_signal_stack().emplace();
  crash_callback = callback;
  handling_pid = ::getpid();
  for (const FatalSignal& signal : fatal_signals) {
    struct sigaction action{};
    ::sigaction(signal.number, nullptr, &action);
    if (signal.kind == SignalKind::fault || action.sa_handler == SIG_DFL) {
      action.sa_sigaction = on_fatal_signal;
      action.sa_flags = SA_SIGINFO | SA_ONSTACK;
      replace_signal_action(signal.number, action);
    }
  }
  constexpr int concurrent_call_count = 16;
  for (int index = 0; index < concurrent_call_count; ++index) {
    std::atexit(on_process_exit);
  }
  std::at_quick_exit([] { on_exit_call("quick_exit"); });
}

CrashHandler::~CrashHandler() {
  handling_pid = 0;
  for (const FatalSignal& signal : fatal_signals) {
    restore_signal_action(signal.number);
  }
  get_main_signal_stack().reset();
}

std::string describe_crash(const Crash& crash) {
  if (crash.signal_number == 0) {
    return fmt::format("a call of {}()", crash.function_name);
  }
  return fmt::format("signal {} ({})", find_signal(crash.signal_number).name,
                     ::strsignal(crash.signal_number));
}

void exit_process(int exit_code) {
  kill_descendants();
  mark_runtime_thread();
  std::_Exit(exit_code);
}

void on_exit_call(const char* function_name) {
  if (is_handling_process() && get_thread_role().is_user_code) {
    report_crash({.function_name = function_name});
    exit_process(EXIT_FAILURE);
  }
}

void on_kill_signal() {
  if (is_handling_process() && get_thread_role().is_user_code) {
    report_crash({.signal_number = SIGKILL});
    kill_descendants();
  }
}

bool is_fatal_signal(int signal_number) {
  struct sigaction action{};
  return is_handling_process() &&
         (signal_number == SIGKILL ||
          (::sigaction(signal_number, nullptr, &action) == 0 && action.sa_sigaction == on_fatal_signal));
}

SignalStack::SignalStack() {
  stack_t stack{};
  if (::sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_DISABLE) == 0) {
    return;
  }
  // On the heap, the stacks of spare threads would fragment it.
  void* const memory = ::mmap(nullptr, signal_stack_bytes, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (memory != MAP_FAILED) {
    memory_ = memory;
    stack = {.ss_sp = memory_, .ss_flags = 0, .ss_size = signal_stack_bytes};
    ::sigaltstack(&stack, nullptr);
  }
}

SignalStack::~SignalStack() {
  const stack_t stack{.ss_flags = SS_DISABLE};
  if (memory_ != nullptr && ::sigaltstack(&stack, nullptr) == 0) {
    ::munmap(memory_, signal_stack_bytes);
  }
}

}  // namespace lifeline::detail
