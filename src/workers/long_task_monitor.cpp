#include "workers/long_task_monitor.hpp"

#include <linux/membarrier.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace lifeline::detail {
namespace {

constexpr auto observation_interval = std::chrono::milliseconds(5);

bool call_membarrier(membarrier_cmd command) {
  return syscall(SYS_membarrier, command, 0, 0) == 0;  // NOLINT(cppcoreguidelines-pro-type-vararg)
}

/// Makes every running thread of this process execute a memory barrier, so that the workers need none per
/// task.
bool flush_stores() {
  static const bool is_registered = call_membarrier(MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED);
  return is_registered && call_membarrier(MEMBARRIER_CMD_PRIVATE_EXPEDITED);
}

}  // namespace

void monitor_long_tasks(WorkerCoordinator& coordinator, const std::vector<std::shared_ptr<Worker>>& workers) {
  pthread_setname_np(pthread_self(), "task-monitor");
  while (coordinator.wait_for_pending_request(observation_interval)) {
    for (const std::shared_ptr<Worker>& worker : workers) {
      worker->publish_if_in_long_task(flush_stores);
    }
  }
}

}  // namespace lifeline::detail
