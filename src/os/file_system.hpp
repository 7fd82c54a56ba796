// The system calls under files.hpp. The simulator replaces them with a model of a disk or of an NFS mount, so
// code that decides the succession of runs must reach the job directory only through them.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lifeline::detail {

enum class FlushMode : std::uint8_t {
  close_to_open,  ///< What close() does: NFS sends the data and reports errors. A local disk does nothing.
  data,           ///< fdatasync()
  all,            ///< fsync()
};

/// Like a system call, each function with an integer result returns -1 and sets `errno` on failure.
/// Thread-safe.
class FileSystem {
 public:
  /// Repeats the call after EINTR.
  virtual int open_file(const std::filesystem::path& path, int flags, mode_t mode) = 0;
  virtual int close_file(int descriptor) = 0;
  /// Without `offset`, reads at the descriptor's position.
  virtual ssize_t read_bytes(int descriptor, std::span<char> buffer, std::optional<std::uint64_t> offset) = 0;
  virtual ssize_t write_bytes(int descriptor, std::string_view bytes) = 0;
  virtual ssize_t write_parts(int descriptor, std::span<const iovec> parts, std::uint64_t offset) = 0;
  virtual int set_size(int descriptor, std::uint64_t size) = 0;
  virtual int flush_file(int descriptor, FlushMode mode) = 0;
  virtual int read_descriptor_status(int descriptor, struct stat& status) = 0;
  /// `command` is F_OFD_SETLK or F_OFD_GETLK. A forked child does not keep the lock.
  virtual int control_lock(int descriptor, int command, struct flock& lock) = 0;
  /// Unlike std::filesystem::canonical, this also resolves a path through another mount namespace. Throws
  /// std::system_error.
  virtual std::filesystem::path resolve_path(int descriptor) = 0;

  virtual int read_path_status(const std::filesystem::path& path, struct stat& status) = 0;
  virtual int check_access(const std::filesystem::path& path, int mode) = 0;
  virtual int list_names(const std::filesystem::path& directory, std::vector<std::string>& names) = 0;
  virtual int create_directory(const std::filesystem::path& path, mode_t mode) = 0;
  virtual int link_file(const std::filesystem::path& source, const std::filesystem::path& target) = 0;
  virtual int rename_file(const std::filesystem::path& source, const std::filesystem::path& target) = 0;
  /// Also removes an empty directory.
  virtual int remove_file(const std::filesystem::path& path) = 0;

  // The caches of the Linux NFS client. See journal/nfs.md.

  /// Returns false if `path` is absent.
  virtual bool is_on_nfs(const std::filesystem::path& path) = 0;
  /// Returns the ctime that the server has now, or nothing after an error.
  virtual std::optional<std::chrono::nanoseconds> read_server_change_time(int descriptor) = 0;
  /// Sets the times of the file to the server's clock.
  virtual int touch_file(int descriptor) = 0;
  /// Makes the next reads come from the NFS server. A page that this machine has written in part can have
  /// zeros in place of the bytes that another machine has written. Does nothing outside NFS.
  virtual void drop_cached_pages(int descriptor) = 0;

 protected:
  ~FileSystem() = default;
};

FileSystem& get_file_system();

/// Returns the previous one. Requires that the process has no other thread that uses files.
FileSystem& replace_file_system(FileSystem& file_system);

}  // namespace lifeline::detail
