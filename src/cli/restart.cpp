#include <fmt/format.h>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "os/console.hpp"
#include "storage/recovery_files.hpp"
#include "storage/run_liveness.hpp"

namespace lifeline::detail {
namespace {

/// Returns true if a member answers or the contact file changes.
bool is_run_alive(const JobOptions& job, const DirectoryState& state) {
  try {
    JobClient client(job.location);
    client.fetch_description(job.timeout);
    return true;
  } catch (const JobUnreachableError&) {
    return job.location.directory->read_state().contacts != state.contacts;
  }
}

ExitCode reopen_job(const JobOptions& job, bool accepts_build) {
  if (!job.get_existing_location().directory) {
    throw ArgumentError("--job-dir is required, because a job restarts from its directory");
  }
  const JobDirectory& directory = *job.location.directory;
  const DirectoryState state = directory.read_state();
  if (state.run_number == 0) {
    throw std::runtime_error(fmt::format("no job has started in {}", directory.get_path().string()));
  }
  if (state.result && state.result->state == RunState::finished) {
    throw std::runtime_error(describe_job_end(*state.result));
  }
  const bool has_ended = state.run_end && state.run_end->kind != RunEndKind::restarting;
  // A run that no view has ended may have paused members. A later run makes them give up theirs (R13).
  const std::uint32_t run_number = state.run_number + (has_ended ? 0 : 1);
  if (!has_ended && ((!state.result && is_run_alive(job, state)) || !directory.claim_run(run_number))) {
    throw std::runtime_error("the job is running");
  }
  RecoveryFiles(directory).write_waiver(run_number);
  if (accepts_build) {
    directory.clear_program_fingerprint();
  }
  directory.write_run_end(run_number,
                          {.kind = RunEndKind::vacated, .cause = "reopened by `lifeline restart`"});
  if (state.result) {
    directory.delete_result();
  }
  print_output("the next node that starts on the job directory resumes the job\n");
  return ExitCode::success;
}

}  // namespace

CommandAction define_restart_command(CLI::App& command) {
  const auto job = add_job_options(command, min_stale_timeout);
  const auto accepts_build = std::make_shared<bool>(false);
  command.add_flag("--accept-build", *accepts_build, "Let a different build of the program resume the job");
  return [job, accepts_build] { return reopen_job(*job, *accepts_build); };
}

}  // namespace lifeline::detail
