// R71: keeps a process from changing the files of whoever gets the path of its directory next.
//
// Each call of FileSystem that creates, renames or removes a name below the guarded path, or opens a file
// there for writing, first opens the name's parent directory, then asks the guard, and then acts relative to
// that descriptor. So a process that pauses at any point changes the directory that it has checked. No
// descriptor outlives its call, so a new mount of an NFS export ends ESTALE as it does for a path.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <vector>

namespace lifeline::detail {

class DirectoryGuard {
 public:
  [[nodiscard]] virtual const std::filesystem::path& get_path() const = 0;

  /// Throws std::system_error unless get_path() still leads to the files of this process. Must change no
  /// file. Thread-safe.
  virtual void check_directory() const = 0;

 protected:
  ~DirectoryGuard() = default;
};

/// A process has at most one guard. It must outlive every call that begins before it is replaced. Null
/// removes it.
void set_directory_guard(const DirectoryGuard* guard);

/// The paths with which one system call changes names.
class GuardedPaths {
 public:
  GuardedPaths(std::initializer_list<std::filesystem::path> paths);
  /// Preserves `errno`.
  ~GuardedPaths();
  GuardedPaths(const GuardedPaths&) = delete;
  GuardedPaths& operator=(const GuardedPaths&) = delete;

  /// Returns false, with `errno` set, if the call must not proceed.
  [[nodiscard]] bool check_access() const;

  /// Leads through the descriptor of the parent directory, if the path at `index` is guarded.
  [[nodiscard]] const char* get_path(std::size_t index = 0) const { return paths_.at(index).c_str(); }

 private:
  const DirectoryGuard* guard_;
  std::vector<std::filesystem::path> paths_;
  std::vector<int> descriptors_;
  int error_number_ = 0;
};

}  // namespace lifeline::detail
