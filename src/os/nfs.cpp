#include "os/nfs.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <optional>
#include <thread>

#include "os/backoff.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// Refers to a file without opening it on the server. The number is negative if the file is absent.
class PathDescriptor {
 public:
  explicit PathDescriptor(const std::filesystem::path& path)
      : number_(::openat(AT_FDCWD, path.empty() ? "." : path.c_str(), O_PATH | O_CLOEXEC)) {}
  ~PathDescriptor() {
    if (number_ >= 0) {
      ::close(number_);
    }
  }
  PathDescriptor(const PathDescriptor&) = delete;
  PathDescriptor& operator=(const PathDescriptor&) = delete;

  [[nodiscard]] int get_number() const { return number_; }

 private:
  int number_;
};

/// Whether `path` is a regular file on NFS, or would be created as one.
bool is_regular_nfs_file(const std::filesystem::path& path) {
  const PathDescriptor file(path);
  if (file.get_number() < 0) {
    return is_on_nfs(PathDescriptor(path.parent_path()).get_number());
  }
  struct statx status{};
  return is_on_nfs(file.get_number()) &&
         ::statx(file.get_number(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         S_ISREG(status.stx_mode);
}

/// FUSE and Lustre report EINTR even for a signal with SA_RESTART.
int open_file(const std::filesystem::path& path, int flags, mode_t mode = 0) {
  while (true) {
    if (const int number = ::open(path.c_str(), flags, mode); number >= 0 || errno != EINTR) {
      return number;
    }
  }
}

std::optional<std::chrono::nanoseconds> read_server_change_time(int descriptor) {
  struct statx status{};
  if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_CTIME, &status) != 0) {
    return std::nullopt;
  }
  return std::chrono::seconds(status.stx_ctime.tv_sec) + std::chrono::nanoseconds(status.stx_ctime.tv_nsec);
}

/// The first delay is the usual tick of Linux. The last attempt is after 2.3 s, for a server that stores
/// seconds.
void advance_change_time(int descriptor) {
  constexpr unsigned max_attempt_count = 14;
  const auto change_time = read_server_change_time(descriptor);
  Backoff backoff(4ms, 1s);
  for (unsigned attempt_count = 0; change_time && attempt_count < max_attempt_count; ++attempt_count) {
    std::this_thread::sleep_for(backoff.take_delay());
    if (::futimens(descriptor, nullptr) != 0 || read_server_change_time(descriptor) != change_time) {
      return;
    }
  }
}

}  // namespace

/// fstatfs() is a request to the server, so its answer is cached for each device.
bool is_on_nfs(int descriptor) {
  struct statx status{};
  if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) {
    return false;
  }
  // Each entry holds a device number, which is never 0, and the answer in its lowest bit.
  static std::array<std::atomic<std::uint64_t>, 61> entries{};
  const std::uint64_t device = makedev(status.stx_dev_major, status.stx_dev_minor);
  std::atomic<std::uint64_t>& cached_entry = entries.at(device % entries.size());
  std::uint64_t entry = cached_entry;
  if (entry >> 1U != device) {
    struct statfs file_system{};
    if (::fstatfs(descriptor, &file_system) != 0) {
      return false;
    }
    cached_entry = entry = (device << 1U) | (file_system.f_type == NFS_SUPER_MAGIC ? 1U : 0U);
  }
  return (entry & 1U) != 0;
}

int open_without_delegation(const std::filesystem::path& path, int flags, mode_t mode) {
  if ((flags & (O_PATH | O_DIRECTORY | O_DIRECT)) != 0 || !is_regular_nfs_file(path)) {
    return open_file(path, flags, mode);
  }
  // The client declines a delegation only for O_DIRECT, which it refuses together with O_APPEND.
  const int number = open_file(path, (flags | O_DIRECT) & ~O_APPEND, mode);
  if (number >= 0 && ::fcntl(number, F_SETFL, flags) != 0) {
    const int error_number = errno;
    ::close(number);
    errno = error_number;
    return -1;
  }
  return number;
}

void drop_nfs_pages(int descriptor) {
  if (is_on_nfs(descriptor)) {
    ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  }
}

void publish_directory_changes(const std::filesystem::path& directory) {
  if (!is_on_nfs(PathDescriptor(directory).get_number())) {
    return;
  }
  if (const int number = open_file(directory / ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC); number >= 0) {
    advance_change_time(number);
    drop_nfs_pages(number);  // This machine's listing, which its own change of the ctime leaves valid.
    ::close(number);
  }
}

}  // namespace lifeline::detail
