#pragma once

#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "lifeline/detail/object_call.hpp"

namespace lifeline {

/// An operation on a global reference failed. docs/global-references.md lists the names.
class ObjectError : public std::runtime_error {
 public:
  ObjectError(std::string_view name, const std::string& message) : std::runtime_error(message), name_(name) {}

  /// Such as "not_found".
  [[nodiscard]] std::string_view get_name() const { return name_; }

 private:
  std::string_view name_;
};

/// The result of an operation that has started. It must not outlive the task, the set-up function or the
/// client that started it. Its destructor waits for the operation, so that no task completes before it.
///
/// Each `NAME_async` member of a GlobalRef starts the operation `NAME`, and returns a Future. The pending
/// operations of a task are concurrent. Those of a client or of set-up code on one object take effect in
/// order. A worker or a client can have 65,536 pending, with 64 MiB of arguments; a further one waits.
template <typename T>
class [[nodiscard]] Future {
 public:
  using Converter = T (*)(const detail::Call&);

  Future(detail::CallExecutor& executor, detail::CallPointer call, Converter convert)
      : executor_(&executor), call_(std::move(call)), convert_(convert) {}
  Future(Future&&) noexcept = default;
  Future& operator=(Future&& other) noexcept {
    const Future previous(std::move(*this));
    executor_ = other.executor_;
    call_ = std::move(other.call_);
    convert_ = other.convert_;
    return *this;
  }
  ~Future() {
    if (call_) {
      wait_until_ready();
    }
  }

  /// True if get_result() would not wait.
  [[nodiscard]] bool is_ready() const {
    if (!is_done()) {
      executor_->poll_call(*call_);
    }
    return is_done();
  }

  /// Waits for the operation. Throws ObjectError.
  T get_result() const {  // NOLINT(modernize-use-nodiscard): callers may only wait.
    wait_until_ready();
    return convert_(*call_);
  }

 private:
  /// Acquire: the result precedes the flag.
  [[nodiscard]] bool is_done() const { return call_->is_done.load(std::memory_order_acquire) != 0; }

  void wait_until_ready() const {
    if (!is_done()) {
      executor_->wait_for_call(*call_);
    }
  }

  detail::CallExecutor* executor_;
  detail::CallPointer call_;
  Converter convert_;
};

/// Calls `start_operation` for every element of `inputs`, and then returns the results of the futures in
/// order. The operations share messages and log entries, so the batch takes about as long as one of them.
template <typename Range, typename Starter>
auto run_batch(const Range& inputs, Starter start_operation) {
  std::vector<decltype(start_operation(*std::begin(inputs)))> futures;
  for (const auto& input : inputs) {
    futures.push_back(start_operation(input));
  }
  using Result = decltype(futures.front().get_result());
  if constexpr (std::is_void_v<Result>) {
    for (const auto& future : futures) {
      future.get_result();
    }
  } else {
    std::vector<Result> results;
    results.reserve(futures.size());
    for (const auto& future : futures) {
      results.push_back(future.get_result());
    }
    return results;
  }
}

}  // namespace lifeline
