#include <algorithm>
#include <map>
#include <string>

#include "cli/subcommands.hpp"
#include "os/system.hpp"

int main(int argc, char** argv) {
  using namespace lifeline::detail;
  CLI::App application("Observes and controls a job. Each subcommand has its own --help.");
  application.set_version_flag("--version", "lifeline " LIFELINE_VERSION);
  std::map<std::string, CommandAction> actions;
  const auto add_command = [&](const std::string& name, const std::string& help, auto define_command) {
    actions[name] = define_command(*application.add_subcommand(name, help));
  };
  add_command("status", "Print the state of the job and of its nodes", define_status_command);
  add_command("wait", "Block until the job ends, and print the result document", define_wait_command);
  add_command("leave", "Make nodes leave, and wait until they have", define_leave_command);
  add_command("snapshot", "Write a snapshot now, and wait until it is durable", define_snapshot_command);
  add_command("restart", "Let a blocked, failed or cancelled job resume from its last snapshot",
              define_restart_command);
  add_command("cancel", "End the job without a result", define_cancel_command);
  add_command("client", "Operate on global references: JSON lines in, JSON lines out", define_client_command);
  add_command("propose", "Give a solution to a running branch-and-bound", define_propose_command);
  add_command("report", "Write an HTML timeline of the job", define_report_command);
  add_command("share", "Let a group read the job and its status, but not change it", define_share_command);
  // CLI11 would interpret some arguments of the submitted program, such as "[1,2]" and "++".
  std::vector<std::string> program_command;
  if (argc > 1 && std::string_view(argv[1]) == "submit") {
    char** separator = std::find(argv, argv + argc, std::string_view("--"));
    program_command.assign(std::min(separator + 1, argv + argc), argv + argc);
    argc = static_cast<int>(separator - argv);
  }
  add_command("submit", "Run a search on Slurm, and replace the nodes that it reclaims",
              [&](CLI::App& command) { return define_submit_command(command, program_command); });
  raise_descriptor_limit();
  return run_command_line(application, argc, argv,
                          [&actions](const CLI::App& command) { return actions.at(command.get_name())(); });
}
