#include "storage/job_identity.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "os/file_system.hpp"
#include "os/files.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

/// Returns the inode number and the path, with a space between them.
std::string compute_directory_fingerprint(const JobDirectory& directory) {
  const FileDescriptor file(directory.get_path(), O_PATH);
  const std::filesystem::path path = get_file_system().resolve_path(file.get_number());
  return fmt::format("{} {}", read_inode_number(directory.get_path()), path.string());
}

}  // namespace

bool is_original_directory(const JobDirectory& directory, const JobDescription& description) {
  const std::string& recorded = description.directory_fingerprint;
  const std::string inode_prefix = fmt::format("{} ", read_inode_number(directory.get_path()));
  if (!recorded.starts_with(inode_prefix)) {
    return false;
  }
  // A block-level clone has the inode numbers of its original, which is then still at the recorded path.
  const std::filesystem::path recorded_path = recorded.substr(inode_prefix.size());
  return !try_read_status(recorded_path) || are_same_file(recorded_path, directory.get_path());
}

std::filesystem::path get_seed_member_flag_path(const JobDirectory& directory, std::uint32_t run_number) {
  return directory.get_run_path(run_number) / "has-seed-members";
}

void assign_job_id(const JobDirectory& directory, JobDescription& description, JobId served_job_id) {
  JobId& job_id = description.fingerprints.job_id;
  const bool is_original = is_original_directory(directory, description);
  description.directory_fingerprint = compute_directory_fingerprint(directory);
  if (job_id.is_known() && is_original) {
    return;
  }
  // Founders that race for a job without an id derive the same lineage.
  const std::uint64_t lineage =
      job_id.is_known() ? job_id.lineage : std::max<std::uint64_t>(description.start_unix_time_ns, 1);
  job_id = served_job_id.is_known() ? served_job_id : JobId{.lineage = lineage, .instance = generate_nonce()};
}

}  // namespace lifeline::detail
