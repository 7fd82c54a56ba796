#include "os/file_system.hpp"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <utility>

#include "os/directory_guard.hpp"
#include "os/private_entries.hpp"
#include "wire/forked_descriptors.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

/// Refers to a file without opening it on the server. The number is negative if the file is absent.
class PathDescriptor {
 public:
  explicit PathDescriptor(const fs::path& path)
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

/// fstatfs() is a request to the server, so its answer is cached for each device.
bool is_nfs_descriptor(int descriptor) {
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

/// Whether `path` is a regular file on NFS, or would be created as one.
bool is_regular_nfs_file(const fs::path& path) {
  const PathDescriptor file(path);
  if (file.get_number() < 0) {
    return is_nfs_descriptor(PathDescriptor(path.parent_path()).get_number());
  }
  struct statx status{};
  return is_nfs_descriptor(file.get_number()) &&
         ::statx(file.get_number(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         S_ISREG(status.stx_mode);
}

/// FUSE and Lustre report EINTR even for a signal with SA_RESTART.
int open_until_uninterrupted(const fs::path& path, int flags, mode_t mode) {
  while (true) {
    if (const int number = ::open(path.c_str(), flags, mode); number >= 0 || errno != EINTR) {
      return number;
    }
  }
}

/// Declines a delegation of NFS 4.1 or later. If this machine failed with one, the others could not change or
/// replace the file for a lease of the server, about 100 s.
int open_without_delegation(const fs::path& path, int flags, mode_t mode) {
  if ((flags & (O_PATH | O_DIRECTORY | O_DIRECT)) != 0 || !is_regular_nfs_file(path)) {
    return open_until_uninterrupted(path, flags, mode);
  }
  // The client declines a delegation only for O_DIRECT, which it refuses together with O_APPEND.
  const int number = open_until_uninterrupted(path, (flags | O_DIRECT) & ~O_APPEND, mode);
  if (number >= 0 && ::fcntl(number, F_SETFL, flags) != 0) {
    const int error_number = errno;
    ::close(number);
    errno = error_number;
    return -1;
  }
  return number;
}

/// The second check covers a directory that is emptied and reused just after the first.
int open_for_writing(const fs::path& path, int flags, mode_t mode) {
  const GuardedPaths paths{path};
  const int number = paths.check_access()
                         ? open_without_delegation(paths.get_path(), flags, restrict_entry_mode(path, mode))
                         : -1;
  if (number >= 0 && !paths.check_access()) {
    const int error_number = errno;
    ::close(number);
    errno = error_number;
    return -1;
  }
  return number;
}

class LinuxFileSystem final : public FileSystem {
 public:
  int open_file(const fs::path& path, int flags, mode_t mode) override {
    const bool may_change_file = (flags & O_ACCMODE) != O_RDONLY || (flags & O_CREAT) != 0;
    return may_change_file ? open_for_writing(path, flags, mode) : open_without_delegation(path, flags, mode);
  }

  int close_file(int descriptor) override { return ::close(descriptor); }

  ssize_t read_bytes(int descriptor, std::span<char> buffer, std::optional<std::uint64_t> offset) override {
    return offset ? ::pread(descriptor, buffer.data(), buffer.size(), static_cast<off_t>(*offset))
                  : ::read(descriptor, buffer.data(), buffer.size());
  }

  ssize_t write_bytes(int descriptor, std::string_view bytes) override {
    return ::write(descriptor, bytes.data(), bytes.size());
  }

  ssize_t write_parts(int descriptor, std::span<const iovec> parts, std::uint64_t offset) override {
    return ::pwritev(descriptor, parts.data(), static_cast<int>(parts.size()), static_cast<off_t>(offset));
  }

  int set_size(int descriptor, std::uint64_t size) override {
    return ::ftruncate(descriptor, static_cast<off_t>(size));
  }

  int flush_file(int descriptor, FlushMode mode) override {
    if (mode == FlushMode::close_to_open) {
      return ::close(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    }
    return mode == FlushMode::data ? ::fdatasync(descriptor) : ::fsync(descriptor);
  }

  int read_descriptor_status(int descriptor, struct stat& status) override {
    return ::fstat(descriptor, &status);
  }

  int control_lock(int descriptor, int command, struct flock& lock) override {
    if (command == F_OFD_SETLK) {
      close_in_forked_children(descriptor);
    }
    return ::fcntl(descriptor, command, &lock);
  }

  fs::path resolve_path(int descriptor) override {
    return fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
  }

  int read_path_status(const fs::path& path, struct stat& status) override {
    return ::stat(path.c_str(), &status);
  }

  int check_access(const fs::path& path, int mode) override { return ::access(path.c_str(), mode); }

  int list_names(const fs::path& directory, std::vector<std::string>& names) override {
    std::error_code error;
    for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    errno = error.value();
    return error ? -1 : 0;
  }

  int create_directory(const fs::path& path, mode_t mode) override {
    const GuardedPaths paths{path};
    return paths.check_access() ? ::mkdir(paths.get_path(), restrict_entry_mode(path, mode)) : -1;
  }

  int link_file(const fs::path& source, const fs::path& target) override {
    const GuardedPaths paths{source, target};
    return paths.check_access() ? ::link(paths.get_path(0), paths.get_path(1)) : -1;
  }

  int rename_file(const fs::path& source, const fs::path& target) override {
    const GuardedPaths paths{source, target};
    return paths.check_access() ? ::rename(paths.get_path(0), paths.get_path(1)) : -1;
  }

  int remove_file(const fs::path& path) override {
    const GuardedPaths paths{path};
    const int result = paths.check_access() ? ::unlink(paths.get_path()) : -1;
    return result != 0 && errno == EISDIR ? ::rmdir(paths.get_path()) : result;
  }

  bool is_on_nfs(const fs::path& path) override {
    return is_nfs_descriptor(PathDescriptor(path).get_number());
  }

  std::optional<std::chrono::nanoseconds> read_server_change_time(int descriptor) override {
    struct statx status{};
    if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_CTIME, &status) != 0) {
      return std::nullopt;
    }
    return std::chrono::seconds(status.stx_ctime.tv_sec) + std::chrono::nanoseconds(status.stx_ctime.tv_nsec);
  }

  int touch_file(int descriptor) override { return ::futimens(descriptor, nullptr); }

  void drop_cached_pages(int descriptor) override {
    if (is_nfs_descriptor(descriptor)) {
      ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    }
  }
};

// Neither has a constructor or a destructor that runs, so static objects and signal handlers can use them.
constinit LinuxFileSystem linux_file_system;
constinit FileSystem* current_file_system = &linux_file_system;

}  // namespace

FileSystem& get_file_system() {
  return *current_file_system;
}

FileSystem& replace_file_system(FileSystem& file_system) {
  return *std::exchange(current_file_system, &file_system);
}

}  // namespace lifeline::detail
