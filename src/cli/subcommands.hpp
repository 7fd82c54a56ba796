// The subcommands of the `lifeline` tool. Each has its own file, and one line in main.cpp.
#pragma once

#include <functional>

#include "launcher/command_line.hpp"

namespace lifeline::detail {

/// Runs a subcommand after its options have been parsed.
using CommandAction = std::function<ExitCode()>;

CommandAction define_status_command(CLI::App& command);
CommandAction define_wait_command(CLI::App& command);
CommandAction define_leave_command(CLI::App& command);
CommandAction define_snapshot_command(CLI::App& command);
CommandAction define_restart_command(CLI::App& command);
CommandAction define_cancel_command(CLI::App& command);
CommandAction define_client_command(CLI::App& command);
CommandAction define_propose_command(CLI::App& command);
CommandAction define_report_command(CLI::App& command);
CommandAction define_share_command(CLI::App& command);

/// `program_command` holds the arguments after "--".
CommandAction define_submit_command(CLI::App& command, std::vector<std::string> program_command);

}  // namespace lifeline::detail
