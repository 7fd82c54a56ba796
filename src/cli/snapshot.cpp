#include <fmt/format.h>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "os/backoff.hpp"
#include "os/console.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr unsigned max_attempt_count = 5;

/// Follows a job whose run has ended into the next run, if there is one.
RunDescription fetch_running_job(JobClient& client, Duration timeout) {
  const Time deadline = get_monotonic_time() + timeout;
  do {
    std::optional<RunDescription> run = client.fetch_description(timeout);
    if (run && !run->view.has_ended()) {
      return std::move(*run);
    }
    if (!run || client.follow_job(100ms, timeout)) {
      throw std::runtime_error(describe_job_end(*client.get_end()));
    }
  } while (get_monotonic_time() < deadline);
  throw std::runtime_error(fmt::format("the run has ended, and no other has started within --timeout-s {:g}",
                                       to_seconds(timeout)));
}

/// Returns a run whose latest saved snapshot started after the call, or nothing if the snapshot failed.
std::optional<RunDescription> take_snapshot(JobClient& client, Duration timeout) {
  RunDescription run = fetch_running_job(client, timeout);
  if (const char* reason = run.view.find_snapshot_blocker()) {
    throw std::runtime_error(fmt::format("cannot take a snapshot, because {}", reason));
  }
  const SnapshotRequest request{.run_id = run.view.run_id,
                                .snapshot = run.view.recovery.started_snapshot + 1};
  Backoff backoff(2ms, 250ms);
  Time deadline = get_monotonic_time() + timeout;
  while (run.view.run_id == request.run_id && run.view.recovery.settled_snapshot < request.snapshot) {
    // A snapshot that has started may take any time, and the members fail it if it stalls.
    if (run.view.recovery.started_snapshot > run.view.recovery.settled_snapshot) {
      deadline = get_monotonic_time() + timeout;
    } else if (get_monotonic_time() >= deadline) {
      throw std::runtime_error(
          fmt::format("no snapshot has started within --timeout-s {:g}", to_seconds(timeout)));
    }
    // The request is repeated, because the member that received it may crash.
    client.ask_any_member(request, timeout);
    client.follow_job(backoff.take_delay(), timeout);
    run = fetch_running_job(client, timeout);
  }
  const bool is_saved =
      run.view.run_id == request.run_id && run.view.recovery.saved_snapshot >= request.snapshot;
  return is_saved ? std::optional(std::move(run)) : std::nullopt;
}

}  // namespace

CommandAction define_snapshot_command(CLI::App& command) {
  return [job = add_job_options(command, 30s)] {
    JobClient client(job->get_existing_location());
    for (unsigned attempt = 1; attempt <= max_attempt_count; ++attempt) {
      if (const std::optional<RunDescription> run = take_snapshot(client, job->timeout)) {
        print_output(fmt::format("saved snapshot {} of run {}\n",
                                 to_number(run->view.recovery.saved_snapshot), run->run_number));
        return ExitCode::success;
      }
      client.follow_job(100ms * attempt, job->timeout);
    }
    throw std::runtime_error(
        fmt::format("{} snapshots in a row failed: {}", max_attempt_count,
                    fetch_running_job(client, job->timeout).view.recovery.failure.cause));
  };
}

}  // namespace lifeline::detail
