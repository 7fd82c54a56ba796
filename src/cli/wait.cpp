#include "cli/job_options.hpp"
#include "cli/subcommands.hpp"
#include "os/console.hpp"

namespace lifeline::detail {

CommandAction define_wait_command(CLI::App& command) {
  return [job = add_job_options(command, std::chrono::seconds(60))] {
    JobClient client(job->get_location());
    const JobEnd& end = client.wait_for_end(job->timeout);
    if (const auto* result = std::get_if<ResultDocument>(&end)) {
      return report_result(*result, true);
    }
    print_diagnostic(describe_job_end(end));
    return ExitCode::suspended;
  };
}

}  // namespace lifeline::detail
