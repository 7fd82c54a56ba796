// Go-back-N delivery of a numbered stream. Log entries, copy pieces and channel payloads all use it.
//
// A timeout sends only an empty probe, and items are sent again only when the receiver reports a gap. So a
// slow connection is never loaded with duplicates.
#pragma once

#include <algorithm>
#include <cstdint>

#include "membership/flow_control.hpp"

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

  /// Returns the position of a message with the next `item_count` items. A probe has none.
  StreamPosition record_send(MemberContext& context, std::size_t item_count);

  void record_receipt(const MemberContext& context, const StreamReceipt& receipt);

  /// Whether a probe must be sent now to the peer, which FlowControl knows as `node` and `address`.
  bool is_probe_due(MemberContext& context, const FlowControl& flow_control, NodeId node,
                    const Address& address = {}) const;

  /// The same for a stream whose receipts wait for a commit. A node can have one to each shard, so the
  /// timeout doubles with each probe, and grows with the load of this node.
  bool is_commit_probe_due(MemberContext& context, const FlowControl& flow_control, NodeId node) const;

 private:
  std::uint64_t acknowledged_;
  std::uint64_t sent_;
  std::uint64_t attempt_ = 0;
  std::uint32_t probe_count_ = 0;  ///< Since `acknowledged_` has last advanced.
  Time timeout_start_time_{};
  Time last_send_time_{};
};

}  // namespace lifeline::detail
