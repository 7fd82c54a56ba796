// A library for LD_PRELOAD that exits with code 99 at a stat() of a path that starts with FORBIDDEN_PATH. On
// a stalled file system that call would not return. Nor does it here, if STALL_FORBIDDEN_STAT is set.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int stat(const char* path, struct stat* status) noexcept {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  if (const char* prefix = std::getenv("FORBIDDEN_PATH");
      prefix != nullptr && std::string_view(path).starts_with(prefix)) {
    while (std::getenv("STALL_FORBIDDEN_STAT") != nullptr) {  // NOLINT(concurrency-mt-unsafe)
      ::pause();
    }
    ::_exit(99);
  }
  return ::fstatat(AT_FDCWD, path, status, 0);
}
