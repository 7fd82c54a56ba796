#include "os/control_groups.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "os/kernel_file.hpp"

namespace lifeline::detail {

namespace fs = std::filesystem;

std::optional<std::int64_t> read_kernel_number(const fs::path& path, std::string_view key) {
  std::ifstream file = open_kernel_file(path);
  for (std::string word; word != key && file >> word;) {
  }
  std::int64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

std::vector<fs::path> list_control_groups(std::string_view controller, const fs::path& root) {
  std::vector<fs::path> directories;
  std::ifstream groups = open_kernel_file(root / "proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH, and commas separate controllers that are mounted together.
  for (std::string id, controllers, group_path; std::getline(groups, id, ':') &&
                                                std::getline(groups, controllers, ':') &&
                                                std::getline(groups, group_path);) {
    if (fmt::format(",{},", controllers).find(fmt::format(",{},", controller)) == std::string::npos) {
      continue;
    }
    // The first component is "/", which stands for the mount point.
    fs::path directory = root / "sys/fs/cgroup" / controller;
    for (const fs::path& component : fs::path(group_path)) {
      directory /= component.relative_path();
      directories.push_back(directory);
    }
  }
  return directories;
}

std::int64_t count_available_pids(const fs::path& root) {
  std::int64_t pid_count = INT64_MAX;
  for (const std::string_view controller : {"pids", ""}) {
    for (const fs::path& directory : list_control_groups(controller, root)) {
      if (const std::optional<std::int64_t> limit = read_kernel_number(directory / "pids.max")) {
        pid_count = std::min(pid_count, *limit - read_kernel_number(directory / "pids.current").value_or(0));
      }
    }
  }
  return pid_count;
}

}  // namespace lifeline::detail
