// A directory that several users use must keep its mode, so the modes of its entries protect them.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace lifeline::detail {

/// From now on, this process creates the entries of `directory` without permissions for the group and others.
void make_new_entries_private(const std::filesystem::path& directory);

/// Returns the mode with which `path` is created if `mode` is requested. Takes no lock.
mode_t restrict_entry_mode(const std::filesystem::path& path, mode_t mode);

}  // namespace lifeline::detail
