#pragma once

#include "wire/executor.hpp"

namespace lifeline::detail {

/// Returns the executor of this process, which is never destroyed. It starts a thread whenever all are busy,
/// up to a few more than the process has CPUs. A job counts as user code only inside a UserCodeScope.
Executor& get_thread_pool();

/// Whether every job of get_thread_pool() has ended.
bool is_thread_pool_idle();

}  // namespace lifeline::detail
