// A library for LD_PRELOAD. The files in the directory FILE_FAULT_DIRECTORY select its faults:
//
//   stop-NAME     the process that removes this file stops itself before it renames a file to NAME, or
//                 creates a directory NAME
//   slow-renames  each rename takes the number of milliseconds in this file
//   full-disk     each rename fails with ENOSPC, as does an overwrite of contacts.json with copy-on-write
//   fail-NAME     each rename to NAME fails with ENOSPC, and each creation of a directory NAME with EIO
//   stale-NAME    each listing of a directory NAME fails with ESTALE
//   local-links   each hard link to another directory fails with EPERM, as on BeeGFS before 7.4
#include <dirent.h>
#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace {

namespace fs = std::filesystem;

fs::path get_fault_path(const std::string& name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  const char* const directory = std::getenv("FILE_FAULT_DIRECTORY");
  return directory == nullptr ? fs::path() : fs::path(directory) / name;
}

template <typename Function>
Function* find_next_function(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));  // NOLINT(*-reinterpret-cast)
}

std::string get_file_name(int descriptor) {
  std::error_code error;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error).filename();
}

void stop_if_selected(const std::string& name) {
  if (::unlink(get_fault_path("stop-" + name).c_str()) == 0) {
    static_cast<void>(std::raise(SIGSTOP));
  }
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int rename(const char* source, const char* target) noexcept {
  const std::string name = fs::path(target).filename();
  stop_if_selected(name);
  if (int delay_ms = 0; std::ifstream(get_fault_path("slow-renames")) >> delay_ms) {
    std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
  }
  if (fs::exists(get_fault_path("full-disk")) || fs::exists(get_fault_path("fail-" + name))) {
    errno = ENOSPC;
    return -1;
  }
  return find_next_function<int(const char*, const char*)>("rename")(source, target);
}

extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  const std::string name = fs::path(path).filename();
  stop_if_selected(name);
  if (fs::exists(get_fault_path("fail-" + name))) {
    errno = EIO;
    return -1;
  }
  return find_next_function<int(const char*, mode_t)>("mkdir")(path, mode);
}

extern "C" int link(const char* source, const char* target) noexcept {
  std::error_code error;
  if (fs::exists(get_fault_path("local-links")) &&
      !fs::equivalent(fs::absolute(source).parent_path(), fs::absolute(target).parent_path(), error)) {
    errno = EPERM;
    return -1;
  }
  return find_next_function<int(const char*, const char*)>("link")(source, target);
}

extern "C" ssize_t pwritev(int descriptor, const iovec* vectors, int count, off_t offset) {
  if (fs::exists(get_fault_path("full-disk")) && get_file_name(descriptor) == "contacts.json") {
    errno = ENOSPC;
    return -1;
  }
  return find_next_function<decltype(pwritev)>("pwritev")(descriptor, vectors, count, offset);
}

extern "C" dirent* readdir(DIR* directory) {
  const int saved_errno = errno;
  if (fs::exists(get_fault_path("stale-" + get_file_name(::dirfd(directory))))) {
    errno = ESTALE;
    return nullptr;
  }
  errno = saved_errno;
  return find_next_function<dirent*(DIR*)>("readdir")(directory);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
