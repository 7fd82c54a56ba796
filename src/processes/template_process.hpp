#pragma once

#include <sys/types.h>

#include <mutex>
#include <optional>
#include <set>

#include "processes/channel.hpp"
#include "processes/messages.hpp"
#include "processes/shared_memory.hpp"
#include "workers/crash_history.hpp"
#include "workers/worker_requests.hpp"

namespace lifeline::detail {

/// Rethrows the exception of another process.
[[noreturn]] void throw_user_exception(const UserException& exception);

/// For a new process that cannot load the search of its node, as after an edit of a file. The other nodes
/// still have the search.
[[noreturn]] void exit_after_load_error(std::string_view message);

/// Starts `program` again as a template, which has `socket` under the number `socket_number`.
ForkResult spawn_template(const Program& program, int socket, int socket_number);

/// The node's side of its template process, which it starts again after a crash. All functions are
/// thread-safe.
class TemplateProcess {
 public:
  struct WorkerId {
    pid_t pid = 0;
    std::uint64_t template_number = 0;
    int socket = -1;  ///< The node's end.
  };

  TemplateProcess(std::shared_ptr<const Program> program, std::uint32_t worker_count);
  ~TemplateProcess() { end_processes({}); }
  TemplateProcess(const TemplateProcess&) = delete;
  TemplateProcess& operator=(const TemplateProcess&) = delete;

  [[nodiscard]] std::shared_ptr<SharedSignals> get_signals() const { return signals_; }

  /// Runs `make_search` in the template. Throws its exception, or ProcessLost.
  SearchSummary construct_search(SharedBytes problem);

  /// Requires construct_search(). `node_socket` must stay open until reap_worker(). Throws like the former,
  /// but ends the node if a new template throws InputError.
  WorkerId fork_worker(int node_socket, int worker_socket, const SharedBoundCells& cells);

  /// Closes the worker's connection, and returns how it has ended. It is killed after `timeout`, unless that
  /// is positive and the worker is idle.
  ProcessEnd reap_worker(const WorkerId& worker, Duration timeout);

  /// Ends the template and the workers for good. Idle ones destroy their state for a moment, and then
  /// while `may_wait` is set and returns true.
  void end_processes(const std::function<bool()>& may_wait);

 private:
  // These require `mutex_`. The first three throw ProcessLost.
  SearchSummary start_template();
  void spawn_process();
  template <typename Reply, typename Request>
  Reply ask_template(const Request& request, std::span<const int> descriptors = {});
  ProcessEnd reap_template(Duration timeout, const std::function<bool()>& may_wait = {});

  std::shared_ptr<const Program> program_;
  std::uint32_t worker_count_;
  SharedMemory signal_memory_;
  std::shared_ptr<SharedSignals> signals_;
  std::atomic<bool> has_ended_ = false;

  std::mutex mutex_;
  StartTemplate start_request_;
  std::optional<std::uint64_t> search_fingerprint_;
  std::uint64_t template_number_ = 0;
  pid_t pid_ = 0;
  std::optional<Channel> channel_;  ///< Empty while no template exists.
  OwnedDescriptor pipe_writer_;     ///< Its closing kills the template, and thereby the workers.
  std::set<int> worker_sockets_;
};

}  // namespace lifeline::detail
