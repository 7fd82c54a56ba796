#include "storage/job_identity.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <future>
#include <thread>

#include "os/console.hpp"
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

/// Whether `recorded_path` leads to another directory than `path`, which has just answered. If it does not
/// answer, it is therefore on another file system.
bool is_other_directory(const std::filesystem::path& recorded_path, const std::filesystem::path& path) {
  constexpr auto probe_timeout = std::chrono::seconds(3);
  std::packaged_task probe([recorded_path, path] {
    return try_read_status(recorded_path) && !are_same_file(recorded_path, path);
  });
  std::future<bool> answer = probe.get_future();
  std::thread(std::move(probe)).detach();
  if (answer.wait_for(probe_timeout) == std::future_status::ready) {
    return answer.get();
  }
  print_diagnostic(
      fmt::format("{} has not answered within {} s, so {} counts as a copy of that job directory",
                  recorded_path.string(), probe_timeout.count(), path.string()));
  return true;
}

}  // namespace

bool is_original_directory(const JobDirectory& directory, const JobDescription& description) {
  const std::string& recorded = description.directory_fingerprint;
  const std::string current = compute_directory_fingerprint(directory);
  const std::string inode_prefix = current.substr(0, current.find(' ') + 1);
  // A block-level clone has the inode numbers of its original, which is then still at the recorded path.
  return recorded == current ||
         (recorded.starts_with(inode_prefix) &&
          !is_other_directory(recorded.substr(inode_prefix.size()), directory.get_path()));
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
