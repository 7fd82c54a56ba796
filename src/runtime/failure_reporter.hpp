#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "membership/job_definition.hpp"
#include "membership/view.hpp"
#include "os/background_thread.hpp"
#include "os/crash_handler.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {

class NodeContext;

/// Saves and reports the exceptions and crashes of a node's user code. The network thread runs user code too,
/// so a crash is reported by a thread and a connection of its own. A failure that a reclaim may have caused
/// is not reported: the node leaves or rolls back, and the task runs again.
///
/// The process has at most one instance at a time. All functions are thread-safe.
class FailureReporter {
 public:
  /// The part of this process in a run.
  struct Membership {
    std::uint32_t run_number = 0;  ///< In the shared job directory; 0 without one.
    ProcessNonce nonce = ProcessNonce::none;
    Address address;
    std::string token;
    ViewPointer view;  ///< Null, and `job` is empty, until the process has been admitted.
    JobDefinition job;
  };

  explicit FailureReporter(NodeContext& context);
  ~FailureReporter();
  FailureReporter(const FailureReporter&) = delete;
  FailureReporter& operator=(const FailureReporter&) = delete;

  /// For the constructing thread, once no user code of the node runs. Later crashes are not reported.
  void remove_crash_handler() { crash_handler_.reset(); }

  void set_membership(Membership membership);

  /// Does not block.
  void report_exception(TaskFailure failure, bool follows_stop);

  /// Returns the message of the first exception that has been saved since the last call.
  std::optional<std::string> take_exception_message();

 private:
  void report_crash(const Crash& crash);
  void record_crash(const Membership& membership) const;
  [[nodiscard]] std::set<ProcessNonce> list_crashed_processes(const Membership& membership) const;
  [[noreturn]] void fail_job(const Crash& crash, const Membership& membership, std::string error) const;

  /// Returns the line that tells how to repeat the failure, or why that is impossible.
  [[nodiscard]] std::string save_failure(const TaskFailure& failure, const Membership& membership) const;
  Membership get_membership();

  NodeContext* context_;
  std::mutex mutex_;
  Membership membership_;
  bool has_exception_ = false;  ///< From report_exception() until take_exception_message() returns it.
  std::optional<std::string> exception_message_;
  BackgroundThread exception_thread_;
  std::optional<CrashHandler> crash_handler_;
  std::thread crash_thread_;
};

}  // namespace lifeline::detail
