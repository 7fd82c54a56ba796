#include "os/platform.hpp"

#include <unistd.h>

#include <system_error>
#include <utility>

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

class LinuxPlatform final : public Platform {
 public:
  Time get_monotonic_time() override { return std::chrono::steady_clock::now().time_since_epoch(); }

  std::uint64_t get_unix_time_ns() override {
    return static_cast<std::uint64_t>(Duration(std::chrono::system_clock::now().time_since_epoch()).count());
  }

  std::uint64_t generate_random_number() override {
    std::uint64_t number = 0;
    if (::getentropy(&number, sizeof(number)) != 0) {
      throw std::system_error(errno, std::generic_category(), "getentropy");
    }
    return number;
  }

  std::thread start_thread(std::function<void()> run_body) override {
    return std::thread(std::move(run_body));
  }

  void join_thread(std::thread& thread) override { thread.join(); }
  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }

  bool wait_until(std::condition_variable& condition, std::unique_lock<std::mutex>& lock, Time deadline,
                  const std::function<bool()>& is_ready) override {
    if (deadline == never) {
      condition.wait(lock, is_ready);
      return true;
    }
    return condition.wait_until(lock, to_time_point(deadline), is_ready);
  }
};

// Neither has a constructor or a destructor that runs, so static objects and signal handlers can use them.
constinit LinuxPlatform linux_platform;
constinit Platform* current_platform = &linux_platform;

}  // namespace

Platform& get_platform() {
  return *current_platform;
}

Platform& replace_platform(Platform& platform) {
  return *std::exchange(current_platform, &platform);
}

}  // namespace lifeline::detail
