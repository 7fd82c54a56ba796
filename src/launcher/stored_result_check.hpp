#pragma once

#include "lifeline/detail/program.hpp"
#include "os/exit_code.hpp"
#include "runtime/node_settings.hpp"

namespace lifeline::detail {

/// R168: if the job directory holds the finished result of `settings.problem`, runs `make_search`, and throws
/// OtherJobError if that derives other data than the job did.
void verify_stored_derived_data(Program& program, const NodeSettings& settings);

/// For NodeSettings::is_job_check. Prints how the job in the directory differs from this program and
/// `settings.problem`, and then returns ExitCode::other_job. A directory without a job matches.
ExitCode compare_with_recorded_job(const NodeSettings& settings);

}  // namespace lifeline::detail
