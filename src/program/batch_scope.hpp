// The `make_root` of a space with moves may clear and refill a static table that the tasks of other workers
// read. So those workers pause between two batches during that call (journal/state-outside-the-problem.md).
#pragma once

#include <functional>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// Calls `bag.process_tasks(condition)` as a batch for which call_between_batches() waits.
std::uint64_t process_batch(WorkerBag& bag, const YieldCondition& condition);

/// Until this call, process_batch() takes no lock. No other thread may have started a task.
void start_counting_batches();

/// Whether start_counting_batches() has been called, so that a call of `make_root` pauses all workers.
bool is_counting_batches();

/// Between these two calls, the calling thread is blocked, and its batch does not count.
void suspend_batch();
void resume_batch();

/// Calls `function` while no other thread does, and no batch starts. It first waits for the running batches,
/// but not for longer than a timeout, since a task may take hours.
void call_between_batches(const std::function<void()>& function);

}  // namespace lifeline::detail
