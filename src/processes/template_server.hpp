// The side of the template process. It constructs the search once, and forks the worker processes of its
// node. If forks would not be independent, each worker constructs the search, or even runs `main`, itself.
#pragma once

#include <sys/types.h>

#include <functional>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// For a template that is an interpreter. Each may be empty.
struct ProcessHooks {
  std::function<pid_t()> fork_process;  ///< Replaces fork().
  std::function<bool()> is_forkable;    ///< Whether workers may inherit the search that has been constructed.
  std::function<void()> flush_output;   ///< Precedes each fork, each publication and the exit.
  std::function<void()> verify_state;   ///< Precedes each publication. Its exception counts as a task's.
  std::function<void()>
      destroy_workers;  ///< Releases the results of `make_worker` at the end of a worker process.
};

/// Whether a node has started this process as its template.
bool is_template_process();

/// Serves the node until that ends. Requires is_template_process(). All user code runs on the calling thread.
[[noreturn]] void serve_template(Program& program, const ProcessHooks& hooks = {});

}  // namespace lifeline::detail
