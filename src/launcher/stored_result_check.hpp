#pragma once

#include "lifeline/detail/program.hpp"
#include "runtime/node_settings.hpp"

namespace lifeline::detail {

/// R168: if the job directory holds the finished result of `settings.problem`, runs `make_search`, and throws
/// OtherJobError if that derives other data than the job did.
void verify_stored_derived_data(Program& program, const NodeSettings& settings);

}  // namespace lifeline::detail
