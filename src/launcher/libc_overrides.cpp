// Replaces the functions of the C library whose effect no handler can observe. A definition in the executable
// also serves its shared libraries, such as the Fortran runtime. The definitions are weak, so those of the
// program, of a sanitizer or of a static C library take precedence. See journal/user-code-crashes.md.
#include "launcher/libc_overrides.hpp"

#include <alloca.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <threads.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdarg>
#include <cstdlib>
#include <memory>
#include <new>

#include "os/crash_handler.hpp"
#include "os/reserved_signals.hpp"
#include "program/instance_verification.hpp"
#include "wire/thread_reserve.hpp"

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name): the names
// are those of the C library.

/// Defined only in a static executable, which has no dlsym().
extern "C" [[gnu::weak]] decltype(pthread_create) __pthread_create_2_1;

/// Defined only in a static executable, in which posix_spawn() loads it.
extern "C" [[gnu::weak]] decltype(execvpe) __execvpe;

/// Another name of the C library's sigaction(), for a static executable.
extern "C" int __sigaction(int signal_number, const struct sigaction* action,
                           struct sigaction* previous_action);

/// Clang links a sanitizer into the executable, whose sigaction() and signal() then call these. Its
/// ThreadSanitizer also keeps the handlers to itself.
namespace __interception {  // NOLINT(*-reserved-identifier, cert-dcl*)
[[gnu::weak]] extern decltype(__sigaction)* real_sigaction;
[[gnu::weak]] extern sighandler_t (*real_signal)(int, sighandler_t);
}  // namespace __interception
extern "C" [[gnu::weak]] void __tsan_init();

extern "C" void lifeline_disable_thread_binding(int argc, char** argv, char** environment);

namespace lifeline::detail {
namespace {

#if !defined(__PIC__) || defined(__PIE__)  // See thread_binding.cpp.
[[gnu::used]] const auto thread_binding_reference = &lifeline_disable_thread_binding;
#endif

/// A weak reference loads no member of an archive. This one loads the definition of __pthread_create_2_1.
[[gnu::used]] const auto static_thread_library_reference = &::thrd_create;

template <typename Function>
Function* find_library_function(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

/// In this namespace, its variable does not count as one of the program.
auto* get_library_pthread_create() {
  static auto* const function = &__pthread_create_2_1 != nullptr
                                    ? &__pthread_create_2_1
                                    : find_library_function<decltype(pthread_create)>("pthread_create");
  return function;
}

[[noreturn]] void exit_immediately(const char* function_name, int exit_code) {
  on_exit_call(function_name);
  while (true) {
    ::syscall(SYS_exit_group, exit_code);
  }
}

using ExecFunction = int(const char*, char* const*, char* const*);

/// Signal handlers and the child of a vfork() call these, and must not call dlsym(). They are null in a
/// static executable, and before their initialization.
ExecFunction* const library_execve = find_library_function<ExecFunction>("execve");
ExecFunction* const library_execvpe = find_library_function<ExecFunction>("execvpe");
auto* const library_sigaction = find_library_function<decltype(__sigaction)>("sigaction");
auto* const library_mmap = find_library_function<decltype(mmap)>("mmap");

int replace_action(int signal_number, const struct sigaction* action, struct sigaction* previous_action) {
  if (exchange_reserved_action(signal_number, action, previous_action)) {
    return 0;
  }
  return (library_sigaction != nullptr ? library_sigaction : &__sigaction)(signal_number, action,
                                                                           previous_action);
}

sighandler_t replace_signal_handler(int signal_number, sighandler_t handler, int flags) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = flags;
  struct sigaction previous_action{};
  return ::sigaction(signal_number, &action, &previous_action) == 0 ? previous_action.sa_handler : SIG_ERR;
}

/// Calls `execute` with the null-terminated arguments of execl(), and leaves `list` behind them. It allocates
/// nothing, since it runs in the child of a fork().
template <typename Function>
int call_with_argument_array(const char* first_argument, std::va_list& list, Function execute) {
  std::va_list counted_list;
  va_copy(counted_list, list);
  std::size_t count = 1;
  for (const char* argument = first_argument; argument != nullptr; argument = va_arg(counted_list, char*)) {
    ++count;
  }
  va_end(counted_list);
  auto** const arguments = static_cast<char**>(::alloca(count * sizeof(char*)));
  arguments[0] = const_cast<char*>(first_argument);
  for (std::size_t index = 1; index < count; ++index) {
    arguments[index] = va_arg(list, char*);
  }
  return execute(arguments);
}

struct ThreadStart {
  void* (*function)(void*);
  void* argument;
  const TaskOrigin* origin;
};

void* run_thread(void* start_pointer) {
  const ThreadStart start = *std::unique_ptr<ThreadStart>(static_cast<ThreadStart*>(start_pointer));
  const SignalStack signal_stack;
  get_thread_role().origin = start.origin;
  return start.function(start.argument);
}

}  // namespace

void link_libc_overrides() {
  if (&__interception::real_sigaction != nullptr && &__interception::real_signal != nullptr &&
      &__tsan_init == nullptr) {
    __interception::real_sigaction = replace_action;
    __interception::real_signal = [](int signal_number, sighandler_t handler) {
      return replace_signal_handler(signal_number, handler, SA_RESTART);
    };
  }
}

}  // namespace lifeline::detail

