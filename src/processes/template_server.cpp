#include "processes/template_server.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <map>
#include <ranges>
#include <thread>

#include "os/descendants.hpp"
#include "os/import_redirection.hpp"
#include "os/system.hpp"
#include "processes/fork_hazards.hpp"
#include "processes/node_connection.hpp"
#include "processes/shared_memory.hpp"
#include "processes/template_process.hpp"
#include "processes/worker_server.hpp"
#include "program/mapped_files.hpp"
#include "program/single_thread.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// At the end of the node, a worker gets this long to return from its task.
constexpr Duration task_exit_timeout = 100ms;

/// Whether a worker is serving a request. The template shares it with that worker.
using BusyFlag = std::shared_ptr<std::atomic<bool>>;

/// The flag is false in new `memory`.
BusyFlag map_busy_flag(const SharedMemory& memory) {
  return std::static_pointer_cast<std::atomic<bool>>(memory.map_range(0, sizeof(std::atomic<bool>)));
}

/// Those of the dynamic loader and of shared libraries, such as the threads of OpenBLAS, which restarts them.
const ForkHazards& get_initial_hazards() {
  static const auto* const hazards = new ForkHazards();
  return *hazards;
}

/// Runs before the constructors of the program.
[[gnu::constructor(101)]] void record_initial_hazards() {
  if (is_template_process()) {
    get_initial_hazards();
  }
}

OwnedDescriptor take_node_socket() {
  // NOLINTBEGIN(concurrency-mt-unsafe): no user code has run.
  OwnedDescriptor socket(std::stoi(std::getenv(template_socket_variable)));
  ::unsetenv(template_socket_variable);
  // NOLINTEND(concurrency-mt-unsafe)
  require_success(::fcntl(socket.get_number(), F_SETFD, FD_CLOEXEC), "fcntl");
  return socket;
}

/// Makes the kernel kill this process when the writer of `pipe` closes it. PR_SET_PDEATHSIG would do so when
/// the node's thread that has started it ends.
void exit_with_writer(OwnedDescriptor pipe) {
  const int descriptor = pipe.release_number();
  require_success(::fcntl(descriptor, F_SETOWN, ::getpid()), "fcntl");
  require_success(::fcntl(descriptor, F_SETSIG, SIGKILL), "fcntl");
  require_success(::fcntl(descriptor, F_SETFL, O_ASYNC), "fcntl");
  if (has_hung_up(descriptor)) {
    throw ChannelClosed();
  }
}

class TemplateServer {
 public:
  TemplateServer(Program& program, const ProcessHooks& hooks, bool is_main_forkable)
      : program_(&program),
        hooks_(&hooks),
        connection_(take_node_socket(), hooks),
        is_main_forkable_(is_main_forkable) {}

  [[noreturn]] void serve_node() {
    try {
      start_request_ = connection_.get_channel().receive_message<StartTemplate>();
      start_process(connection_.get_channel().take_descriptors());
      while (true) {
        std::visit([this](const auto& request) { connection_.send_message(serve_request(request)); },
                   connection_.get_channel().receive_message<TemplateRequest>());
      }
    } catch (const ChannelClosed&) {
      reap_all_workers();
    }
    connection_.remove_crash_handler();
    connection_.exit_normally();
  }

 private:
  void start_process(std::vector<OwnedDescriptor> descriptors) {
    signal_memory_.emplace(std::move(descriptors.at(0)));
    signals_ = signal_memory_->map_range(0, sizeof(SharedSignals));
    if (start_request_.worker) {
      const BusyFlag is_busy = map_busy_flag(SharedMemory(std::move(descriptors.at(1)), true));
      descriptors.erase(descriptors.begin(), descriptors.begin() + 2);
      connection_.remove_crash_handler();
      run_worker(*start_request_.worker, start_request_.template_pid, std::move(descriptors), *is_busy);
    }
    exit_with_writer(std::move(descriptors.at(1)));
    bool is_forkable = is_main_forkable_;
    try {
      map_input_files();
      const ForkHazards hazards;
      program_->load_problem(start_request_.problem.get_view());
      if (start_request_.constructs_search) {
        program_->construct_search();
        is_forkable =
            is_forkable && !hazards.has_new_hazard() && (!hooks_->is_forkable || hooks_->is_forkable());
      }
    } catch (...) {
      return connection_.send_current_exception(nullptr, true);
    }
    if (is_main_forkable_) {
      start_request_ = {};
    }
    connection_.remove_crash_handler();
    connection_.send_message(SearchSummary{.fingerprint = program_->get_search_fingerprint(),
                                           .is_best_first = program_->is_best_first(),
                                           .may_have_set_static_variables = !has_excluded_static_writes(),
                                           .has_deferred_root = program_->has_deferred_root(),
                                           .is_forkable = is_forkable});
  }

  void map_input_files() const {
    if (!start_request_.program_type.empty() && start_request_.program_type != program_->get_type_name()) {
      throw InputError(
          "worker processes run `main` again, and it has called `run_main` with another problem type");
    }
    map_job_files(start_request_.mapped_files);
  }

  ForkResult serve_request(const ForkWorker& request) try {
    std::vector<OwnedDescriptor> descriptors = connection_.get_channel().take_descriptors();
    connection_.flush_output(true);
    const SharedMemory flag_memory;
    BusyFlag is_busy = map_busy_flag(flag_memory);
    const pid_t pid = is_main_forkable_ ? fork_worker(request, descriptors, *is_busy)
                                        : spawn_worker(request, descriptors, flag_memory);
    workers_.emplace(pid, std::move(is_busy));
    return {.pid = pid};
  } catch (const std::system_error& error) {
    return {.pid = -1, .error_number = error.code().value()};
  }

