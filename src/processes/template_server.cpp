#include "processes/template_server.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <ranges>
#include <thread>

#include "os/descendants.hpp"
#include "os/system.hpp"
#include "processes/node_connection.hpp"
#include "processes/shared_memory.hpp"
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

BusyFlag make_busy_flag() {
  constexpr std::size_t size = sizeof(std::atomic<bool>);
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return nullptr;
  }
  return {std::construct_at(static_cast<std::atomic<bool>*>(address)),
          [](void* flag) { ::munmap(flag, size); }};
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

std::ptrdiff_t count_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

/// A joined thread stays listed until the kernel has released it.
bool has_thread_count_fallen_to(std::ptrdiff_t thread_count) {
  for (const Time deadline = get_monotonic_time() + 20ms;
       count_threads() > thread_count && get_monotonic_time() < deadline;) {
    std::this_thread::sleep_for(1ms);
  }
  return count_threads() <= thread_count;
}

class TemplateServer {
 public:
  TemplateServer(Program& program, const ProcessHooks& hooks)
      : program_(&program), hooks_(&hooks), connection_(take_node_socket(), hooks) {}

  [[noreturn]] void serve_node() {
    try {
      start_template(connection_.get_channel().receive_message<StartTemplate>());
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
  void start_template(const StartTemplate& request) {
    std::vector<OwnedDescriptor> descriptors = connection_.get_channel().take_descriptors();
    signals_ = SharedMemory(std::move(descriptors.at(0))).map_range(0, sizeof(SharedSignals));
    exit_with_writer(std::move(descriptors.at(1)));
    const std::ptrdiff_t thread_count = count_threads();
    try {
      if (!request.program_type.empty() && request.program_type != program_->get_type_name()) {
        throw InputError(
            "worker processes run `main` again, and it has called `run_main` with another problem type");
      }
      map_job_files(request.mapped_files);
      program_->load_problem(request.problem.get_view());
      if (request.constructs_search) {
        program_->construct_search();
      }
    } catch (...) {
      return connection_.send_current_exception(nullptr);
    }
    connection_.remove_crash_handler();
    connection_.send_message(
        SearchSummary{.fingerprint = program_->get_search_fingerprint(),
                      .is_best_first = program_->is_best_first(),
                      .may_have_set_static_variables = !has_excluded_static_writes(),
                      .is_forkable = has_thread_count_fallen_to(thread_count) && !has_descendants()});
  }

  ForkResult serve_request(const ForkWorker& request) {
    std::vector<OwnedDescriptor> descriptors = connection_.get_channel().take_descriptors();
    connection_.flush_output(true);
    const pid_t template_pid = ::getpid();
    BusyFlag is_busy = make_busy_flag();
    if (!is_busy) {
      return {.pid = -1, .error_number = errno};
    }
    const pid_t pid = hooks_->fork_process ? hooks_->fork_process() : ::fork();
    if (pid == 0) {
      run_worker(request, template_pid, std::move(descriptors), *is_busy);
    } else if (pid < 0) {
      return {.pid = pid, .error_number = errno};
    }
    workers_.emplace(pid, std::move(is_busy));
    return {.pid = pid};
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
  TemplateServer(program, hooks).serve_node();
}

}  // namespace lifeline::detail
