#include "os/forked_call.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <utility>

#include "os/reclaim_delay.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A child that uses CPU time gets this many intervals, since it may be spinning on a lock.
constexpr int max_interval_count = 20;

[[noreturn]] void run_child(const std::function<Bytes()>& function, int output_descriptor) noexcept {
  ::setpgid(0, 0);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) {
    std::ignore = std::signal(signal_number, SIG_DFL);
  }
  const rlimit core_limit{};
  ::setrlimit(RLIMIT_CORE, &core_limit);
  std::ignore = std::atexit([] { ::_exit(EXIT_FAILURE); });
  const int null_descriptor = ::open("/dev/null", O_RDWR | O_CLOEXEC);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    ::dup2(null_descriptor, descriptor);
  }
  try {
    const Bytes result = function();
    const std::uint64_t size = result.size();
    const Bytes message = Bytes(reinterpret_cast<const char*>(&size), sizeof(size)) + result;
    std::ignore = ::write(output_descriptor, message.data(), message.size());
  } catch (...) {  // NOLINT(bugprone-empty-catch): the parent reads no result.
  }
  ::_exit(EXIT_SUCCESS);
}

Duration get_process_cpu_time(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) == 0) {
    ::clock_gettime(clock, &time);
  }
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// Whether a thread of the process is waiting for a CPU or for a disk.
bool is_runnable(pid_t pid) {
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/" + std::to_string(pid) + "/task", error);
       task != std::filesystem::directory_iterator(); task.increment(error)) {
    std::string status;
    std::getline(std::ifstream(task->path() / "stat"), status);
    const std::string_view fields = std::string_view(status).substr(status.rfind(')') + 1);
    if (fields.starts_with(" R") || fields.starts_with(" D")) {
      return true;
    }
  }
  return false;
}

/// Returns whether `descriptor` has become readable in time. Waiting for a CPU does not count.
bool wait_for_output(int descriptor, pid_t pid, Duration interval) {
  const auto timeout_ms = static_cast<int>(std::min<std::int64_t>(interval / 1ms, INT32_MAX));
  Duration cpu_time{-1};
  for (int count = 0; count < max_interval_count && cpu_time < max_interval_count * interval;) {
    pollfd events{.fd = descriptor, .events = POLLIN, .revents = 0};
    if (TEMP_FAILURE_RETRY(::poll(&events, 1, timeout_ms)) > 0) {
      return true;
    }
    const Duration previous_time = std::exchange(cpu_time, get_process_cpu_time(pid));
    if (!is_runnable(pid)) {
      count += previous_time == cpu_time ? max_interval_count : 1;
    }
  }
  return false;
}

/// The end of the pipe cannot mark that of the message, since another fork may have inherited its writer.
std::optional<Bytes> read_result(int descriptor, pid_t pid, Duration interval) {
  Bytes message;
  std::array<char, 4096> buffer{};
  while (wait_for_output(descriptor, pid, interval)) {
    const ssize_t count = TEMP_FAILURE_RETRY(::read(descriptor, buffer.data(), buffer.size()));
    if (count <= 0) {
      return std::nullopt;
    }
    message.append(buffer.data(), static_cast<std::size_t>(count));
    std::uint64_t size = 0;
    if (message.copy(reinterpret_cast<char*>(&size), sizeof(size)) == sizeof(size) &&
        message.size() == sizeof(size) + size) {
      return message.substr(sizeof(size));
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Bytes> call_in_forked_child(const std::function<Bytes()>& function,
                                          Duration expected_duration) {
  std::array<int, 2> pipe{};
  if (::pipe2(pipe.data(), O_CLOEXEC) != 0) {
    return std::nullopt;
  }
  std::optional<Bytes> result;
  call_without_reclaim_delay([&] {
    const pid_t pid = ::fork();
    if (pid == 0) {
      run_child(function, pipe[1]);
    }
    ::close(pipe[1]);
    if (pid > 0) {
      ::setpgid(pid, pid);
      result = read_result(pipe[0], pid, 1s + expected_duration);
      ::kill(-pid, SIGKILL);  // The group includes a solver that the child has started.
      TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
    }
  });
  ::close(pipe[0]);
  return result;
}

}  // namespace lifeline::detail
