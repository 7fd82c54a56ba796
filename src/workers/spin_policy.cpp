#include "workers/spin_policy.hpp"

#include <fstream>
#include <thread>

#include "os/kernel_file.hpp"

namespace lifeline::detail {
namespace {

constexpr auto sample_interval = std::chrono::milliseconds(20);

std::uint32_t count_runnable_threads() {
  std::ifstream file = open_kernel_file("/proc/loadavg");
  double load_average = 0;
  std::uint32_t thread_count = 0;
  file >> load_average >> load_average >> load_average >> thread_count;
  return thread_count;
}

}  // namespace

void SpinPolicy::refresh_sample(WorkerClock::time_point now) {
  WorkerClock::time_point sample_time = next_sample_time_.load(std::memory_order_relaxed);
  if (has_core_per_worker_ && now >= sample_time &&
      next_sample_time_.compare_exchange_strong(sample_time, now + sample_interval,
                                                std::memory_order_relaxed)) {
    static const std::uint32_t host_core_count = std::thread::hardware_concurrency();
    allows_spinning_.store(count_runnable_threads() <= host_core_count, std::memory_order_relaxed);
  }
}

}  // namespace lifeline::detail
