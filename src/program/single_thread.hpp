#pragma once

namespace lifeline::detail {

/// While it is true, run_parallel_loop() and run_in_background() use only the calling thread. For a process
/// that runs a search which is not thread-safe.
void set_single_threaded(bool value);
bool is_single_threaded();

/// Destroys the calling thread's results of `make_worker`, as its exit would. No task may follow.
void destroy_thread_workers();

}  // namespace lifeline::detail
