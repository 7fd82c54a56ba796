#pragma once

#include "client/tool_messages.hpp"
#include "lifeline/detail/application.hpp"

namespace lifeline::detail {

/// Evaluates a witness from `lifeline propose`, and blocks until that has ended. `reporter` may be null.
///
/// The user's `evaluate_witness` runs in a child process. It may crash on a malformed witness, and the tool
/// would then offer that to one member after another.
ProposalReply evaluate_proposal(const ProgressReporter* reporter, const ProposalRequest& request);

}  // namespace lifeline::detail
