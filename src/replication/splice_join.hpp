#pragma once

#include "lifeline/detail/application.hpp"
#include "wire/executor.hpp"

namespace lifeline::detail {

/// Runs join_splices() on `executor`, unless `value` has no splices. The end of that causes a poll.
PendingValue<SharedBytes> start_join(Executor& executor, SplicedBytes value);

}  // namespace lifeline::detail
