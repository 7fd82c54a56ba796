#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>

#include "os/platform.hpp"

namespace lifeline::detail {

/// Runs operations that may block, such as disk and pipe I/O, in order. The thread starts with the first one.
class BackgroundThread {
 public:
  static constexpr std::size_t max_pending_count = 16384;

  /// Waits for the running operation and discards the others.
  ~BackgroundThread();

  /// Never waits for an operation. Discards `operation` and returns false if `max_pending_count` are pending.
  /// `operation` must not throw.
  bool post_operation(std::function<void()> operation);

  /// Returns false if operations are still pending after `timeout`.
  bool wait_until_idle(Duration timeout);

 private:
  void run_operations();

  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::deque<std::function<void()>> operations_;  ///< The first is running.
  bool is_stopping_ = false;
  std::optional<JoiningThread> thread_;
};

}  // namespace lifeline::detail
