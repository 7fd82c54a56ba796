// What a process that serves a search for its node needs from the compiled parts of the public headers.
#pragma once

#include "os/thread_limit.hpp"

namespace lifeline::detail {

/// Holds the descriptor of a template process's socket.
inline constexpr const char* template_socket_variable = "LIFELINE_TEMPLATE_SOCKET";

/// Whether the environment has LIFELINE_WORKER_PROCESSES=1.
bool has_worker_process_setting();

/// Whether the construction of the search has been found to change no static variable.
bool has_excluded_static_writes();

/// Destroys the calling thread's results of `make_worker`, as its exit would. No task may follow.
void destroy_thread_workers();

}  // namespace lifeline::detail
