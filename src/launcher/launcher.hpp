#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "os/exit_code.hpp"
#include "runtime/node_settings.hpp"
#include "schedule/schedule.hpp"

namespace lifeline::detail {

/// One machine's share of a schedule that several launchers execute. Slot s belongs to the machine with index
/// s % hosts.size(). The first machine also runs the *storage node*, which has the job directory and no
/// workers, belongs to no slot, and listens at `base_port`.
struct MachineShare {
  std::vector<std::string> hosts;
  std::uint32_t machine_index = 0;
  std::uint16_t base_port = 0;

  [[nodiscard]] bool has_slot(std::uint32_t slot) const { return slot % hosts.size() == machine_index; }
  /// Returns the difference between the port of `slot` and `base_port`.
  [[nodiscard]] std::uint32_t get_port_offset(std::uint32_t slot) const {
    return get_local_index(slot) + (slot % hosts.size() == 0 ? 1 : 0);
  }
  [[nodiscard]] std::uint32_t get_local_index(std::uint32_t slot) const {
    return static_cast<std::uint32_t>(slot / hosts.size());
  }
};

/// The command line of `APP run`.
struct LauncherSettings {
  NodeSettings node;  ///< Has a problem. An empty job directory stands for a temporary one.
  std::vector<std::string> node_arguments;  ///< The options that every node receives unchanged.
  std::uint32_t node_count = 1;
  std::string node_count_option;  ///< The name of --nodes in this program.
  Schedule schedule;
  std::optional<double> start_unix_time_s;
  std::optional<MachineShare> machine;
  bool pins_nodes = false;
  std::filesystem::path process_log_path;  ///< Empty for processes.jsonl in the job directory.
  std::string program_name;                ///< As the user typed it.
  /// If set, the rest of the schedule is postponed for as long as this returns false for the schedule's time
  /// of the next action and the running node processes.
  std::function<bool(Duration action_time, const std::vector<pid_t>& pids)> is_ready_for_action;
};

/// Runs `APP run`. Requires install_signal_handlers().
ExitCode run_launcher(const LauncherSettings& settings);

}  // namespace lifeline::detail
