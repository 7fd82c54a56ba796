#include <fmt/format.h>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "os/backoff.hpp"
#include "os/console.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr unsigned max_attempt_count = 5;

RunDescription fetch_running_job(JobClient& client, Duration timeout) {
  std::optional<RunDescription> run = client.fetch_description(timeout);
  if (!run || run->view.has_ended()) {
    throw std::runtime_error(describe_job_end(client.wait_for_end(timeout)));
  }
  return std::move(*run);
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
  while (run.view.run_id == request.run_id && run.view.recovery.settled_snapshot < request.snapshot) {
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
        print_output(
            fmt::format("saved snapshot {} of run {}\n", run->view.recovery.saved_snapshot, run->run_number));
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
