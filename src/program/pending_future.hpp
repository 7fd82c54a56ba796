#pragma once

#include <chrono>
#include <future>
#include <memory>
#include <optional>
#include <utility>

#include "lifeline/detail/application.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {

/// Returns a job for an executor, which calls `function` as user code and then releases it, and its result.
template <typename Value>
std::pair<std::function<void()>, std::future<Value>> package_job(std::function<Value()> function) {
  // A future keeps the function of its task alive, and that may hold a large value.
  const auto task = std::make_shared<std::packaged_task<Value()>>([function = std::move(function)]() mutable {
    const UserCodeScope scope;
    return std::exchange(function, {})();
  });
  return {[task] { (*task)(); }, task->get_future()};
}

/// Waits up to `wait_duration` for `future`, and returns a function that polls it. A std::shared_future
/// yields a copy of its value at every call. A std::future moves it out, and must not be polled afterwards.
template <template <typename> typename Future, typename Value>
PendingValue<Value> make_pending_value(Future<Value> future, std::chrono::nanoseconds wait_duration = {}) {
  future.wait_for(wait_duration);
  return [future = std::make_shared<Future<Value>>(std::move(future))] {
    const bool is_ready = future->wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    return is_ready ? std::optional<Value>(future->get()) : std::nullopt;
  };
}

}  // namespace lifeline::detail
