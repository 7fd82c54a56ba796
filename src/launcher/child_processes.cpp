#include "launcher/child_processes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "launcher/process_role.hpp"
#include "os/descendants.hpp"
#include "os/exit_code.hpp"
#include "os/json_text.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

constexpr int exec_failure_exit_code = 127;

std::vector<char*> make_pointer_array(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

/// Runs between fork and exec, so it calls only async-signal-safe functions.
[[noreturn]] void execute_child(pid_t parent_pid, const std::vector<char*>& arguments,
                                const std::vector<char*>& environment, const std::vector<unsigned>& cpus) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (!cpus.empty()) {
    std::array<cpu_set_t, max_cpu_count / CPU_SETSIZE> mask{};
    for (const unsigned cpu : cpus) {
      CPU_SET_S(cpu, sizeof(mask), mask.data());
    }
    ::sched_setaffinity(0, sizeof(mask), mask.data());
  }
  if (::getppid() == parent_pid) {
    ::execve(arguments.front(), arguments.data(), environment.data());
  }
  ::_exit(exec_failure_exit_code);
}

}  // namespace

std::vector<std::string>& get_program_command() {
  static std::vector<std::string> command{get_executable_path()};
  return command;
}

ChildProcesses::ChildProcesses(const std::filesystem::path& log_path, std::uint32_t worker_count)
    : worker_count_(worker_count), earlier_pids_(list_children()) {
  try {
    log_file_.emplace(log_path, O_WRONLY | O_CREAT | O_APPEND);
  } catch (const std::system_error& error) {
    throw ArgumentError(fmt::format("--process-log: {}", error.what()));
  }
  install_child_signal_handler();
  adopt_orphans();
}

ChildProcesses::~ChildProcesses() {
  signal_all_children(SIGKILL, "kill");
  for (const auto& [number, child] : children_) {
    int wait_status = 0;
    ::waitpid(child.pid, &wait_status, 0);
    record_event(child, "exit", get_unix_time_ns(), wait_status);
  }
  kill_children(earlier_pids_);
}

void ChildProcesses::start_child(NodeInstance instance, const std::vector<std::string>& arguments,
                                 const std::vector<unsigned>& cpus) {
  ChildCommand command = make_child_command(arguments);
  const std::vector<char*> argument_pointers = make_pointer_array(command.arguments);
  const std::vector<char*> environment_pointers = make_pointer_array(command.environment);
  // The child starts with these signals blocked, so one that precedes its handlers is not fatal.
  const sigset_t signals = get_handled_signals();
  const pid_t parent_pid = ::getpid();
  const std::uint64_t start_unix_time_ns = get_unix_time_ns();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const pid_t pid = ::fork();
  if (pid == 0) {
    execute_child(parent_pid, argument_pointers, environment_pointers, cpus);
  }
  const int fork_error = errno;
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  if (pid < 0) {
    throw std::system_error(fork_error, std::generic_category(), "cannot start a node process");
  }
  children_[instance.number] = {.instance = instance, .pid = pid};
  record_event(children_[instance.number], "start", start_unix_time_ns);
}

void ChildProcesses::signal_child(std::uint32_t instance_number, int signal_number, const char* event) {
  const auto entry = children_.find(instance_number);
  if (entry != children_.end()) {
    ChildProcess& child = entry->second;
    const std::uint64_t unix_time_ns = get_unix_time_ns();
    send_signal(child.pid, signal_number);
    child.is_killed |= signal_number == SIGKILL;
    child.is_leaving |= signal_number == SIGTERM;
    record_event(child, event, unix_time_ns);
  }
}

void ChildProcesses::signal_all_children(int signal_number, const char* event) {
  for (const auto& [number, child] : children_) {
    signal_child(number, signal_number, event);
  }
}

std::vector<ChildExit> ChildProcesses::reap_children() {
  std::vector<ChildExit> exits;
  int wait_status = 0;
  for (pid_t pid = 0; (pid = ::waitpid(-1, &wait_status, WNOHANG)) > 0;) {
    const auto entry = std::ranges::find(children_, pid, [](const auto& child) { return child.second.pid; });
    if (entry != children_.end()) {
      record_event(entry->second, "exit", get_unix_time_ns(), wait_status);
      exits.push_back({.child = entry->second, .wait_status = wait_status});
      children_.erase(entry);
    }
  }
  // A node that exits kills the child processes of its tasks itself.
  if (std::ranges::any_of(exits, [](const ChildExit& exit) { return WIFSIGNALED(exit.wait_status); })) {
    std::vector<pid_t> spared_pids = earlier_pids_;
    for (const auto& [number, child] : children_) {
      spared_pids.push_back(child.pid);
    }
    kill_children(spared_pids);
  }
  return exits;
}

void ChildProcesses::record_event(const ChildProcess& child, const char* event, std::uint64_t unix_time_ns,
                                  std::optional<int> wait_status) {
  nlohmann::ordered_json line{
      {"unix_time_ns", unix_time_ns}, {"event", event},   {"instance", child.instance.number},
      {"slot", child.instance.slot},  {"pid", child.pid}, {"worker_count", worker_count_}};
  if (child.instance.number == storage_instance.number) {
    line.update({{"instance", nullptr}, {"slot", nullptr}, {"worker_count", 0}});
  }
  if (wait_status && WIFEXITED(*wait_status)) {
    line["exit_code"] = WEXITSTATUS(*wait_status);
  } else if (wait_status) {
    line["signal"] = WTERMSIG(*wait_status);
  }
  write_fully(log_file_->get_number(), dump_json(line) + '\n');
}

}  // namespace lifeline::detail
