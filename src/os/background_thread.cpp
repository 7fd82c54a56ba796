#include "os/background_thread.hpp"

#include <utility>

#include "os/system.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {

BackgroundThread::~BackgroundThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_changed_.notify_all();
  thread_.reset();
}

bool BackgroundThread::post_operation(std::function<void()> operation) {
  {
    const std::lock_guard lock(mutex_);
    if (operations_.size() >= max_pending_count) {
      return false;
    }
    operations_.push_back(std::move(operation));
    if (!thread_) {
      thread_.emplace([this] { run_operations(); });
    }
  }
  has_changed_.notify_all();
  return true;
}

bool BackgroundThread::wait_until_idle(Duration timeout) {
  std::unique_lock lock(mutex_);
  return get_platform().wait_until(has_changed_, lock, get_monotonic_time() + timeout,
                                   [this] { return operations_.empty(); });
}

void BackgroundThread::run_operations() {
  mark_runtime_thread();
  std::unique_lock lock(mutex_);
  while (true) {
    get_platform().wait_until(has_changed_, lock, never,
                              [this] { return is_stopping_ || !operations_.empty(); });
    if (is_stopping_) {
      return;
    }
    std::function<void()> operation = std::exchange(operations_.front(), nullptr);
    lock.unlock();
    operation();
    operation = nullptr;  // Its captures may close a file, which blocks on NFS.
    lock.lock();
    operations_.pop_front();
    has_changed_.notify_all();
  }
}

}  // namespace lifeline::detail
