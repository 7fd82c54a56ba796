// Only the owner of a job may change it, or read it without `lifeline share`. Whoever owns a directory can
// replace its files, and so can whoever may write to it, unless it is sticky.
#pragma once

#include <filesystem>
#include <string>

namespace lifeline::detail {

/// Throws std::runtime_error if this user can write to the directory, but cannot keep other users from doing
/// so. Root may use any directory. Also does what adopt_entry_modes does.
void check_directory_owner(const std::filesystem::path& path);

/// Removes the permissions of the group and of others, and says so. Unless `is_new_job`, the group keeps the
/// access that `lifeline share` gives. A directory that several users use stays readable, and the job's
/// entries lose those permissions instead.
void restrict_access(const std::filesystem::path& path, bool is_new_job);

/// Makes the entries that this process creates private, if those of the job in `path` are.
void adopt_entry_modes(const std::filesystem::path& path);

/// Whether a job may create an entry `name` in its directory.
bool is_reserved_name(const std::string& name);

/// Throws ArgumentError if the directory holds no job, but a file that a job would overwrite.
void check_user_files(const std::filesystem::path& path);

}  // namespace lifeline::detail
