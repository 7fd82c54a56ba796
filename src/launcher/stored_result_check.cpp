#include "launcher/stored_result_check.hpp"

#include <fmt/format.h>

#include "os/console.hpp"
#include "os/program_fingerprint.hpp"
#include "os/system.hpp"
#include "program/mapped_files.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

void verify_stored_derived_data(Program& program, const NodeSettings& settings) {
  // The machine of a job check need not be able to run the search. An interpreted search derives no data.
  if (settings.job_directory.empty() || settings.is_job_check || !settings.is_job_directory_current() ||
      !program.get_template_command().empty()) {
    return;
  }
  std::optional<ResultDocument> result;
  try {
    result = JobDirectory(settings.job_directory).read_state().result;
  } catch (const std::exception&) {
    return;  // The launcher or the node reports the damage, and any other program or problem.
  }
  if (!result || result->state != RunState::finished || !result->search_fingerprint ||
      result->fingerprints.program != get_program_fingerprint() ||
      result->fingerprints.problem != compute_fingerprint(settings.problem.value())) {
    return;
  }
  program.load_problem(*settings.problem);
  program.construct_search();
  if (program.get_search_fingerprint() != result->search_fingerprint) {
    throw OtherJobError(fmt::format(
        "refused: {} holds the result of a job with other derived data. A file or an environment variable "
        "that "
        "`make_search` reads may have changed, or mathematical functions round differently here. Use a new "
        "--job-dir to compute the result, or `lifeline wait` to print the stored one",
        settings.job_directory.string()));
  }
}

ExitCode compare_with_recorded_job(const NodeSettings& settings) {
  const JobDirectory directory(settings.job_directory);
  try {
    directory.check_fingerprints(directory.read_unchecked_state(),
                                 {.program = get_program_fingerprint(),
                                  .problem = compute_fingerprint(settings.problem.value()),
                                  .mapped_files = list_mapped_files(),
                                  .invocation = settings.invocation});
  } catch (const OtherJobError& error) {
    print_diagnostic(error.what());
    return ExitCode::other_job;
  }
  return ExitCode::success;
}

}  // namespace lifeline::detail
