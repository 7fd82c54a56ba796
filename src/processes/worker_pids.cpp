#include "processes/worker_pids.hpp"

#include <mutex>

namespace lifeline::detail {
namespace {

struct Registry {
  std::mutex mutex;
  std::vector<pid_t> pids;
};

/// The instance is never destroyed, since detached threads use it.
Registry& get_registry() {
  static auto* const registry = new Registry();
  return *registry;
}

}  // namespace

void add_worker_pid(pid_t pid) {
  const std::scoped_lock lock(get_registry().mutex);
  get_registry().pids.push_back(pid);
}

void remove_worker_pid(pid_t pid) {
  const std::scoped_lock lock(get_registry().mutex);
  std::erase(get_registry().pids, pid);
}

std::vector<pid_t> list_worker_pids() {
  const std::scoped_lock lock(get_registry().mutex);
  return get_registry().pids;
}

}  // namespace lifeline::detail
