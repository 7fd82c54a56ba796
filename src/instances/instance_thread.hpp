#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>

namespace lifeline::detail {

/// Runs the user code of one instance for a worker, which waits meanwhile. So the instance starts with the
/// initial values of all thread_local variables, as in a job of its own.
class InstanceThread {
 public:
  InstanceThread();
  ~InstanceThread();
  InstanceThread(const InstanceThread&) = delete;
  InstanceThread& operator=(const InstanceThread&) = delete;

  /// Propagates the exception of `function`.
  void call_function(const std::function<void()>& function);

 private:
  void serve_calls();

  std::mutex mutex_;
  std::condition_variable has_changed_;
  const std::function<void()>* function_ = nullptr;  ///< Null unless a call is pending.
  std::exception_ptr exception_;
  bool is_stopping_ = false;
  std::thread thread_;  ///< It inherits the worker's TaskOrigin, priority and floating-point environment.
};

}  // namespace lifeline::detail
