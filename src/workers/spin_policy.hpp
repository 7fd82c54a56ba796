#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

namespace lifeline::detail {

using WorkerClock = std::chrono::steady_clock;

/// Tells the processor that the caller is spinning.
inline void pause_processor() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

/// Decides whether waiting threads may spin: only while no other thread needs their core. Thread-safe.
class SpinPolicy {
 public:
  SpinPolicy(std::uint32_t worker_count, std::uint32_t core_count)
      : has_core_per_worker_(worker_count <= core_count) {}

  /// Samples the host's count of runnable threads, if the last sample is old.
  void refresh_sample(WorkerClock::time_point now);

  /// Relaxed, because an outdated answer costs only time.
  [[nodiscard]] bool allows_spinning() const { return allows_spinning_.load(std::memory_order_relaxed); }

 private:
  bool has_core_per_worker_;
  std::atomic<bool> allows_spinning_ = false;
  std::atomic<WorkerClock::time_point> next_sample_time_{};
};

}  // namespace lifeline::detail
