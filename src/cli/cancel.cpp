#include <fmt/format.h>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "client/search_status.hpp"
#include "os/files.hpp"
#include "os/system.hpp"
#include "storage/directory_access.hpp"
#include "storage/job_identity.hpp"
#include "storage/run_liveness.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr const char* cancel_cause = "requested with `lifeline cancel`";

/// A suspended job has no member that could decide its end, so the tool stores it.
ResultDocument cancel_latest_run(const JobDirectory& directory) {
  const DirectoryState state = directory.read_state();
  const JobDescription description =
      state.description.value_or(JobDescription{.start_unix_time_ns = get_unix_time_ns()});
  const View view{.outcome = {.state = RunState::cancelled, .text = SharedBytes(cancel_cause)}};
  const JobDefinition job{.fingerprints = description.fingerprints,
                          .start_unix_time_ns = description.start_unix_time_ns,
                          .run_number = state.run_number};
  return directory.record_result(make_result_document(view, job, get_unix_time_ns()));
}

/// Each further attempt follows the start of another run.
ResultDocument cancel_suspended_job(const JobDirectory& directory) {
  directory.check_ownership();
  adopt_entry_modes(directory.get_path());
  while (true) {
    try {
      return cancel_latest_run(directory);
    } catch (const SupersededError&) {  // NOLINT(bugprone-empty-catch)
    }
  }
}

/// The contact file need not list the members with --seed, so only the user can know that none remains.
[[noreturn]] void throw_unreachable_members(const JobDirectory& directory, const JobUnreachableError& error) {
  const bool has_seed_members =
      has_shared_file(get_seed_member_flag_path(directory, directory.read_unchecked_state().run_number));
  throw JobUnreachableError(fmt::format("{}{}", error.what(),
                                        has_seed_members
                                            ? "; members with --seed may still be running. If none is, run "
                                              "`lifeline restart` and then `lifeline cancel`"
                                            : ""));
}

/// Returns the end that the members report, or a RunEnd if there are none.
JobEnd stop_members(JobClient& client, const JobOptions& job, Time deadline) {
  // That suffices to see in the directory that all members have exited.
  const Duration attempt_timeout = job.location.directory
                                       ? std::min(job.timeout, min_stale_timeout + contact_refresh_interval)
                                       : job.timeout;
  // The subscriptions come first, because they report the end. The request is repeated, because the member
  // that received it may crash.
  for (Duration delay = 1ms;; delay = 500ms) {
    try {
      if (client.follow_job(delay, attempt_timeout)) {
        return *client.get_end();
      }
      if (get_monotonic_time() >= deadline) {
        throw std::runtime_error(
            fmt::format("the job has not ended within --timeout-s {:g}", to_seconds(job.timeout)));
      }
      if (!job.location.directory) {
        client.subscribe_to_directory_holder(attempt_timeout);
      }
      // Slow storage must not keep the job from ending within the timeout.
      const bool awaits_snapshot = get_monotonic_time() < deadline - job.timeout / 2;
      client.ask_any_member(CancelRequest{.cause = cancel_cause, .awaits_snapshot = awaits_snapshot},
                            attempt_timeout);
    } catch (const MembersExitedError&) {
      return RunEnd{};
    } catch (const RunStartingError&) {
      return RunEnd{};
    } catch (const JobUnreachableError& error) {
      if (!job.location.directory) {
        throw;
      }
      if (get_monotonic_time() >= deadline) {
        throw_unreachable_members(*job.location.directory, error);
      }
    }
  }
}

/// Only result.json keeps the next node from resuming the job. It also ends a run that has started meanwhile.
ResultDocument store_end(JobClient& client, const JobDirectory& directory, const JobEnd& end) {
  const auto* reported_result = std::get_if<ResultDocument>(&end);
  try {
    if (reported_result != nullptr) {
      client.wait_for_result_file();
      try {
        return directory.record_result(*reported_result);
      } catch (const SupersededError&) {  // NOLINT(bugprone-empty-catch): the later run is cancelled.
      }
    }
    return cancel_suspended_job(directory);
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format(
        "the job has stopped, but its end is not stored, so the next node that starts resumes it: {}; remove "
        "the cause, and run `lifeline cancel` again",
        error.what()));
  }
}

/// Whether `lifeline submit` has queued Slurm jobs, of which none has founded a run yet.
bool is_job_queued(const JobLocation& location) {
  return location.directory && location.directory->read_state().run_number == 0 &&
         has_shared_file(location.directory->get_path() / "slurm" / "submitter");
}

bool is_cancellation(const JobEnd& end) {
  const auto* result = std::get_if<ResultDocument>(&end);
  return result != nullptr && result->state == RunState::cancelled;
}

/// For a tool without the job directory. R65: a run that starts before a member has stored the cancellation
/// revokes it, and must be cancelled too.
JobEnd wait_for_stored_end(JobClient& client, const JobOptions& job, JobEnd end, Time deadline) {
  try {
    while (is_cancellation(end) && !client.confirm_stored_end(500ms)) {
      if (get_monotonic_time() >= deadline) {
        throw std::runtime_error(fmt::format("--timeout-s {:g} has expired", to_seconds(job.timeout)));
      }
      end = stop_members(client, job, deadline);
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("the run has stopped, but no member has confirmed that its end is stored, so the next "
                    "node that starts "
                    "may resume the job: {}; run `lifeline cancel --job-dir DIR` with the job's directory",
                    error.what()));
  }
  return end;
}

ExitCode cancel_job(const JobOptions& job) {
  JobClient client(job.get_existing_location());
  wait_for_stored_incumbent(job.get_existing_location());
  const Time deadline = get_monotonic_time() + job.timeout;
  JobEnd end = is_job_queued(job.location) ? JobEnd(RunEnd{}) : stop_members(client, job, deadline);
  end = job.location.directory ? store_end(client, *job.location.directory, end)
                               : wait_for_stored_end(client, job, std::move(end), deadline);
  if (!is_cancellation(end)) {
    throw std::runtime_error(describe_job_end(end));
  }
  return ExitCode::success;
}

}  // namespace

CommandAction define_cancel_command(CLI::App& command) {
  return [job = add_job_options(command, 30s)] { return cancel_job(*job); };
}

}  // namespace lifeline::detail
