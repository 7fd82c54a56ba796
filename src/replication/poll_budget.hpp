#pragma once

#include "membership/member_context.hpp"

namespace lifeline::detail {

/// Bounds the bytes that the network thread copies and encrypts before it reads its sockets again.
class PollBudget {
 public:
  /// If this returns true, it has requested the next poll, which has a new budget.
  bool is_exhausted(MemberContext& context) {
    if (std::exchange(poll_time_, context.get_time()) != context.get_time()) {
      used_byte_count_ = 0;
    }
    if (used_byte_count_ >= max_byte_count) {
      context.schedule_after(std::chrono::microseconds(1));
    }
    return used_byte_count_ >= max_byte_count;
  }

  /// Follows is_exhausted().
  void add_bytes(std::size_t byte_count) { used_byte_count_ += byte_count; }

 private:
  static constexpr std::size_t max_byte_count = std::size_t{2} << 20U;

  Time poll_time_{};
  std::size_t used_byte_count_ = 0;
};

}  // namespace lifeline::detail
