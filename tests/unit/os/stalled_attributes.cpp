// A library for LD_PRELOAD. While a file FILE.stalled exists, FILE behaves as on a stalled file server: a
// request for its attributes waits, unless it accepts cached ones.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <string>
#include <thread>

namespace {

void wait_for_server(int descriptor) {
  std::error_code error;
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  while (::access((path + ".stalled").c_str(), F_OK) == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, *-reinterpret-cast)
extern "C" int fstat(int descriptor, struct stat* status) noexcept {
  wait_for_server(descriptor);
  return ::fstatat(descriptor, "", status, AT_EMPTY_PATH);
}

extern "C" int statx(int descriptor, const char* path, int flags, unsigned mask,
                     struct statx* status) noexcept {
  if ((flags & AT_EMPTY_PATH) != 0 && (flags & AT_STATX_DONT_SYNC) == 0) {
    wait_for_server(descriptor);
  }
  return reinterpret_cast<decltype(&::statx)>(::dlsym(RTLD_NEXT, "statx"))(descriptor, path, flags, mask,
                                                                           status);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, *-reinterpret-cast)
