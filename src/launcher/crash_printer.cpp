#include "launcher/crash_printer.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <utility>

#include "os/console.hpp"
#include "os/files.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {

/// A signal handler must not allocate, since the thread may have crashed inside the allocator. The process is
/// lost anyway, so it tries, and an alarm ends it after a deadlock.
void print_crash(const Crash& crash) {
  constexpr unsigned timeout_s = 5;
  std::signal(SIGALRM, SIG_DFL);
  ::alarm(timeout_s);
  TaskFailure failure = make_task_failure(crash);
  print_diagnostic(fmt::format("a task crashed with {}{}", failure.cause, failure.format_details()));
  // The user's serializers come last, because they may crash too.
  failure.backtrace.clear();
  add_running_task(failure, crash.origin);
  if (!failure.task_json.empty()) {
    write_fully(STDERR_FILENO, failure.format_details().substr(1) + '\n');
  }
  ::alarm(0);
}

}  // namespace lifeline::detail
