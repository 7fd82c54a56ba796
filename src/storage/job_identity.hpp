#pragma once

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Whether `directory` has the inode number with which the latest founder saw it, and no other directory is
/// at that founder's path. Inode numbers can differ between mounts, so no member with the directory needs
/// this.
bool is_original_directory(const JobDirectory& directory, const JobDescription& description);

/// Of an empty file that exists once the run has had a member without the directory. Such members can
/// continue the run when nobody refreshes its contact file any more.
std::filesystem::path get_seed_member_flag_path(const JobDirectory& directory, std::uint32_t run_number);

/// For a founder: gives `description` an id if it has none, and a new instance if it was recorded in another
/// directory. `served_job_id` is that of the founder's previous run, if
/// any.
void assign_job_id(const JobDirectory& directory, JobDescription& description, JobId served_job_id);

}  // namespace lifeline::detail