  pid_t fork_worker(const ForkWorker& request, std::vector<OwnedDescriptor>& descriptors,
                    std::atomic<bool>& is_busy) {
    const pid_t template_pid = ::getpid();
    const pid_t pid = require_success(hooks_->fork_process ? hooks_->fork_process() : ::fork(), "fork");
    if (pid == 0) {
      run_worker(request, template_pid, std::move(descriptors), is_busy);
    }
    return pid;
  }

  /// The worker is a new process that runs `main` again.
  pid_t spawn_worker(const ForkWorker& request, const std::vector<OwnedDescriptor>& descriptors,
                     const SharedMemory& flag_memory) {
    auto [own_socket, worker_socket] = make_socket_pair();
    const ForkResult result = spawn_template(*program_, worker_socket.get_number(), own_socket.get_number());
    if (result.pid < 0) {
      throw std::system_error(result.error_number, std::generic_category(), "posix_spawn");
    }
    worker_socket = {};
    StartTemplate start_request = start_request_;
    start_request.worker = request;
    start_request.template_pid = ::getpid();
    try {
      Channel(std::move(own_socket))
          .send_message(start_request,
                        std::array{signal_memory_->get_descriptor(), flag_memory.get_descriptor(),
                                   descriptors.at(0).get_number(), descriptors.at(1).get_number()});
    } catch (const ChannelClosed&) {  // NOLINT(bugprone-empty-catch): the node sees the end of the worker.
    }
    return result.pid;
  }

  /// A worker that was not forked has only run `main`. A failure is the reply to the node's first request.
  void load_problem_in_worker(NodeConnection& connection) {
    try {
      map_input_files();
      program_->load_problem(std::exchange(start_request_.problem, {}).get_view());
    } catch (...) {
      connection.send_current_exception(nullptr, true);
      connection.exit_normally();
    }
  }

  // NOLINTNEXTLINE(bugprone-exception-escape): an exception must not reach the template's code.
  [[noreturn]] void run_worker(const ForkWorker& request, pid_t template_pid,
                               std::vector<OwnedDescriptor> descriptors,
                               std::atomic<bool>& is_busy) noexcept {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != template_pid) {
      exit_process(EXIT_FAILURE);
    }
    ::prctl(PR_SET_NAME, "lifeline-worker");
    ::setpriority(PRIO_PROCESS, 0, request.nice_value);
    reset_time_slice();
    // When memory runs out, the kernel should kill a worker, and not the node with its replicas.
    std::ofstream("/proc/self/oom_score_adj") << 1000;
    NodeConnection connection(std::move(descriptors.at(0)), *hooks_);
    if (start_request_.worker) {
      load_problem_in_worker(connection);
    }
    serve_worker(*program_, request, connection, *static_cast<const SharedSignals*>(signals_.get()),
                 std::move(descriptors.at(1)), is_busy);
    if (hooks_->destroy_workers) {
      hooks_->destroy_workers();
    }
    connection.exit_normally();
  }

  /// With a timeout, an idle worker that exceeds it goes on to destroy the user's state.
  WaitStatus serve_request(const ReapWorker& request) {
    const Time deadline = get_monotonic_time() + request.timeout;
    int wait_status = 0;
    while (::waitpid(request.pid, &wait_status, WNOHANG) == 0) {
      if (get_monotonic_time() >= deadline) {
        if (request.timeout > Duration() && !*workers_.at(request.pid)) {
          return {};
        }
        ::kill(request.pid, SIGKILL);
      }
      std::this_thread::sleep_for(200us);
    }
    workers_.erase(request.pid);
    const auto pids = std::views::keys(workers_);
    kill_children(
        std::vector(pids.begin(), pids.end()));  // The worker's descendants have passed to this process.
    return {wait_status};
  }

  /// Idle workers destroy the user's state, until the node kills this process.
  void reap_all_workers() {
    const Time deadline = get_monotonic_time() + task_exit_timeout;
    for (; !workers_.empty(); std::this_thread::sleep_for(200us)) {
      std::erase_if(workers_,
                    [](const auto& worker) { return ::waitpid(worker.first, nullptr, WNOHANG) != 0; });
      for (const auto& [pid, is_busy] : workers_) {
        if (*is_busy && get_monotonic_time() >= deadline) {
          ::kill(pid, SIGKILL);
        }
      }
    }
  }

  Program* program_;
  const ProcessHooks* hooks_;
  NodeConnection connection_;
  bool is_main_forkable_;  ///< `main` has left none of the ForkHazards.
  StartTemplate start_request_;
  std::optional<SharedMemory> signal_memory_;
  std::shared_ptr<void> signals_;
  std::map<pid_t, BusyFlag> workers_;  ///< Those that have not been reaped.
};

}  // namespace

bool is_template_process() {
  return std::getenv(template_socket_variable) != nullptr;  // NOLINT(concurrency-mt-unsafe)
}

void serve_template(Program& program, const ProcessHooks& hooks) {
  ::prctl(PR_SET_NAME, "lifeline-parent");
  set_single_threaded(true);
  if (!program.get_template_command().empty()) {
    redirect_signal_functions();
  }
  adopt_orphans();  // An inherited SIG_IGN would make has_descendants() true.
  TemplateServer(program, hooks, !get_initial_hazards().has_new_hazard()).serve_node();
}

}  // namespace lifeline::detail
