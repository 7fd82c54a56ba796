// A workload manager that reclaims a node signals all of its processes, and a child may get its signal first.
// A task then computes with the output of a killed child, and neither an exit status nor anything else need
// show that. So whatever tasks produce stays in the process until the node has been without a notice for
// `reclaim_delay` after its latest child process. See journal/child-processes.md.
#pragma once

#include <functional>

#include "wire/types.hpp"

namespace lifeline::detail {

/// The longest time from a child's signal to that of its node.
inline constexpr Duration reclaim_delay = std::chrono::seconds(1);

/// Returns the release time of all that user code has produced so far. It is in the past unless the process
/// has had a child recently. Like the functions below, it is thread-safe.
Time get_release_time();

/// The child processes that have ended by now, and after a fork those of the parent, delay nothing.
void forget_ended_children();

/// Calls `run_child`, which starts and reaps a child that delays nothing. No task may be running.
void call_without_reclaim_delay(const std::function<void()>& run_child);

/// Makes get_release_time() cover the output of a worker process, which has sent its own release time.
void add_release_time(Time time);

/// While it is true, the children of this process are worker processes and their template, and delay nothing.
void set_has_worker_processes(bool value);

/// An interrupt reaches the child processes too, but the node may stay. So it voids only the current
/// *execution*: the tasks since the latest begin_execution(), which follows each reset of the workers.
void begin_execution();
[[nodiscard]] Time get_execution_start_time();

/// Returns the time of the first notice or interrupt that can affect user code which began at `start_time`,
/// or `never`.
[[nodiscard]] Time find_signal_time(Time start_time);

/// Without `start_time`, all signals of the process count.
[[nodiscard]] bool is_released(Time release_time, Time start_time = {});

/// True if a signal has come first, so that the output is never released.
[[nodiscard]] bool is_discarded(Time release_time, Time start_time = {});

/// Blocks until one of the two is true, and returns is_released().
[[nodiscard]] bool wait_for_release(Time release_time, Time start_time = {});

/// Whether the signals so far do not affect user code that begins now.
[[nodiscard]] bool can_repeat_discarded_work();

}  // namespace lifeline::detail
