#include "storage/job_identity.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "os/files.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

/// The path tells a block-level clone from its original. Both parts can differ between two mounts of one
/// directory, so a member that has the directory never depends on them.
std::string compute_directory_fingerprint(const JobDirectory& directory) {
  // Unlike std::filesystem::canonical, this also resolves a path through another mount namespace.
  const FileDescriptor file(directory.get_path(), O_PATH);
  const std::filesystem::path path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get_number()));
  return compute_fingerprint(fmt::format("{} {}", read_inode_number(directory.get_path()), path.string()));
}

}  // namespace

bool is_original_directory(const JobDirectory& directory, const JobDescription& description) {
  return description.directory_fingerprint == compute_directory_fingerprint(directory);
}

void assign_job_id(const JobDirectory& directory, JobDescription& description, JobId served_job_id) {
  JobId& job_id = description.fingerprints.job_id;
  if (job_id.is_known() && is_original_directory(directory, description)) {
    return;
  }
  // Founders that race for a job without an id derive the same lineage.
  const std::uint64_t lineage =
      job_id.is_known() ? job_id.lineage : std::max<std::uint64_t>(description.start_unix_time_ns, 1);
  job_id = served_job_id.is_known() ? served_job_id : JobId{.lineage = lineage, .instance = generate_nonce()};
  description.directory_fingerprint = compute_directory_fingerprint(directory);
}

}  // namespace lifeline::detail
