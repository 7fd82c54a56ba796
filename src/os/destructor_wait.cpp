#include "os/destructor_wait.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <utility>

#include "os/console.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

constexpr const char* waiting_thread_name = "lifeline-exit";

/// Also at the end of a notice, and after a second interrupt.
constexpr Duration min_timeout = std::chrono::milliseconds(100);

}  // namespace

DestructorWait::DestructorWait(Duration leave_timeout)
    : leave_timeout_(leave_timeout), start_time_(get_monotonic_time()) {
  ::prctl(PR_GET_NAME, previous_name_.data());
  ::prctl(PR_SET_NAME, waiting_thread_name);
}

DestructorWait::~DestructorWait() {
  ::prctl(PR_SET_NAME, previous_name_.data());
}

bool DestructorWait::may_continue() {
  const Time now = get_monotonic_time();
  // The rest of the timeout is for the exit.
  const Time deadline = std::min(start_time_, get_notice_time()) + leave_timeout_ * 19 / 20;
  if (now < start_time_ + min_timeout || (now < deadline && get_interrupt_count() < 2)) {
    return true;
  }
  if (!std::exchange(has_expired_, true) && now >= deadline) {
    print_diagnostic(
        fmt::format("warning: the destructor of a worker has not returned within --leave-timeout-ms {:g}, so "
                    "its output may "
                    "be incomplete",
                    1000 * to_seconds(leave_timeout_)));
  }
  return false;
}

bool is_awaiting_destructors(pid_t pid) {
  std::string name;
  std::ifstream(fmt::format("/proc/{}/comm", pid)) >> name;
  return name == waiting_thread_name;
}

}  // namespace lifeline::detail
