// For LD_PRELOAD: makes the files of snapshots, or others, behave as on a slow or full file server.
//
//   SLOW_STORAGE_BYTES_PER_SECOND  The rate of each thread's reads and writes.
//   SLOW_STORAGE_FULL_PATH         While this file exists, writes fail with ENOSPC.
//   SLOW_STORAGE_PATH_TEXT         Affects the files whose path contains this, instead of snapshots.
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

/// A late wake-up is made up for within this time, so that the mean rate does not depend on the scheduler.
constexpr std::chrono::milliseconds max_credit(20);

bool is_affected_file(int descriptor) {
  std::error_code ignored;
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored);
  const char* text = ::secure_getenv("SLOW_STORAGE_PATH_TEXT");
  return path.find(text == nullptr ? "/snapshot-" : text) != std::string::npos;
}

/// Returns false, and sets `errno`, while the disk is full.
bool check_free_space() {
  const char* path = ::secure_getenv("SLOW_STORAGE_FULL_PATH");
  if (path == nullptr || ::access(path, F_OK) != 0) {
    return true;
  }
  errno = ENOSPC;
  return false;
}

void wait_for_transfer(std::size_t size) {
  thread_local Clock::time_point end_time;
  if (const char* rate = ::secure_getenv("SLOW_STORAGE_BYTES_PER_SECOND")) {
    const std::chrono::duration<double> duration(static_cast<double>(size) / std::stod(rate));
    end_time = std::max(end_time, Clock::now() - max_credit) + std::chrono::round<Clock::duration>(duration);
    std::this_thread::sleep_until(end_time);
  }
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): those of the C library are reserved.
extern "C" ssize_t write(int descriptor, const void* bytes, std::size_t size) {
  // Smaller writes include the notifications that signal handlers send.
  if (size > sizeof(std::uint64_t) && is_affected_file(descriptor)) {
    if (!check_free_space()) {
      return -1;
    }
    wait_for_transfer(size);
  }
  return ::syscall(SYS_write, descriptor, bytes, size);
}

extern "C" ssize_t pread(int descriptor, void* bytes, std::size_t size, off_t offset) {
  if (is_affected_file(descriptor)) {
    wait_for_transfer(size);
  }
  return ::syscall(SYS_pread64, descriptor, bytes, size, offset);
}

extern "C" ssize_t pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  if (is_affected_file(descriptor) && !check_free_space()) {
    return -1;
  }
  const ssize_t size = ::syscall(SYS_pwritev, descriptor, parts, count, offset, 0);
  if (size > 0 && is_affected_file(descriptor)) {
    wait_for_transfer(static_cast<std::size_t>(size));
  }
  return size;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
