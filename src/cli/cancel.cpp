#include <fmt/format.h>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr const char* cancel_cause = "requested with `lifeline cancel`";

/// A suspended job has no member that could decide its end, so the tool stores it.
ResultDocument cancel_suspended_job(const JobDirectory& directory) {
  directory.check_ownership();
  const DirectoryState state = directory.read_state();
  const JobDescription description = state.description.value_or(JobDescription{});
  const View view{.outcome = {.state = RunState::cancelled, .text = SharedBytes(cancel_cause)}};
  const JobDefinition job{.fingerprints = description.fingerprints,
                          .start_unix_time_ns = description.start_unix_time_ns,
                          .run_number = state.run_number};
  return directory.record_result(make_result_document(view, job, get_unix_time_ns()));
}

ExitCode cancel_job(const JobOptions& job) {
  JobClient client(job.get_existing_location());
  const Time deadline = get_monotonic_time() + job.timeout;
  // The subscriptions come first, because they report the end. The request is repeated, because the member
  // that received it may crash.
  for (Duration delay = 1ms; !client.follow_job(delay, job.timeout); delay = 500ms) {
    if (get_monotonic_time() >= deadline) {
      throw std::runtime_error(
          fmt::format("the job has not ended within --timeout-s {:g}", to_seconds(job.timeout)));
    }
    client.ask_any_member(CancelRequest{.cause = cancel_cause}, job.timeout);
  }
  JobEnd end = client.wait_for_end(job.timeout);
  if (std::holds_alternative<RunEnd>(end) && job.location.directory) {
    end = cancel_suspended_job(*job.location.directory);
  }
  const auto* result = std::get_if<ResultDocument>(&end);
  if (result == nullptr || result->state != RunState::cancelled) {
    throw std::runtime_error(describe_job_end(end));
  }
  return ExitCode::success;
}

}  // namespace

CommandAction define_cancel_command(CLI::App& command) {
  return [job = add_job_options(command, 30s)] { return cancel_job(*job); };
}

}  // namespace lifeline::detail
