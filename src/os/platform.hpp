// Clocks, random numbers, and the threads that wait for the job directory. The simulator replaces them, so
// that a seed determines the succession of runs.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "wire/types.hpp"

namespace lifeline::detail {

/// Thread-safe. system.hpp has shorthands for the first three functions.
class Platform {
 public:
  virtual Time get_monotonic_time() = 0;
  virtual std::uint64_t get_unix_time_ns() = 0;
  virtual std::uint64_t generate_random_number() = 0;

  virtual std::thread start_thread(std::function<void()> run_body) = 0;
  virtual void join_thread(std::thread& thread) = 0;
  virtual void sleep_for(Duration duration) = 0;
  /// Like std::condition_variable::wait_until. `deadline` may be `never`.
  virtual bool wait_until(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                          Time deadline, const std::function<bool()>& is_ready) = 0;

 protected:
  ~Platform() = default;
};

Platform& get_platform();

/// Returns the previous one. Requires that the process has no other thread.
Platform& replace_platform(Platform& platform);

/// A thread of get_platform(), which the destructor joins.
class JoiningThread {
 public:
  explicit JoiningThread(std::function<void()> run_body)
      : thread_(get_platform().start_thread(std::move(run_body))) {}
  ~JoiningThread() { get_platform().join_thread(thread_); }
  JoiningThread(const JoiningThread&) = delete;
  JoiningThread& operator=(const JoiningThread&) = delete;

 private:
  std::thread thread_;
};

}  // namespace lifeline::detail
