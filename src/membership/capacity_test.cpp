#include "membership/capacity_test.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// The first echo is empty. A stall of either node can widen one gap between the replies, but hardly all.
constexpr int echo_count = 4;

/// The time that each large echo takes at the tested rate.
constexpr Duration echo_transfer_time = 200ms;
constexpr Duration min_slow_gap = echo_transfer_time / 4;

}  // namespace

CapacityTest::CapacityTest(MemberContext& context, Messenger& messenger, NodeId peer, double bytes_per_second)
    : context_(context),
      messenger_(messenger),
      peer_(peer),
      bytes_per_second_(bytes_per_second),
      start_time_(context.get_time()) {
  const SharedBytes padding(
      Bytes(static_cast<std::size_t>(bytes_per_second * to_seconds(echo_transfer_time)), '\0'));
  for (int index = 0; index < echo_count; ++index) {
    messenger.send(peer, EchoRequest{.send_time = get_send_time(index),
                                     .padding = index == 0 ? SharedBytes() : padding});
  }
}

/// The send time identifies an echo.
Time CapacityTest::get_send_time(int echo_index) const {
  return start_time_ + (echo_index * 1ns);
}

// A later echo to the same peer stands for all lost ones. They then count as fast.
std::optional<bool> CapacityTest::poll() {
  const Time now = context_.get_time();
  for (; reply_count_ < echo_count; ++reply_count_) {
    if (messenger_.get_echoed_time(peer_) < get_send_time(reply_count_)) {
      return std::nullopt;
    }
    if (reply_count_ > 0 && now - last_reply_time_ < min_slow_gap) {
      return false;
    }
    last_reply_time_ = now;
  }
  return true;
}

}  // namespace lifeline::detail
