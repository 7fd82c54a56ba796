// Go-back-N delivery of a numbered stream. Log entries, copy pieces and channel payloads all use it.
//
// A timeout sends only an empty probe, and items are sent again only when the receiver reports a gap. So a
// slow connection is never loaded with duplicates.
#pragma once

#include <algorithm>
#include <cstdint>

#include "membership/member_context.hpp"

namespace lifeline::detail {

/// Where the items of a message belong in the stream.
struct StreamPosition {
  std::uint64_t previous = 0;  ///< The number of the item before the first.
  std::uint64_t attempt = 0;
};

struct StreamReceipt {
  std::uint64_t received = 0;  ///< The receiver has all items up to this number.
  std::uint64_t attempt = 0;
  bool has_gap = false;
};

/// Passes the items that continue the stream after number `received` to `consume`.
template <typename Items, typename Consumer>
StreamReceipt receive_items(StreamPosition position, Items& items, std::uint64_t received, Consumer consume) {
  for (; received >= position.previous && received - position.previous < items.size(); ++received) {
    consume(std::move(items[received - position.previous]));
  }
  return {.received = received, .attempt = position.attempt, .has_gap = received < position.previous};
}

class SendWindow {
 public:
  explicit SendWindow(std::uint64_t acknowledged = 0) : acknowledged_(acknowledged), sent_(acknowledged) {}

  [[nodiscard]] std::uint64_t get_acknowledged() const { return acknowledged_; }
  [[nodiscard]] std::uint64_t get_sent() const { return sent_; }

  /// Returns the position of a message with the next `item_count` items.
  StreamPosition record_send(MemberContext& context, std::size_t item_count) {
    const StreamPosition position{.previous = sent_, .attempt = attempt_};
    if (sent_ == acknowledged_ || item_count == 0) {
      probe_time_ = context.schedule_after(context.get_settings().get_retry_interval());
    }
    sent_ += item_count;
    return position;
  }

  void record_receipt(const MemberContext& context, const StreamReceipt& receipt) {
    if (receipt.received > acknowledged_) {
      acknowledged_ = receipt.received;
      sent_ = std::max(sent_, acknowledged_);
      probe_time_ = context.get_time() + context.get_settings().get_retry_interval();
    }
    if (receipt.has_gap && receipt.attempt == attempt_) {
      sent_ = acknowledged_;
      ++attempt_;
    }
  }

  /// Whether a message without items must be sent now.
  bool is_probe_due(MemberContext& context) const {
    return sent_ > acknowledged_ && context.is_due(probe_time_);
  }

 private:
  std::uint64_t acknowledged_;
  std::uint64_t sent_;
  std::uint64_t attempt_ = 0;
  Time probe_time_{};
};

}  // namespace lifeline::detail
