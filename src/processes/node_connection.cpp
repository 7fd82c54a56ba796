#include "processes/node_connection.hpp"

#include <csignal>
#include <cstdio>
#include <iostream>
#include <new>

#include "os/descendants.hpp"
#include "os/reclaim_delay.hpp"
#include "os/signals.hpp"
#include "workers/task_failure.hpp"

/// Flushes all units if `unit` is null. Defined only in a program that has the runtime of GNU Fortran.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] void _gfortran_flush_i4(std::int32_t* unit);

namespace lifeline::detail {
namespace {

constexpr unsigned crash_notice_timeout_s = 2;

Channel* crash_channel = nullptr;  // NOLINT(*-avoid-non-const-global-variables): for the signal handler.

/// It may block or crash in the state that user code has left. The node then has only the wait status.
void send_crash_notice(const Crash& crash) {
  std::ignore = std::signal(SIGALRM, SIG_DFL);
  ::alarm(crash_notice_timeout_s);
  try {
    const TaskFailure failure = make_task_failure(crash);
    crash_channel->send_message(ChildMessage{.content = CrashNotice{failure.cause, failure.backtrace}});
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): as above.
  }
}

}  // namespace

NodeConnection::NodeConnection(OwnedDescriptor socket, const ProcessHooks& hooks)
    : channel_(std::move(socket)), hooks_(&hooks) {
  install_signal_handlers();
  adopt_orphans();
  forget_ended_children();
  crash_channel = &channel_;
  crash_handler_.emplace(send_crash_notice);
}

void NodeConnection::send_message(ChildMessage::Content content) {
  channel_.send_message(ChildMessage{.content = std::move(content), .release_time = get_release_time()});
}

void NodeConnection::send_current_exception(const TaskOrigin* origin, bool is_loading) {
  UserException exception;
  try {
    throw;
  } catch (const std::bad_alloc&) {
    send_message(CrashNotice{.cause = "std::bad_alloc (out of memory)"});
    exit_process(EXIT_FAILURE);
  } catch (const InputError& error) {
    exception = {.message = error.what(), .is_input_error = true, .is_load_error = is_loading};
  } catch (...) {
    exception.message = describe_current_exception();
  }
  exception.follows_signal = is_leave_requested() || get_interrupt_count() > 0;
  TaskFailure failure{.bag = SavedBag{}};
  add_running_task(failure, origin);
  exception.task = {.json = std::move(failure.task_json), .chunk = Bytes(failure.bag->chunk.get_view())};
  flush_output(true);
  send_message(std::move(exception));
}

void NodeConnection::verify_state() const {
  if (hooks_->verify_state) {
    hooks_->verify_state();
  }
}

void NodeConnection::flush_output(bool includes_files) const {
  if (hooks_->flush_output) {
    hooks_->flush_output();
  }
  if (&_gfortran_flush_i4 != nullptr) {
    _gfortran_flush_i4(nullptr);
  }
  std::cout.flush();
  std::fflush(includes_files ? nullptr : stdout);
}

void NodeConnection::exit_normally() const {
  flush_output(true);
  exit_process(EXIT_SUCCESS);
}

}  // namespace lifeline::detail
