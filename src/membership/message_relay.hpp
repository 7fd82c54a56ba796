// Routes all-to-all traffic in two hops (journal/two-hop-routing.md).
#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "membership/messenger.hpp"

namespace lifeline::detail {

struct RelayedMessage {
  MessageType type{};
  NodeId origin = NodeId::none;
  NodeId destination = NodeId::none;
  SplicedBytes body;
};

/// Its recipient handles it in a view that is at least as new as those of all its origins.
struct RelayBundle {
  static constexpr MessageType type = MessageType::relay_bundle;
  static constexpr Lane lane = Lane::data;
  std::vector<RelayedMessage> messages;
};

/// The slots of a view form a grid. A message travels along its origin's row and then along its destination's
/// column, so a member has about 2 sqrt(N) peers, and FlowControl lets the messages of one hop share packets.
///
/// A relay may lose or reorder messages. Only streams with end-to-end receipts and probes use it.
class MessageRelay {
 public:
  MessageRelay(MemberContext& context, Messenger& messenger);

  void on_view();

  /// Requires that `destination` is another member.
  void send_message(NodeId destination, MessageType type, SplicedBytes body);

  /// Returns the relay for `destination`, or `destination` itself if it needs none or both are silent.
  /// Of two relays, it avoids one that is slow, or shares its host with the coordinator.
  [[nodiscard]] NodeId choose_first_hop(NodeId destination);

  /// Whether less than one bundle waits for `hop`.
  [[nodiscard]] bool has_capacity(NodeId hop) const;

  /// Call it after the layers that send messages, and before FlowControl::poll().
  void poll();

 private:
  struct Outbox {
    std::deque<RelayedMessage> messages;
    std::size_t byte_count = 0;
  };

  [[nodiscard]] std::size_t get_position(NodeId node);
  [[nodiscard]] bool is_loaded(NodeId relay);
  void on_bundle(const Sender& sender, RelayBundle bundle);
  void queue_message(NodeId hop, RelayedMessage message);
  void send_bundle(NodeId hop, Outbox& outbox);

  MemberContext& context_;
  Messenger& messenger_;
  std::unordered_map<NodeId, std::size_t> positions_;  ///< Empty until the first use in a view.
  std::map<NodeId, Outbox> outboxes_;
  std::size_t queued_message_count_ = 0;
};

}  // namespace lifeline::detail
