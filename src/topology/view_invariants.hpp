#pragma once

#include "membership/view.hpp"

namespace lifeline::detail {

/// Throws InvariantViolation unless the planner may let `next` follow `view`. A decided view cannot be taken
/// back, so a faulty one must stop its proposer instead of reaching every member.
void check_planned_view(const View& view, const View& next);

}  // namespace lifeline::detail
