#include "launcher/node_command.hpp"

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <iostream>
#include <thread>
#include <utility>

#include "client/search_status.hpp"
#include "object_store/object_names.hpp"
#include "os/descendants.hpp"
#include "os/destructor_wait.hpp"
#include "os/reclaim_delay.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "os/thread_pool.hpp"
#include "processes/process_program.hpp"
#include "program/mapped_files.hpp"
#include "runtime/node_context.hpp"
#include "runtime/node_process.hpp"
#include "wire/user_code_lock.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration user_code_timeout = 100ms;

/// That of the latest node. The process exits without destroying it, since that may block.
NodeContext* node_context = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

/// A task that reads from a stream holds its lock. If it reads from a child, killing that releases the lock.
void flush_streams() {
  constexpr Duration timeout = 1s;
  std::fflush(stdout);
  kill_current_descendants();
  std::packaged_task<void()> flush_all([] { std::fflush(nullptr); });
  const std::future<void> completion = flush_all.get_future();
  std::thread(std::move(flush_all)).detach();
  completion.wait_for(timeout);
}

bool has_running_user_code() {
  return node_context != nullptr && (!is_thread_pool_idle() || node_context->get_workers().has_threads());
}

bool wait_for_user_code(Time deadline) {
  for (Duration delay = 50us; has_running_user_code(); delay = std::min<Duration>(2 * delay, 5ms)) {
    if (get_monotonic_time() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(delay);
  }
  return true;
}

/// The end of an idle thread runs the destructors of its bag, its worker and the thread_local variables.
void end_worker_threads() {
  const auto job =
      std::make_shared<std::packaged_task<void()>>([] { node_context->get_workers().end_threads(); });
  const std::future<void> completion = job->get_future();
  get_thread_pool().post_job([job] { (*job)(); });
  std::fflush(stdout);
  DestructorWait wait(node_context->get_settings().leave_timeout);
  while (completion.wait_for(10ms) == std::future_status::timeout && wait.may_continue()) {
  }
}

void visit_handled_signals(void (*visit)(int)) {
  const sigset_t signals = get_handled_signals();
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    if (::sigismember(&signals, signal_number) == 1) {
      visit(signal_number);
    }
  }
}

/// A repeated notice must not replace the exit code, and a running task may use static objects.
void prepare_process_exit(int exit_code, void* /*argument*/) {
  visit_handled_signals([](int signal_number) { std::ignore = std::signal(signal_number, SIG_IGN); });
  if (has_running_user_code()) {
    std::cout.flush();
    flush_streams();
    exit_process(exit_code);
  }
}

/// Undoes the settings of the process that only the node's user code needs.
void restore_process_state() {
  kill_current_descendants();
  stop_adopting_orphans();
  set_has_worker_processes(false);
  set_user_code_serialized(false);
  node_context->get_failure_reporter().remove_crash_handler();
  unmark_network_thread();
  restore_signal_actions();
}

/// The limit may be that of another node. A member with seeds lacks the stored progress.
void print_progress_at_time_limit(const NodeContext& context) {
  const NodeSettings& settings = context.get_settings();
  if (settings.is_quiet || !settings.has_shared_directory()) {
    return;
  }
  const JobDirectory& directory = context.get_directory();
  try {
    if (!has_reached_time_limit() &&
        directory.read_unchecked_state().run_end.value_or(RunEnd{}).cause != time_limit_cause) {
      return;
    }
  } catch (const std::system_error&) {
    return;  // The node has reported the state of the directory.
  }
  print_suspended_progress(time_limit_cause, directory, settings.prints_json);
}

}  // namespace

ExitCode run_node_command(std::shared_ptr<Program> program, NodeSettings settings, Time start_time) {
  adopt_orphans();
  set_has_worker_processes(needs_worker_processes(*program));
  set_user_code_serialized(needs_worker_processes(*program) && runs_user_code_in_node(*program));
  forget_ended_children();
  node_context = new NodeContext(std::move(program), std::move(settings), start_time);
  mark_network_thread();
  // After the workers have started, since threads inherit it. They keep every CPU of the node busy.
  request_short_time_slice();
  const ExitCode exit_code = run_node_process(*node_context);
  node_context->get_timeline_recorder().flush_search_report();
  node_context->get_log().flush_lines();
  if (exit_code == ExitCode::suspended) {
    print_progress_at_time_limit(*node_context);
  }
  node_context->get_failure_reporter().set_membership({});
  node_context->end_worker_processes();
  end_worker_threads();
  flush_streams();
  ::on_exit(prepare_process_exit, nullptr);
  if (wait_for_user_code(get_monotonic_time() + user_code_timeout)) {
    restore_process_state();
  }
  return exit_code;
}

void destroy_previous_node() {
  if (node_context != nullptr) {
    wait_for_user_code(never);
    restore_process_state();
  }
  close_mapped_files();
  set_served_key_version(latest_key_version);
  delete std::exchange(node_context, nullptr);
}

void restore_handled_signals() {
  visit_handled_signals(restore_signal_action);
}

}  // namespace lifeline::detail
