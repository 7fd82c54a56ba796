// A library for LD_PRELOAD that delays the sync of result.json by RESULT_SYNC_DELAY_MS.
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  std::error_code error;
  const std::string name =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error).filename().string();
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  if (const char* delay = std::getenv("RESULT_SYNC_DELAY_MS");
      delay != nullptr && name.find("result.json") != std::string::npos) {
    std::this_thread::sleep_for(std::chrono::milliseconds(std::stoi(delay)));
  }
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}
