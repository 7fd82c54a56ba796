// The control groups of this process. Tests pass a `root` with their own proc and sys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace lifeline::detail {

/// Returns the number after the word `key`, or the first number if `key` is empty.
std::optional<std::int64_t> read_kernel_number(const std::filesystem::path& path, std::string_view key = {});

/// Returns the directories of the group and of its ancestors. `controller` is empty for version 2.
std::vector<std::filesystem::path> list_control_groups(std::string_view controller,
                                                       const std::filesystem::path& root);

/// Returns how many more threads and processes the groups allow.
std::int64_t count_available_pids(const std::filesystem::path& root = "/");

}  // namespace lifeline::detail
