// File operations whose atomicity also holds on NFS. All throw std::system_error, with the path, on failure.
// Once one of the functions has created or renamed a name, or has synced its directory, has_shared_file and
// list_directory show that on every machine.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

namespace lifeline::detail {

/// Only the owner may change a job, whatever the umask allows.
inline constexpr mode_t default_file_mode = 0644;

class FileDescriptor {
 public:
  FileDescriptor(const std::filesystem::path& path, int flags, mode_t mode = default_file_mode);
  ~FileDescriptor();
  FileDescriptor(const FileDescriptor&) = delete;
  FileDescriptor& operator=(const FileDescriptor&) = delete;

  [[nodiscard]] int get_number() const { return number_; }

  /// Fills `buffer` from `offset`, and shortens it if the file ends first.
  void read_range(std::uint64_t offset, std::string& buffer) const;
  void write_range(std::uint64_t offset, std::string_view bytes) const;
  /// Writes the concatenation of `parts` in as few system calls as possible.
  void write_parts(std::uint64_t offset, std::span<const std::string_view> parts) const;
  [[nodiscard]] struct stat read_status() const;
  [[nodiscard]] std::uint64_t read_size() const { return read_status().st_size; }
  void set_size(std::uint64_t size) const;
  void sync_data() const;
  /// Must precede the reads of a file to which several machines write. Does nothing outside NFS.
  void drop_cached_pages() const;

  // Both need O_RDWR.

  /// Takes a shared lock, which ends with this descriptor, also after a fork. Does nothing if the file system
  /// has no locks.
  void acquire_shared_lock() const;
  /// Returns false if the file system has no locks.
  [[nodiscard]] bool is_locked_elsewhere() const;

 private:
  std::filesystem::path path_;
  int number_;
};

/// Writes all of `bytes`, and returns false with `errno` set if that fails.
bool write_fully(int descriptor, std::string_view bytes);

/// Reads a file or a pipe to its end. Throws if it holds more than `max_size` bytes.
std::string read_file(const std::filesystem::path& path, std::size_t max_size = SIZE_MAX);

/// Whether `error` may come from a file that this or another machine has removed. That is a reason to look
/// again, and no proof of absence.
bool is_missing_file_error(const std::system_error& error);

// An NFS client answers the next four from its cache.

/// Returns nothing if `path` is absent.
std::optional<struct stat> read_file_status(const std::filesystem::path& path);
struct stat read_required_status(const std::filesystem::path& path);
/// Returns nothing after any error.
std::optional<struct stat> try_read_status(const std::filesystem::path& path);
/// Returns false after any error.
bool are_same_file(const std::filesystem::path& first_path, const std::filesystem::path& second_path);

// The functions that report absence do so only after ENOENT. They repeat an operation after ESTALE.

/// Like read_file, but returns nothing if the file is absent. An NFS client may take a new file for absent
/// until the directory is opened, as by list_directory.
std::optional<std::string> read_file_if_present(const std::filesystem::path& path);

/// Like read_file for a file that another machine may just have created. Returns nothing if it is absent.
std::optional<std::string> read_shared_file(const std::filesystem::path& path);

/// Returns whether `path` exists, also if another machine has just created it.
bool has_shared_file(const std::filesystem::path& path);

/// Returns 0 if `path` is absent. Unlike a device number, an inode number is the same on all machines.
std::uint64_t read_inode_number(const std::filesystem::path& path);

/// Returns the names in `directory`, which may be absent.
std::vector<std::string> list_directory(const std::filesystem::path& directory);

/// Returns each N for which one of `names` is `prefix` and N.
std::vector<std::uint64_t> parse_numbered_names(const std::vector<std::string>& names,
                                                std::string_view prefix);

/// Applies parse_numbered_names to `directory`, which may be absent.
std::vector<std::uint64_t> list_numbered_entries(const std::filesystem::path& directory,
                                                 std::string_view prefix);

/// Throws unless replace_file works in `directory`. Leaves no file.
void check_write_access(const std::filesystem::path& directory);

/// Creates a directory that only its owner can change. Does nothing and returns false if `path` exists.
bool create_directory_exclusively(const std::filesystem::path& path, mode_t mode = 0755);

void rename_file(const std::filesystem::path& source, const std::filesystem::path& target);

/// Removes a file, or a directory with its contents. Does nothing if `path` is absent.
void remove_files(const std::filesystem::path& path);

/// Like remove_files, but reports no error.
void discard_files(const std::filesystem::path& path);

/// Makes `target` a hard link to `source`, unless `target` exists.
void link_unless_present(const std::filesystem::path& source, const std::filesystem::path& target);

struct WriteOptions {
  mode_t mode = default_file_mode;  ///< Before the umask.
  bool is_durable = false;          ///< The contents reach the disk before the name appears.
};

/// A uniquely named sibling of `target`, which the destructor removes. Its name starts with `prefix`.
class TemporaryFile {
 public:
  explicit TemporaryFile(const std::filesystem::path& target, std::string_view prefix = ".");
  ~TemporaryFile();
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;

  void write_contents(std::string_view contents, WriteOptions options) const;
  /// Also succeeds if another process has removed this file, and `target` exists.
  void rename_to(const std::filesystem::path& target) const;
  /// Does nothing and returns false if `target` exists.
  [[nodiscard]] bool link_to(const std::filesystem::path& target) const;
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

/// Creates or replaces `path`. A reader sees either the old or the new contents.
void replace_file(const std::filesystem::path& path, std::string_view contents, WriteOptions options = {});

/// Makes `path` a hard link to `source` atomically. Does nothing and returns false if `source` is absent.
bool replace_with_link(const std::filesystem::path& path, const std::filesystem::path& source);

/// Creates `path` with all of its contents at once. Does nothing and returns false if it exists.
bool create_file_exclusively(const std::filesystem::path& path, std::string_view contents,
                             WriteOptions options = {});

/// An empty file that is locked while this object exists. The file remains, unlocked, if the process dies.
class LivenessFile {
 public:
  explicit LivenessFile(std::filesystem::path path);
  ~LivenessFile();
  LivenessFile(const LivenessFile&) = delete;
  LivenessFile& operator=(const LivenessFile&) = delete;

  /// Returns whether `path` exists and has no lock. Without locks in the file system, that is any such file.
  static bool is_abandoned(const std::filesystem::path& path);

 private:
  std::filesystem::path path_;
  std::optional<FileDescriptor> file_;
};

/// A new directory with mode 0700 under TMPDIR. The destructor removes it with its contents, unless
/// keep_directory() was called.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::string& prefix);
  ~TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  void keep_directory() { is_kept_ = true; }

 private:
  std::filesystem::path path_;
  bool is_kept_ = false;
};

/// Flushes a file or a directory to the disk.
void sync_path(const std::filesystem::path& path);

}  // namespace lifeline::detail
