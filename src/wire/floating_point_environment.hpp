// The rounding mode and the other settings of <cfenv> belong to a thread. `make_search` may change them for
// the tasks, which run on other threads.
#pragma once

namespace lifeline::detail {

/// Makes the calling thread's environment that of all user code in this process.
void publish_floating_point_environment();

/// Gives the calling thread the published environment, unless it has adopted that one before.
void adopt_floating_point_environment();

}  // namespace lifeline::detail
