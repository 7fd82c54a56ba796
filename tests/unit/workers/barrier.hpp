#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>

namespace lifeline::detail {

/// Holds tasks for as long as a test needs, in place of a task of fixed duration.
class Barrier {
 public:
  void block_task() {
    std::unique_lock lock(mutex_);
    ++arrival_count_;
    change_.notify_all();
    change_.wait(lock, [this] { return is_open_; });
  }

  [[nodiscard]] bool wait_for_arrivals(int count) {
    std::unique_lock lock(mutex_);
    return change_.wait_for(lock, std::chrono::seconds(60), [&] { return arrival_count_ >= count; });
  }

  [[nodiscard]] int get_arrival_count() {
    const std::scoped_lock lock(mutex_);
    return arrival_count_;
  }

  void release_tasks() {
    const std::scoped_lock lock(mutex_);
    is_open_ = true;
    change_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable change_;
  int arrival_count_ = 0;
  bool is_open_ = false;
};

}  // namespace lifeline::detail
