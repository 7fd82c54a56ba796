#pragma once

#include <deque>
#include <functional>
#include <map>

#include "object_store/operation.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Repeats the calls of a client that a home has refused with `uncommitted_update` (R220), in their order.
///
/// After one refusal, the home refuses all of the client's calls on that object until it executes a
/// `resume_calls` (R221). That call follows them, so its result shows that none is in transit any more.
/// Each reply can wait for a snapshot, so a *pass* repeats many calls at once, and ends with a
/// `resume_calls`.
class UpdateRetrier {
 public:
  /// A call fails if it is the first refused call of a pass, `timeout` or more after its wait began.
  UpdateRetrier(Duration timeout, std::function<void(CallPointer)> send_call)
      : timeout_(timeout), send_call_(std::move(send_call)) {}

  /// Sends a new call, unless it must follow a refused one.
  void submit_call(CallPointer call);
  void on_refusal(const CallPointer& call);

  /// Sends the retries that are due, and returns the time of the next one.
  Time poll(Time now, Duration retry_interval);

  /// Completes the calls that are not in transit.
  void fail_calls(CallStatus status, BytesView detail);

  [[nodiscard]] bool is_idle() const { return queues_.empty(); }

 private:
  struct WaitingCall {
    CallPointer call;
    Time start_time{};
  };

  /// The calls on one object. Their order is that of the first three fields.
  struct Queue {
    std::deque<WaitingCall> refused_calls;
    std::deque<WaitingCall> retried_calls;  ///< In transit or completed.
    std::deque<WaitingCall> unsent_calls;
    Time retry_time{};
    bool has_refusal = false;       ///< In the latest pass.
    bool is_complete_pass = false;  ///< The latest pass has sent all calls that were waiting.
    bool is_resuming = true;        ///< A `resume_calls` is in transit.
  };

  void start_pass(const ObjectAddress& address, Queue& queue);
  void send_resumption(const ObjectAddress& address);
  void on_resumption(const ObjectAddress& address, const Call& resumption);
  /// Removes the queue of `address`, and returns its waiting calls in order.
  std::deque<WaitingCall> take_calls(const ObjectAddress& address);

  Duration timeout_;
  std::function<void(CallPointer)> send_call_;
  std::map<ObjectAddress, Queue> queues_;
  Time poll_time_{};
};

}  // namespace lifeline::detail
