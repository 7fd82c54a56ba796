#include "runtime/search_constructor.hpp"

#include <tuple>
#include <utility>

#include "lifeline/arguments.hpp"
#include "os/exit_code.hpp"
#include "os/reclaim_delay.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "os/thread_pool.hpp"
#include "program/thread_local_check.hpp"
#include "wire/user_code.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {

void SearchConstructor::start_construction() {
  if (!std::exchange(has_started_, true)) {
    get_thread_pool().post_job([this] { construct_search(); });
  }
}

bool SearchConstructor::poll_construction() {
  start_construction();
  const bool has_job_ended = has_job_ended_;
  if (has_job_ended && input_error_) {
    throw ArgumentError(*input_error_);
  }
  is_complete_ |= has_job_ended && !is_leave_requested() && get_interrupt_count() == 0;
  return is_complete_;
}

void SearchConstructor::construct_search() {
  const Time start_time = get_monotonic_time();
  try {
    const UserCodeScope scope;
    program_->construct_search();
    verify_recorded_thread_local(*program_);
  } catch (const InputError& error) {
    input_error_ = error.what();
  } catch (...) {
    exception_message_ = describe_current_exception();
    // A signal that has killed a child process may reach this process later.
    std::ignore = wait_for_release(get_release_time(), start_time);
  }
  has_job_ended_ = true;
  send_notification();
}

}  // namespace lifeline::detail
