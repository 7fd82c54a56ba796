#include "runtime/failure_reporter.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <semaphore.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <future>
#include <system_error>
#include <thread>
#include <utility>

#include "client/job_client.hpp"
#include "lifeline/input_file.hpp"
#include "os/reclaim_delay.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "runtime/crash_counter.hpp"
#include "runtime/node_context.hpp"
#include "storage/failure_file.hpp"
#include "storage/recovery_files.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// From a crash to the end of the process. The report can block on a lock that the crashed thread holds.
constexpr Duration report_timeout = 10s;
constexpr Duration description_timeout = 1s;
constexpr Duration reply_timeout = 500ms;
/// The time for the network thread to end the job, before the reporter does.
constexpr Duration job_end_timeout = 4s;
/// The voters, and enough further members that some survive a crash of all replicas of a shard.
constexpr std::size_t max_recipient_count = 16;

sem_t crash_semaphore;
std::atomic<const Crash*> current_crash = nullptr;
std::atomic<Time> exit_time = never;

/// Async-signal-safe.
void wait_for_report(const Crash& crash) {
  current_crash = &crash;
  exit_time = get_monotonic_time() + report_timeout;
  ::sem_post(&crash_semaphore);
  while (get_monotonic_time() < exit_time.load()) {
    ::poll(nullptr, 0, 1);
  }
}

/// The user's serializers may crash or block on the state that the crash has left, so they get a thread.
TaskFailure describe_failure(const Crash& crash) {
  TaskFailure failure = make_task_failure(crash);
  std::packaged_task<TaskFailure()> add_task([failure, origin = crash.origin]() mutable {
    add_running_task(failure, origin);
    return failure;
  });
  std::future<TaskFailure> future = add_task.get_future();
  std::thread(std::move(add_task)).detach();
  return future.wait_for(description_timeout) == std::future_status::ready ? future.get() : failure;
}

std::optional<std::string> find_input_file_change() {
  try {
    check_mapped_files();
    return std::nullopt;
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

/// A process that is no member takes the job from its directory, so that a crash in `make_search` can fail
/// it.
FailureReporter::Membership complete_membership(FailureReporter::Membership membership,
                                                const JobDirectory& directory) {
  if (membership.view || membership.run_number == 0) {
    return membership;
  }
  if (const std::optional<JobDescription> description = directory.read_description()) {
    membership.view = std::make_shared<const View>();
    membership.job = {.fingerprints = description->fingerprints,
                      .start_unix_time_ns = description->start_unix_time_ns,
                      .run_number = membership.run_number};
  }
  return membership;
}

void send_report(const FailureReporter::Membership& membership, const CrashReport& report,
                 bool is_network_thread_alive) {
  const View& view = *membership.view;
  std::vector<Address> addresses;
  for (const Member& member : view.members) {
    const bool is_recipient = member.process.nonce == membership.nonce
                                  ? is_network_thread_alive
                                  : view.is_voter(member.id) || addresses.size() < max_recipient_count;
    if (is_recipient) {
      addresses.push_back(member.process.address);
    }
  }
  if (addresses.empty()) {
    return;  // A process that has never been a member may have no token either.
  }
  JobClient({.token = membership.token, .fingerprints = membership.job.fingerprints})
      .ask_members(addresses, report, reply_timeout);
}

}  // namespace

FailureReporter::FailureReporter(NodeContext& context)
    : context_(&context), crash_handler_(std::in_place, wait_for_report) {
  ::sem_init(&crash_semaphore, 0, 0);
  crash_thread_ = std::thread([this] {
    while (::sem_wait(&crash_semaphore) != 0) {
    }
    if (current_crash == nullptr) {
      return;
    }
    try {
      report_crash(*current_crash);
    } catch (const std::exception& error) {
      context_->get_log().write_diagnostic(
          fmt::format("cannot report a crash of user code: {}", error.what()));
    }
    context_->get_log().flush_lines();
    exit_time = Time{};
  });
}

FailureReporter::~FailureReporter() {
  ::sem_post(&crash_semaphore);
  crash_thread_.join();
}

void FailureReporter::set_membership(Membership membership) {
  const std::scoped_lock lock(mutex_);
  membership_ = std::move(membership);
}

FailureReporter::Membership FailureReporter::get_membership() {
  const std::scoped_lock lock(mutex_);
  return membership_;
}

void FailureReporter::report_exception(TaskFailure failure, bool follows_stop) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(has_exception_, true)) {
    return;
  }
  exception_thread_.post_operation([this, failure = std::move(failure), release_time = get_release_time(),
                                    start_time = get_execution_start_time(),
                                    is_leaving = follows_stop || context_->get_workers().is_stopped()] {
    // A signal can also interrupt a system call of the task.
    if (is_leaving || !wait_for_release(release_time, start_time) || find_signal_time(start_time) != never) {
      context_->log_event("task_abandoned", failure.cause);
      const std::scoped_lock abandonment_lock(mutex_);
      has_exception_ = false;
      context_->get_workers().record_abandoned_task();
      return;
    }
    std::string message = failure.cause;
    if (failure.bag) {
      const std::string details = failure.format_details() + save_failure(failure, get_membership());
      if (message.starts_with(task_crashed_prefix)) {
        message += details;
      } else {
        context_->get_log().write_diagnostic("a task threw on this node" + details);
      }
    }
    const std::scoped_lock message_lock(mutex_);
    exception_message_ = std::move(message);
    send_notification();
  });
}

