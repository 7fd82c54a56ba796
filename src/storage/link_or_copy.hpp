// The link functions of os/files.hpp, which make a durable copy if the file system refuses the link. Two
// directories may be on separate mounts, and BeeGFS before 7.4 links only within one directory.
#pragma once

#include <filesystem>

namespace lifeline::detail {

void link_or_copy_unless_present(const std::filesystem::path& source, const std::filesystem::path& target);

/// Does nothing and returns false if `source` is absent.
bool replace_with_link_or_copy(const std::filesystem::path& path, const std::filesystem::path& source);

}  // namespace lifeline::detail
