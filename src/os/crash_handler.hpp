// Intercepts the ways in which user code ends its process: a fatal signal that it causes or sends, and a call
// of exit() or one of its relatives. A signal from another process, a fault of the runtime's own code, and
// the end of a forked child are not crashes of user code.
#pragma once

#include <span>
#include <string>

#include "wire/user_code.hpp"

namespace lifeline::detail {

struct Crash {
  int signal_number = 0;                ///< 0 after a call of `function_name`.
  const char* function_name = nullptr;  ///< Such as "exit".
  const TaskOrigin* origin = nullptr;
  bool is_main_thread = false;
  std::span<void* const> frames;  ///< Code addresses, innermost first, without the handler's own.
};

/// Runs on the thread of the first crash, possibly in a signal handler. Threads that crash later never
/// continue. When it returns, the process ends by the signal, or else with exit code 1.
using CrashCallback = void (*)(const Crash& crash);

/// Handles crashes while it exists. A process has at most one at a time.
class CrashHandler {
 public:
  explicit CrashHandler(CrashCallback callback);
  ~CrashHandler();
  CrashHandler(const CrashHandler&) = delete;
  CrashHandler& operator=(const CrashHandler&) = delete;
};

/// Returns a phrase such as "signal SIGSEGV (Segmentation fault)" or "a call of exit()".
std::string describe_crash(const Crash& crash);

/// Kills the descendants of the process, and ends it without running destructors.
[[noreturn]] void exit_process(int exit_code);

// For libc_overrides.cpp. These two return unless user code has crashed the process that has the handler.
void on_exit_call(const char* function_name);
void on_kill_signal();

/// Whether the process has the handler, and ends if it sends itself `signal_number`.
bool is_fatal_signal(int signal_number);

/// An alternate signal stack for the calling thread, on which the handler runs after a stack overflow.
class SignalStack {
 public:
  SignalStack();
  ~SignalStack();
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;

 private:
  void* memory_ = nullptr;  ///< Null if the thread had a signal stack already, such as a sanitizer's.
};

}  // namespace lifeline::detail