std::optional<std::string> FailureReporter::take_exception_message() {
  const std::scoped_lock lock(mutex_);
  has_exception_ &= !exception_message_;
  return std::exchange(exception_message_, std::nullopt);
}

void FailureReporter::report_crash(const Crash& crash) {
  if (!wait_for_release(get_release_time(), get_execution_start_time())) {
    context_->log_event("task_abandoned", describe_crash(crash));
    if (!crash.is_main_thread) {  // The network thread hands over, and ends the process.
      exit_time = get_monotonic_time() + context_->get_settings().leave_timeout + report_timeout;
      std::this_thread::sleep_for(context_->get_settings().leave_timeout);
    }
    return;
  }
  const Membership membership = complete_membership(get_membership(), context_->get_directory());
  // A read beyond the end of a truncated input file raises SIGBUS, and other contents can cause any crash.
  if (std::optional<std::string> cause = find_input_file_change()) {
    fail_job(crash, membership, std::move(*cause));
  }
  record_crash(membership);
  const TaskFailure failure = describe_failure(crash);
  const std::string details = failure.cause + failure.format_details() + save_failure(failure, membership);
  context_->log_event("task_crashed", failure.cause);
  context_->get_log().write_diagnostic(fmt::format("a task crashed this node with {}", details));
  if (!membership.view) {
    return;
  }
  const CrashReport report{.run_id = membership.view->run_id,
                           .crashed_processes = list_crashed_processes(membership),
                           .description = fmt::format("at {} with {}", membership.address, details)};
  if (!membership.token.empty()) {  // A process without a session knows no member.
    send_report(membership, report, !crash.is_main_thread);
  }
  if (const std::size_t count = report.crashed_processes.size(); count >= max_task_crash_count) {
    fail_job(crash, membership, format_crash_error(count, report.description));
  }
}

/// The file tells later runs about the crash.
void FailureReporter::record_crash(const Membership& membership) const {
  try {
    if (membership.run_number != 0) {
      replace_file(
          RecoveryFiles(context_->get_directory()).get_crash_path(membership.run_number, membership.nonce),
          "");
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the members still get the report.
  }
}

/// The view lacks the processes that crash at the same time. The last of them to record its crash sees all.
std::set<ProcessNonce> FailureReporter::list_crashed_processes(const Membership& membership) const {
  std::set<ProcessNonce> nonces = membership.view->recovery.crashed_processes;
  nonces.insert(membership.nonce);
  try {
    if (membership.run_number != 0) {
      nonces.merge(RecoveryFiles(context_->get_directory()).list_crashes(membership.run_number));
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): as above.
  }
  return nonces;
}

/// Throws SupersededError if a later run exists.
void FailureReporter::fail_job(const Crash& crash, const Membership& membership, std::string error) const {
  std::this_thread::sleep_for(crash.is_main_thread ? Duration{} : job_end_timeout);
  if (!membership.view) {  // A task can outlast the session.
    context_->get_log().write_diagnostic(error);
    context_->get_log().flush_lines();
    exit_process(EXIT_FAILURE);
  }
  View view = *membership.view;
  view.outcome = {.state = RunState::failed, .text = SharedBytes(std::move(error))};
  const ResultDocument result =
      context_->record_result(make_result_document(view, membership.job, get_unix_time_ns()));
  context_->log_event("finished", get_state_name(result.state));
  context_->get_log().flush_lines();
  const NodeSettings& settings = context_->get_settings();
  exit_process(
      to_number(settings.is_quiet ? result.get_exit_code() : report_result(result, settings.prints_json)));
}

std::string FailureReporter::save_failure(const TaskFailure& failure, const Membership& membership) const {
  const JobDirectory& directory = context_->get_directory();
  try {
    write_failure_record(directory, {.failure = failure,
                                     .fingerprints = membership.job.fingerprints,
                                     .problem = context_->get_settings().has_shared_directory()
                                                    ? std::nullopt
                                                    : std::optional(membership.job.problem)});
  } catch (const std::system_error& error) {
    return fmt::format("\nthe task is not saved: {}", error.what());
  }
  return failure.bag ? fmt::format("\nto run only this task: {}", format_replay_command(directory)) : "";
}

}  // namespace lifeline::detail
