#include <fmt/format.h>

#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "os/console.hpp"
#include "storage/saved_work.hpp"

namespace lifeline::detail {
namespace {

JobEnd wait_for_job(const JobOptions& job) {
  try {
    return JobClient(job.get_location()).wait_for_end(job.timeout);
  } catch (const MembersExitedError& error) {
    return RunEnd{.cause = fmt::format("{}; {}", error.what(), describe_saved_work(*job.location.directory))};
  }
}

}  // namespace

CommandAction define_wait_command(CLI::App& command) {
  return [job = add_job_options(command, std::chrono::seconds(60))] {
    const JobEnd end = wait_for_job(*job);
    if (const auto* result = std::get_if<ResultDocument>(&end)) {
      return report_result(*result, true);
    }
    print_diagnostic(describe_job_end(end));
    return ExitCode::suspended;
  };
}

}  // namespace lifeline::detail
