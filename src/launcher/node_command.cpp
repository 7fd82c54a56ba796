#include "launcher/node_command.hpp"

#include <cstdio>
#include <future>
#include <thread>
#include <utility>

#include "os/descendants.hpp"
#include "os/reclaim_delay.hpp"
#include "os/system.hpp"
#include "runtime/node_process.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A task that reads from a stream holds its lock. If it reads from a child, killing that releases the lock.
void flush_streams() {
  constexpr Duration timeout = 1s;
  std::fflush(stdout);
  kill_current_descendants();
  std::packaged_task<void()> flush_all([] { std::fflush(nullptr); });
  const std::future<void> completion = flush_all.get_future();
  std::thread(std::move(flush_all)).detach();
  completion.wait_for(timeout);
}

}  // namespace

ExitCode run_node_command(std::shared_ptr<Program> program, NodeSettings settings, Time start_time) {
  mark_network_thread();
  adopt_orphans();
  get_release_time();  // The child processes that have ended by now delay nothing.
  NodeContext context(std::move(program), std::move(settings), start_time);
  // After the workers have started, since threads inherit it. They keep every CPU of the node busy.
  request_short_time_slice();
  const ExitCode exit_code = run_node_process(context);
  flush_streams();
  exit_process(to_number(exit_code));
}

}  // namespace lifeline::detail
