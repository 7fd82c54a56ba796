#pragma once

#include <deque>
#include <memory>

#include "lifeline/detail/object_call.hpp"

namespace lifeline::detail {

/// Bounds the pending calls of one worker or client, and thereby the queues in which they wait.
class CallWindow {
 public:
  static constexpr std::size_t max_call_count = 65536;
  static constexpr std::size_t max_argument_bytes = 4 * max_object_size;

  /// Records a call that has started. While a limit is exceeded, passes the oldest pending call to
  /// `wait_for_call`, which must return only once that is done.
  template <typename Waiter>
  void add_call(const CallPointer& call, std::size_t argument_bytes, const Waiter& wait_for_call) {
    entries_.push_back({call, argument_bytes});
    argument_bytes_ += argument_bytes;
    for (; !entries_.empty(); entries_.pop_front()) {
      if (const CallPointer oldest = entries_.front().call.lock(); oldest && oldest->is_done == 0) {
        if (entries_.size() <= max_call_count && argument_bytes_ <= max_argument_bytes) {
          return;
        }
        wait_for_call(*oldest);
      }
      argument_bytes_ -= entries_.front().argument_bytes;
    }
  }

 private:
  struct Entry {
    std::weak_ptr<Call> call;  ///< Weak, so that a result is freed with its future.
    std::size_t argument_bytes = 0;
  };

  std::deque<Entry> entries_;
  std::size_t argument_bytes_ = 0;
};

}  // namespace lifeline::detail
