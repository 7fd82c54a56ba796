// What a process that serves a search for its node needs from the compiled parts of the public headers.
#pragma once

namespace lifeline::detail {

/// While it is true, run_parallel_loop() and run_in_background() use only the calling thread. For a process
/// that runs a search which is not thread-safe.
void set_single_threaded(bool value);
bool is_single_threaded();

/// Whether a call of `make_search` has been found to change no static variable.
bool has_excluded_static_writes();

/// Destroys the calling thread's results of `make_worker`, as its exit would. No task may follow.
void destroy_thread_workers();

}  // namespace lifeline::detail
