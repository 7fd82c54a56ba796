#include "storage/run_fence.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "lifeline/detail/codec.hpp"
#include "os/file_system.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

constexpr const char* epoch_name = "epoch";
constexpr std::size_t epoch_size = sizeof(std::uint64_t);

bool is_deleted(const FileDescriptor& file) {
  struct stat status{};
  return get_file_system().read_descriptor_status(file.get_number(), status) != 0 || status.st_nlink == 0;
}

}  // namespace

void fence_earlier_runs(const JobDirectory& directory) {
  FileDescriptor(directory.get_path() / epoch_name, O_WRONLY | O_CREAT | O_DSYNC)
      .write_range(0, encode(generate_random_number()));
}

/// The mount point of a file system that is no longer mounted shows no successor either.
void RunFence::check_run_exists() const {
  if (const auto path = directory_->get_nonce_path(run_number_, run_nonce_); !has_shared_file(path)) {
    throw std::system_error(ENOENT, std::generic_category(), fmt::format("cannot find {}", path.string()));
  }
}

void RunFence::open_file() {
  check_run_exists();
  const std::filesystem::path path = directory_->get_path() / epoch_name;
  if (read_shared_file(path).value_or("").size() < epoch_size) {
    fence_earlier_runs(*directory_);
  }
  const bool needs_direct_reads = get_file_system().is_on_nfs(path);
  file_ = std::make_unique<FileDescriptor>(path, O_RDONLY | (needs_direct_reads ? O_DIRECT : 0));
  checked_epoch_.reset();
}

void RunFence::check_successor() {
  if (!file_ || is_deleted(*file_)) {
    open_file();
  }
  Bytes epoch(epoch_size, '\0');
  file_->read_range(0, epoch);
  // A new epoch proves no successor: a copy of the job directory may share the file through a hard link.
  if (epoch != checked_epoch_) {
    directory_->check_run_is_latest(run_number_);
    check_run_exists();
    checked_epoch_ = std::move(epoch);
  }
}

}  // namespace lifeline::detail
