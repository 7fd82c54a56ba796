#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "os/files.hpp"
#include "schedule/schedule_expander.hpp"

namespace lifeline::detail {

/// The storage node of --hosts. No schedule selects it, and it has no workers.
inline constexpr NodeInstance storage_instance{.number = UINT32_MAX, .slot = UINT32_MAX};

struct ChildProcess {
  NodeInstance instance;
  pid_t pid = 0;
  bool is_killed = false;   ///< The launcher sent SIGKILL.
  bool is_leaving = false;  ///< The launcher sent SIGTERM.
};

struct ChildExit {
  ChildProcess child;
  int wait_status = 0;
};

/// The words that start this program before its subcommand: its executable, unless an interpreter changes
/// them.
std::vector<std::string>& get_program_command();

/// The node processes of a launcher, which are copies of the running executable. The kernel kills them when
/// the constructing thread dies. Every start, signal and exit becomes a JSON line of the process log.
class ChildProcesses {
 public:
  /// Throws ArgumentError if the log cannot be opened.
  ChildProcesses(const std::filesystem::path& log_path, std::uint32_t worker_count);

  /// Kills and reaps the remaining processes, and their descendants.
  ~ChildProcesses();
  ChildProcesses(const ChildProcesses&) = delete;
  ChildProcesses& operator=(const ChildProcesses&) = delete;

  /// An empty `cpus` leaves the affinity mask as it is.
  void start_child(NodeInstance instance, const std::vector<std::string>& arguments,
                   const std::vector<unsigned>& cpus);

  /// Does nothing unless the instance is running here. `event` is the name in the log.
  void signal_child(std::uint32_t instance_number, int signal_number, const char* event);
  void signal_all_children(int signal_number, const char* event);

  /// Returns the processes that have exited since the last call.
  std::vector<ChildExit> reap_children();

  /// By instance number.
  [[nodiscard]] const std::map<std::uint32_t, ChildProcess>& get_children() const { return children_; }

 private:
  void record_event(const ChildProcess& child, const char* event, std::uint64_t unix_time_ns,
                    std::optional<int> wait_status = std::nullopt);

  std::optional<FileDescriptor> log_file_;
  std::uint32_t worker_count_;
  std::vector<pid_t> earlier_pids_;  ///< The children that are neither nodes nor orphans of theirs.
  std::map<std::uint32_t, ChildProcess> children_;
};

}  // namespace lifeline::detail
