// Tasks run on other threads than `make_search`, so they lack what it writes to a thread_local variable. That
// is harmless for scratch memory (journal/state-outside-the-problem.md).
#pragma once

#include <functional>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// Calls `make_search`, and notes the thread_local variables that it changes.
void call_with_thread_local_record(const std::function<void()>& make_search);

/// Throws InputError if the calling thread has noted a variable, and the first tasks have another outcome on
/// it than on a new thread. No task may be running.
void verify_recorded_thread_local(const Program& program);

}  // namespace lifeline::detail
