#include "processes/fork_hazards.hpp"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <thread>

#include "os/descendants.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A joined thread stays listed until the kernel has released it.
constexpr Duration thread_release_timeout = 20ms;

std::set<std::string> list_names(const char* directory) {
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    names.insert(entry.path().filename());
  }
  return names;
}

std::set<std::string> list_shared_resources() {
  std::set<std::string> resources;
  for (const std::string& number : list_names("/proc/self/fd")) {
    const int flags = ::fcntl(std::stoi(number), F_GETFL);  // It fails for the descriptor of the listing.
    if (flags >= 0 && (flags & O_ACCMODE) != O_WRONLY) {
      std::error_code error;
      resources.insert(number + ' ' +
                       std::filesystem::read_symlink("/proc/self/fd/" + number, error).string());
    }
  }
  std::ifstream mappings("/proc/self/maps");
  for (std::string range, permissions, rest; std::getline(mappings >> range >> permissions, rest);) {
    if (permissions.at(1) == 'w' && permissions.at(3) == 's') {
      resources.insert(range + rest);
    }
  }
  return resources;
}

}  // namespace

ForkHazards::ForkHazards()
    : thread_ids_(list_names("/proc/self/task")), shared_resources_(list_shared_resources()) {}

bool ForkHazards::has_new_hazard() const {
  const Time deadline = get_monotonic_time() + thread_release_timeout;
  while (!std::ranges::includes(thread_ids_, list_names("/proc/self/task"))) {
    if (get_monotonic_time() >= deadline) {
      return true;
    }
    std::this_thread::sleep_for(1ms);
  }
  return has_descendants() || !std::ranges::includes(shared_resources_, list_shared_resources());
}

}  // namespace lifeline::detail
