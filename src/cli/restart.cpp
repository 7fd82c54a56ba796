#include <fmt/format.h>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "os/console.hpp"
#include "runtime/job_reopening.hpp"
#include "storage/directory_access.hpp"
#include "storage/job_directory_guard.hpp"
#include "storage/run_liveness.hpp"

namespace lifeline::detail {
namespace {

/// Returns true if a member answers or the contact file changes, and false once the run's end is stored.
bool is_run_alive(const JobOptions& job, const DirectoryState& state) {
  try {
    JobClient client(job.location);
    return client.fetch_description(job.timeout).has_value();
  } catch (const JobUnreachableError&) {
    return job.location.directory->read_state().contacts != state.contacts;
  }
}

ExitCode restart_job(const JobOptions& job, const RestartOptions& options) {
  if (!job.get_existing_location().directory) {
    throw ArgumentError("--job-dir is required, because a job restarts from its directory");
  }
  const JobDirectory& directory = *job.location.directory;
  adopt_entry_modes(directory.get_path());
  JobDirectoryGuard guard(directory);
  guard.bind_to_state(directory.read_unchecked_state());
  const std::vector<std::string> warnings =
      reopen_job(directory, options, [&](const DirectoryState& state) { return is_run_alive(job, state); });
  for (const std::string& warning : warnings) {
    print_diagnostic(fmt::format("warning: {}", warning));
  }
  print_output(fmt::format("the next node that starts on the job directory {}\n",
                           options.starts_from_root ? "starts from the root tasks" : "resumes the job"));
  return ExitCode::success;
}

}  // namespace

CommandAction define_restart_command(CLI::App& command) {
  const auto job = add_job_options(command, min_stale_timeout);
  const auto options = std::make_shared<RestartOptions>();
  command.add_flag("--accept-build", options->accepts_build,
                   "Let a different build of the program resume the job");
  command.add_flag("--accept-derived-data", options->accepts_derived_data,
                   "Resume the saved work even if `make_search` now derives other data");
  command.add_flag(
      "--from-root", options->starts_from_root,
      "Discard the saved work; the snapshots stay on the disk, and the partial solution file does not");
  return [job, options] { return restart_job(*job, *options); };
}

}  // namespace lifeline::detail
