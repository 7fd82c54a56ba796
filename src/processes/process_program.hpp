// Runs a search that is not thread-safe in worker processes (journal/worker-processes.md).
//
// The node stays one process with its usual worker threads, but the bag of each thread is a proxy for one in
// a process of its own. Those are forked from a *template process*, which has run `make_search`.
#pragma once

#include <memory>

#include "lifeline/detail/program.hpp"
#include "workers/worker_requests.hpp"

namespace lifeline::detail {

/// The program of such a node. Of user code, only reducers and the operations of objects run in the node.
class ProcessProgram : public Program {
 public:
  /// For WorkerPoolOptions.
  [[nodiscard]] virtual std::shared_ptr<SharedSignals> get_signals() const = 0;

  /// Like ProgressReporter::evaluate_proposal. Throws InputError also after a crash or `timeout`.
  [[nodiscard]] virtual Proposal evaluate_in_worker(std::string json_text, Duration timeout) const = 0;

  /// Ends all its processes. Later calls that need one throw ProcessLost. It waits for the destructors of
  /// idle workers while `may_wait` returns true.
  virtual void end_processes(const std::function<bool()>& may_wait) = 0;
};

/// Each call of `run_main` starts with this. A template that runs `main` again reaches only the first.
void count_main_call();

/// True unless `program` is thread-safe. LIFELINE_WORKER_PROCESSES=1 in the environment makes it true for
/// any.
bool needs_worker_processes(const Program& program);

/// False for a program with a template of its own, whose reducers and operations are the library's.
bool runs_user_code_in_node(const Program& program);

/// It constructs the search of `program` only if reducers may need the static variables that this sets.
std::shared_ptr<ProcessProgram> make_process_program(std::shared_ptr<Program> program,
                                                     std::uint32_t worker_count);

}  // namespace lifeline::detail
