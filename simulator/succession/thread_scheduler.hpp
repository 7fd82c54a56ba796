#pragma once

#include <sched.h>
#include <semaphore.h>

#include <list>

#include "core/random.hpp"
#include "os/platform.hpp"

namespace lifeline::detail::succession {

using simulator::Random;

struct SimulatedProcess {
  std::uint32_t index = 0;
  std::uint32_t machine_index = 0;
  Time resume_time{};  ///< None of its threads runs before this time.
  /// It was killed or has exited. Its threads still return normally, but none of their calls has an effect.
  bool is_dead = false;
  bool has_seen_error = false;  ///< A fault has made one of its file operations fail.
};

/// Replaces get_platform() while it exists. Its threads are real, but only one runs at a time, until it
/// waits. Time passes only then, so the seed determines the interleaving.
class ThreadScheduler final : public Platform {
 public:
  explicit ThreadScheduler(Random& random);
  /// Requires that all threads were joined.
  ~ThreadScheduler();
  ThreadScheduler(const ThreadScheduler&) = delete;
  ThreadScheduler& operator=(const ThreadScheduler&) = delete;

  /// The thread that has constructed the scheduler belongs to process 0.
  SimulatedProcess& get_current_process() { return *current_thread_->process; }
  std::thread start_process_thread(SimulatedProcess& process, std::function<void()> run_body);

  Time get_monotonic_time() override { return now_; }
  std::uint64_t get_unix_time_ns() override;
  std::uint64_t generate_random_number() override { return random_->draw_bits(); }
  std::thread start_thread(std::function<void()> run_body) override {
    return start_process_thread(get_current_process(), std::move(run_body));
  }
  void join_thread(std::thread& thread) override;
  void sleep_for(Duration duration) override { block_thread(now_ + duration, {}); }
  bool wait_until(std::condition_variable& condition, std::unique_lock<std::mutex>& lock, Time deadline,
                  const std::function<bool()>& is_ready) override;

  /// Returns at `deadline`, or once `is_ready` holds. Other threads call `is_ready`, which may be empty.
  void block_thread(Time deadline, const std::function<bool()>& is_ready);

 private:
  struct Thread {
    SimulatedProcess* process = nullptr;
    std::thread::id id;
    Time deadline{};
    const std::function<bool()>* is_ready = nullptr;
    bool has_returned = false;
    sem_t turn{};
  };

  Thread& add_thread(SimulatedProcess& process);
  [[nodiscard]] Time get_wake_time(const Thread& thread) const;
  /// Advances the time to that of the earliest thread, which becomes the current one.
  Thread& select_thread();

  Random* random_;
  Platform* previous_platform_;
  cpu_set_t previous_cpus_{};
  Time now_ = std::chrono::seconds(1000);
  SimulatedProcess driver_process_;
  std::list<Thread> threads_;
  Thread* current_thread_;
};

}  // namespace lifeline::detail::succession
