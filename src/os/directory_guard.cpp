#include "os/directory_guard.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <system_error>

#include "os/file_system.hpp"

namespace lifeline::detail {
namespace {

constinit std::atomic<const DirectoryGuard*> current_guard = nullptr;

bool is_below(const std::filesystem::path& path, const std::filesystem::path& directory) {
  return path.has_filename() && path.native().starts_with((directory / "").native());
}

}  // namespace

void set_directory_guard(const DirectoryGuard* guard) {
  current_guard = guard;
}

GuardedPaths::GuardedPaths(std::initializer_list<std::filesystem::path> paths)
    : guard_(current_guard), paths_(paths) {
  for (std::filesystem::path& path : paths_) {
    if (guard_ == nullptr || !is_below(path, guard_->get_path())) {
      continue;
    }
    // Unlike O_PATH, O_RDONLY makes an NFS client replace a stale handle of the directory.
    const int descriptor =
        get_file_system().open_file(path.parent_path(), O_RDONLY | O_DIRECTORY | O_CLOEXEC, 0);
    if (descriptor < 0) {
      error_number_ = errno;
      return;
    }
    descriptors_.push_back(descriptor);
    path = fmt::format("/proc/thread-self/fd/{}/{}", descriptor, path.filename().native());
  }
}

GuardedPaths::~GuardedPaths() {
  const int error_number = errno;
  for (const int descriptor : descriptors_) {
    ::close(descriptor);
  }
  errno = error_number;
}

bool GuardedPaths::check_access() const {
  if (error_number_ != 0) {
    errno = error_number_;
    return false;
  }
  try {
    if (!descriptors_.empty()) {
      guard_->check_directory();
    }
    return true;
  } catch (const std::system_error& error) {
    errno = error.code().value();
    return false;
  }
}

}  // namespace lifeline::detail
