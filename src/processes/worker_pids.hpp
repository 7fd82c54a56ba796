// The worker processes of this node, for those who measure them. All functions are thread-safe.
#pragma once

#include <sys/types.h>

#include <vector>

namespace lifeline::detail {

void add_worker_pid(pid_t pid);
void remove_worker_pid(pid_t pid);
std::vector<pid_t> list_worker_pids();

}  // namespace lifeline::detail
