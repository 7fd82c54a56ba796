#include "processes/template_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <ranges>
#include <thread>

#include "lifeline/input_file.hpp"
#include "os/crash_handler.hpp"
#include "os/files.hpp"
#include "os/reclaim_delay.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "processes/process_program.hpp"
#include "program/mapped_files.hpp"
#include "wire/forked_descriptors.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration exit_timeout = 500ms;
constexpr Duration end_poll_interval = 20ms;

std::atomic<unsigned> main_call_count = 0;

/// The process starts with the node's signals blocked, so one that precedes its handlers is not fatal. It has
/// `socket` under the number `socket_number`.
ForkResult spawn_command(const char* path, std::vector<std::string> words, int socket, int socket_number) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  std::string variable = fmt::format("{}={}", template_socket_variable, socket_number);
  std::vector<char*> environment{variable.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    environment.push_back(*entry);
  }
  environment.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, socket, socket_number);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  const sigset_t signals = get_handled_signals();
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  pid_t pid = 0;
  const int error = ::posix_spawnp(&pid, path, &actions, &attributes, arguments.data(), environment.data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  return {.pid = error == 0 ? pid : -1, .error_number = error};
}

ProcessEnd describe_wait_status(int wait_status) {
  if (WIFEXITED(wait_status)) {
    return {.cause = fmt::format("exit code {}", WEXITSTATUS(wait_status))};
  }
  const int signal_number = WTERMSIG(wait_status);
  if (signal_number == SIGKILL) {
    return {.cause = "signal SIGKILL (Killed), as when memory runs out", .is_external = true};
  }
  return {.cause = fmt::format("signal {} ({})", signal_number, ::strsignal(signal_number)),
          .is_external = true};
}

}  // namespace

void count_main_call() {
  ++main_call_count;
}

ForkResult spawn_template(const Program& program, int socket, int socket_number) {
  const std::vector<std::string> command = program.get_template_command();
  return spawn_command(command.empty() ? executable_link : command.front().c_str(),
                       command.empty() ? read_own_command_line() : command, socket, socket_number);
}

void throw_user_exception(const UserException& exception) {
  if (exception.is_input_error) {
    throw InputError(exception.message);
  }
  throw std::runtime_error(exception.message);
}

void exit_after_load_error(std::string_view message) {
  fmt::print(stderr, "lifeline: this node exits, because it cannot restart its workers: {}\n", message);
  exit_process(EXIT_FAILURE);
}

TemplateProcess::TemplateProcess(std::shared_ptr<const Program> program, std::uint32_t worker_count)
    : program_(std::move(program)), worker_count_(worker_count) {
  const std::shared_ptr<void> memory = signal_memory_.map_range(0, sizeof(SharedSignals));
  signals_ = {memory, std::construct_at(static_cast<SharedSignals*>(memory.get()))};
}

SearchSummary TemplateProcess::construct_search(SharedBytes problem) {
  const std::scoped_lock lock(mutex_);
  start_request_ = {.problem = std::move(problem), .mapped_files = list_mapped_files()};
  if (program_->get_template_command().empty()) {
    if (main_call_count > 1) {
      throw InputError(
          "worker processes need the first call of `run_main` in their process, because they run `main` "
          "again up to that call; start this job as a process of its own");
    }
    start_request_.program_type = program_->get_type_name();
  }
  const SearchSummary summary = start_template();
  search_fingerprint_ = summary.fingerprint;
  if (!summary.is_forkable) {
    start_request_.constructs_search = false;
    reap_template(exit_timeout);
  }
  return summary;
}

SearchSummary TemplateProcess::start_template() {
  if (has_ended_) {
    throw ProcessLost({.cause = "the end of its node", .is_external = true});
  }
  std::array<int, 2> pipe{};
  require_success(::pipe2(pipe.data(), O_CLOEXEC), "pipe2");
  const OwnedDescriptor pipe_reader(pipe[0]);
  pipe_writer_ = OwnedDescriptor(pipe[1]);
  close_in_forked_children(pipe[1]);
  spawn_process();
  return ask_template<SearchSummary>(start_request_, std::array{signal_memory_.get_descriptor(), pipe[0]});
}

