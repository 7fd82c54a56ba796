#pragma once

namespace lifeline::detail {

/// While it is true, run_parallel_loop() and run_in_background() use only the calling thread. For a process
/// that runs a search which is not thread-safe.
void set_single_threaded(bool value);
bool is_single_threaded();

}  // namespace lifeline::detail
