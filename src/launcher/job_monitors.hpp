// Threads with which a launcher observes its job. Each stops at once when it is destroyed.
#pragma once

#include <functional>
#include <thread>

#include "client/job_client.hpp"

namespace lifeline::detail {

/// Keeps one line of progress up to date on standard error, which must be a terminal, and erases it at the
/// end.
std::jthread start_progress_line(JobLocation location);

/// Calls `on_end` on the new thread once the job has ended, with nothing if no member answers for `timeout`.
/// Contacts no member before `delay` has passed.
std::jthread start_end_monitor(JobLocation location, Duration delay, Duration timeout,
                               std::function<void(std::optional<JobEnd>)> on_end);

}  // namespace lifeline::detail