using namespace lifeline::detail;

extern "C" {

/// An atexit() handler would run after destructors of static objects that other tasks still use.
[[gnu::weak]] void exit(int exit_code) noexcept {
  on_exit_call("exit");
  find_library_function<void(int)>("exit")(exit_code);
  std::abort();
}

[[gnu::weak]] void _exit(int exit_code) {
  exit_immediately("_exit", exit_code);
}

[[gnu::weak]] void _Exit(int exit_code) noexcept {
  exit_immediately("_Exit", exit_code);
}

#ifdef __x86_64__
/// Signal handlers and locks call this, so it cannot look up the original. Like that, it reads six arguments.
/// A sanitizer's runtime reaches it through mmap() before instrumented code can run, such as std::array's.
[[gnu::weak, gnu::no_sanitize("address", "thread")]] long syscall(long number, ...) noexcept {
  constexpr long max_error_number = 4095;
  if (number == SYS_exit_group || number == SYS_exit || number == SYS_execve || number == SYS_execveat) {
    on_exit_call("syscall");
  }
  long arguments[6];  // NOLINT(*-avoid-c-arrays)
  std::va_list list;
  va_start(list, number);
  for (long& argument : arguments) {
    argument = va_arg(list, long);
  }
  va_end(list);
  asm volatile("mov %4, %%r10; mov %5, %%r8; mov %6, %%r9; syscall"
               : "+a"(number)
               : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(arguments[3]),
                 "r"(arguments[4]), "r"(arguments[5])
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  if (number < 0 && number >= -max_error_number) {
    errno = static_cast<int>(-number);
    return -1;
  }
  return number;
}
#endif

// No code of the node runs after a successful exec, so the call itself is the crash. The functions of the C
// library do not call one another through these names.

[[gnu::weak]] int execve(const char* path, char* const* arguments, char* const* environment) noexcept {
  on_exit_call("exec");
  return library_execve != nullptr ? library_execve(path, arguments, environment)
                                   : static_cast<int>(::syscall(SYS_execve, path, arguments, environment));
}

[[gnu::weak]] int execvpe(const char* file, char* const* arguments, char* const* environment) noexcept {
  on_exit_call("exec");
  ExecFunction* const execute = library_execvpe != nullptr ? library_execvpe : &__execvpe;
  return (execute != nullptr ? execute : find_library_function<ExecFunction>("execvpe"))(file, arguments,
                                                                                         environment);
}

[[gnu::weak]] int execveat(int descriptor, const char* path, char* const* arguments, char* const* environment,
                           int flags) noexcept {
  on_exit_call("exec");
  return static_cast<int>(::syscall(SYS_execveat, descriptor, path, arguments, environment, flags));
}

[[gnu::weak]] int fexecve(int descriptor, char* const* arguments, char* const* environment) noexcept {
  return ::execveat(descriptor, "", arguments, environment, AT_EMPTY_PATH);
}

[[gnu::weak]] int execv(const char* path, char* const* arguments) noexcept {
  return ::execve(path, arguments, environ);
}

[[gnu::weak]] int execvp(const char* file, char* const* arguments) noexcept {
  return ::execvpe(file, arguments, environ);
}

[[gnu::weak]] int execl(const char* path, const char* argument, ...) noexcept {
  std::va_list list;
  va_start(list, argument);
  const int result =
      call_with_argument_array(argument, list, [&](char** arguments) { return ::execv(path, arguments); });
  va_end(list);
  return result;
}

[[gnu::weak]] int execlp(const char* file, const char* argument, ...) noexcept {
  std::va_list list;
  va_start(list, argument);
  const int result =
      call_with_argument_array(argument, list, [&](char** arguments) { return ::execvp(file, arguments); });
  va_end(list);
  return result;
}

[[gnu::weak]] int execle(const char* path, const char* argument, ...) noexcept {
  std::va_list list;
  va_start(list, argument);
  const int result = call_with_argument_array(
      argument, list, [&](char** arguments) { return ::execve(path, arguments, va_arg(list, char**)); });
  va_end(list);
  return result;
}

// os/reserved_signals.hpp explains these three. The last is signal() in strictly conforming C.

[[gnu::weak]] int sigaction(int signal_number, const struct sigaction* action,
                            struct sigaction* previous_action) noexcept {
  return replace_action(signal_number, action, previous_action);
}

[[gnu::weak]] sighandler_t signal(int signal_number, sighandler_t handler) noexcept {
  return replace_signal_handler(signal_number, handler, SA_RESTART);
}

[[gnu::weak]] sighandler_t __sysv_signal(int signal_number, sighandler_t handler) noexcept {
  return replace_signal_handler(signal_number, handler, SA_RESETHAND | SA_NODEFER);
}

/// The kernel counts a thread's reads, but not its mappings. An allocator calls this before any initializer.
[[gnu::weak, gnu::no_sanitize("address", "thread")]] void* mmap(void* address, std::size_t size,
                                                                int protection, int flags, int descriptor,
                                                                off_t offset) noexcept {
  if ((flags & MAP_ANONYMOUS) == 0) {
    note_file_mapping();
  }
  if (library_mmap != nullptr) {
    return library_mmap(address, size, protection, flags, descriptor, offset);
  }
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(
      ::syscall(SYS_mmap, address, size, long{protection}, long{flags}, long{descriptor}, offset));
}

[[gnu::weak]] void* mmap64(void* address, std::size_t size, int protection, int flags, int descriptor,
                           off64_t offset) noexcept {
  return ::mmap(address, size, protection, flags, descriptor, offset);
}

/// SIGKILL has no handler.
[[gnu::weak]] int raise(int signal_number) noexcept {
  if (signal_number == SIGKILL) {
    on_kill_signal();
  }
  const int error = ::pthread_kill(::pthread_self(), signal_number);
  if (error != 0) {
    errno = error;
  }
  return error == 0 ? 0 : -1;
}

/// Another thread could get the signal, and would not know the task that sent it.
[[gnu::weak]] int kill(pid_t pid, int signal_number) noexcept {
  if (pid == ::getpid() && is_fatal_signal(signal_number)) {
    ::raise(signal_number);
  } else if (signal_number == SIGKILL && (pid == 0 || pid == -::getpgrp())) {
    on_kill_signal();
  }
  return static_cast<int>(::syscall(SYS_kill, pid, signal_number));
}

/// Without a signal stack, a thread that overflows its stack ends the process before any handler runs.
[[gnu::weak]] int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                                 void* (*function)(void*), void* argument) noexcept {
  auto* const create_thread = get_library_pthread_create();
  auto* const start = new (std::nothrow) ThreadStart{function, argument, get_thread_role().origin};
  if (start == nullptr) {
    return EAGAIN;
  }
  int error = create_thread(thread, attributes, run_thread, start);
  while (error == EAGAIN && wait_for_reserved_slot()) {
    error = create_thread(thread, attributes, run_thread, start);
  }
  if (error != 0) {
    delete start;
  }
  return error;
}

/// The original makes the whole process ignore SIGINT while it waits. Ctrl-C would then kill only the
/// children, and their tasks would count.
[[gnu::weak]] int system(const char* command) {
  constexpr int spawn_failure_status = W_EXITCODE(127, 0);
  if (command == nullptr) {
    return 1;
  }
  const std::array<const char*, 4> arguments{"sh", "-c", command, nullptr};
  pid_t pid = 0;
  if (const int error =
          ::posix_spawn(&pid, "/bin/sh", nullptr, nullptr, const_cast<char**>(arguments.data()), environ)) {
    errno = error;
    return spawn_failure_status;
  }
  int wait_status = 0;
  return TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0)) == pid ? wait_status : -1;
}

}  // extern "C"

// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
