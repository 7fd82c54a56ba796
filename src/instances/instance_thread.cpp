#include "instances/instance_thread.hpp"

#include <utility>

namespace lifeline::detail {

InstanceThread::InstanceThread() : thread_([this] { serve_calls(); }) {}

InstanceThread::~InstanceThread() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_changed_.notify_one();
  thread_.join();
}

void InstanceThread::call_function(const std::function<void()>& function) {
  std::unique_lock lock(mutex_);
  function_ = &function;
  has_changed_.notify_one();
  has_changed_.wait(lock, [this] { return function_ == nullptr; });
  if (exception_) {
    std::rethrow_exception(std::exchange(exception_, nullptr));
  }
}

void InstanceThread::serve_calls() {
  std::unique_lock lock(mutex_);
  while (true) {
    has_changed_.wait(lock, [this] { return function_ != nullptr || is_stopping_; });
    if (is_stopping_) {
      return;
    }
    lock.unlock();
    try {
      (*function_)();
    } catch (...) {
      exception_ = std::current_exception();
    }
    lock.lock();
    function_ = nullptr;
    has_changed_.notify_one();
  }
}

}  // namespace lifeline::detail