void TemplateProcess::spawn_process() {
  auto [node_socket, template_socket] = make_socket_pair();
  const ForkResult result = spawn_template(*program_, template_socket.get_number(), node_socket.get_number());
  if (result.pid < 0) {  // It concerns only this node.
    const std::vector<std::string> command = program_->get_template_command();
    throw InputError(fmt::format("cannot start {} for the worker processes: {}",
                                 command.empty() ? executable_link : command.front(),
                                 std::generic_category().message(result.error_number)));
  }
  pid_ = result.pid;
  ++template_number_;
  channel_.emplace(std::move(node_socket)).set_poll_interval(end_poll_interval);
}

template <typename Reply, typename Request>
Reply TemplateProcess::ask_template(const Request& request, std::span<const int> descriptors) {
  ChildMessage message;
  try {
    channel_->send_message(request, descriptors);
    message = channel_->receive_message<ChildMessage>([this] {
      if (has_ended_) {
        pipe_writer_ = {};
      }
    });
  } catch (const ChannelClosed&) {
    throw ProcessLost(reap_template(exit_timeout));
  }
  if constexpr (std::is_same_v<Request, StartTemplate>) {  // Later, the template's children are the workers.
    add_release_time(message.release_time);
  }
  if (auto* reply = std::get_if<Reply>(&message.content)) {
    return *reply;
  }
  reap_template(exit_timeout);
  if (auto* notice = std::get_if<CrashNotice>(&message.content)) {
    throw ProcessLost({.cause = notice->cause, .backtrace = notice->backtrace});
  }
  check_mapped_files();  // The template refuses a file that has changed since the node mapped it.
  throw_user_exception(std::get<UserException>(message.content));
}

ProcessEnd TemplateProcess::reap_template(Duration timeout, const std::function<bool()>& may_wait) {
  channel_.reset();
  int wait_status = W_EXITCODE(0, SIGKILL);
  for (const Time deadline = get_monotonic_time() + timeout; ::waitpid(pid_, &wait_status, WNOHANG) == 0;) {
    if (get_monotonic_time() >= deadline && !(may_wait && may_wait())) {
      ::kill(pid_, SIGKILL);
    }
    std::this_thread::sleep_for(200us);
  }
  pipe_writer_ = {};
  return describe_wait_status(wait_status);
}

TemplateProcess::WorkerId TemplateProcess::fork_worker(int node_socket, int worker_socket,
                                                       const SharedBoundCells& cells) {
  const std::scoped_lock lock(mutex_);
  if (channel_ && has_hung_up(channel_->get_descriptor())) {
    reap_template(exit_timeout);
  }
  if (!channel_) {
    try {
      start_template();
    } catch (const InputError& error) {
      exit_after_load_error(error.what());
    }
  }
  const auto result = ask_template<ForkResult>(
      TemplateRequest(ForkWorker{::getpriority(PRIO_PROCESS, 0), worker_count_, search_fingerprint_}),
      std::array{worker_socket, cells.get_descriptor()});
  if (result.pid < 0) {
    throw ProcessLost({.cause = "a failed fork: " + std::generic_category().message(result.error_number),
                       .is_external = true,
                       .is_failed_fork = true});
  }
  worker_sockets_.insert(node_socket);
  return {.pid = result.pid, .template_number = template_number_, .socket = node_socket};
}

ProcessEnd TemplateProcess::reap_worker(const WorkerId& worker, Duration timeout) {
  ::shutdown(worker.socket, SHUT_RDWR);
  const std::scoped_lock lock(mutex_);
  worker_sockets_.erase(worker.socket);
  try {
    if (channel_ && worker.template_number == template_number_) {
      return describe_wait_status(
          ask_template<WaitStatus>(TemplateRequest(ReapWorker{worker.pid, timeout})).value);
    }
  } catch (const ProcessLost&) {  // NOLINT(bugprone-empty-catch): the kernel has killed the worker too.
  }
  return {.cause = "the end of the process from which it was forked", .is_external = true};
}

void TemplateProcess::end_processes(const std::function<bool()>& may_wait) {
  has_ended_ = true;
  const std::scoped_lock lock(mutex_);
  for (const int socket : worker_sockets_) {
    ::shutdown(socket, SHUT_RDWR);
  }
  if (channel_) {
    reap_template(exit_timeout, may_wait);
  }
}

}  // namespace lifeline::detail
