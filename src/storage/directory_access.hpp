// Only the owner of a job may change it. Whoever owns a directory can replace its files, and so can whoever
// may write to it, unless it is sticky.
#pragma once

#include <filesystem>

namespace lifeline::detail {

/// Throws std::runtime_error if this user can write to the directory, but cannot keep other users from doing
/// so. Root may use any directory.
void check_directory_owner(const std::filesystem::path& path);

/// Removes the write permission of others, and says so.
void restrict_write_access(const std::filesystem::path& path);

}  // namespace lifeline::detail
