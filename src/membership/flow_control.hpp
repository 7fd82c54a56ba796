// Bounds the bulk traffic that one node has in transit to all its peers (journal/flow-control.md).
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "membership/congestion_window.hpp"
#include "membership/member_context.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

/// An encoded message. `bytes` starts with the encoding of `header`.
struct OutgoingMessage {
  MessageHeader header;
  Lane lane = Lane::control;
  Bytes bytes;
  Splices splices;

  [[nodiscard]] std::size_t get_size() const { return bytes.size() + count_spliced_bytes(splices); }
};

/// A message with a large value takes the data lane, where it delays no heartbeat.
template <typename Message>
OutgoingMessage encode_message(MessageHeader header, const Message& message) {
  header.type = Message::type;
  OutgoingMessage outgoing{.header = header};
  Encoder(outgoing.bytes, &outgoing.splices).write(std::tie(header, message));
  outgoing.lane = outgoing.splices.empty() ? Message::lane : Lane::data;
  return outgoing;
}

void transmit_message(Environment& environment, const Address& address, OutgoingMessage message);

/// Carries only the acknowledgement in its header.
struct FlowAcknowledgement {
  static constexpr MessageType type = MessageType::flow_acknowledgement;
  static constexpr Lane lane = Lane::control;
};

/// Follows the bulk messages of a link in their lane, and repeats the last sequence number. So its
/// acknowledgement covers the lost ones too.
struct FlowProbe {
  static constexpr MessageType type = MessageType::flow_probe;
  static constexpr Lane lane = Lane::data;
};

/// All messages of a member pass through it. *Bulk* messages (log entries, copies, channel payloads, keys,
/// values, and large requests and replies of objects) share one CongestionWindow. While that is full they
/// wait in one queue for each peer. The queues are served round-robin, each with a whole *burst*, so messages
/// share packets more as the load rises.
///
/// An acknowledgement only says that a message has left the network. Nothing is sent again at this level.
class FlowControl {
 public:
  explicit FlowControl(MemberContext& context) : context_(context) {}

  /// Returns the sequence number of a bulk message, and otherwise 0.
  std::uint64_t send_message(const Address& address, OutgoingMessage message);

  /// Takes the header of each message from a member. Returns whether it acknowledges a further burst.
  bool on_header(const Address& source, const MessageHeader& header);

  // A process that is addressed without a node id sends no acknowledgement in its headers. The layer that
  // sends it bulk messages reports their receipts, and their end.
  void record_receipt(const Address& address, std::uint64_t sequence);
  void close_link(const Address& address);

  /// Discards the queues of departed members.
  void on_view();

  /// Call it after the layers that send bulk messages, so that those of one poll share a burst.
  void poll();

  /// Whether the queue for a peer holds less than a burst. A producer that can wait sends only then, so that
  /// a view outdates little queued data. `address` identifies the peer if `node` is `none`.
  [[nodiscard]] bool has_capacity(NodeId node, const Address& address = {}) const;

  /// Whether a bulk message that send_message() got for this peer up to `time` is unacknowledged.
  [[nodiscard]] bool is_in_transit(Time time, NodeId node, const Address& address = {}) const;

  /// Whether a burst for `node` has been unacknowledged for a quarter of a lease.
  [[nodiscard]] bool is_silent(NodeId node) const;

  /// Whether some message waits for the window.
  [[nodiscard]] bool is_congested() const { return !key_links_.empty() || !replication_links_.empty(); }

  /// The moving mean of the time from send_message() to the acknowledgement.
  [[nodiscard]] Duration get_delivery_time() const { return delivery_time_; }

  /// The members that have not acknowledged a probe. Valid until the next poll.
  [[nodiscard]] const std::vector<NodeId>& get_probed_nodes() const { return probed_nodes_; }

  /// Lists the number and the bytes of the messages that this member has sent, by type.
  [[nodiscard]] std::string describe_traffic() const;

 private:
  struct Traffic {
    std::uint64_t message_count = 0;
    std::uint64_t byte_count = 0;
  };

  /// The address is empty for a member.
  using LinkId = std::pair<NodeId, Address>;

  struct QueuedMessage {
    OutgoingMessage message;
    Time queue_time{};
  };

  /// Messages that the transport got at once.
  struct Burst {
    std::uint64_t last_sequence = 0;
    std::size_t cost = 0;
    Time queue_time{};  ///< Of its first message.
    Time send_time{};
  };

  struct Link {
    NodeId node = NodeId::none;
    Address address;
    std::deque<QueuedMessage> queue;
    std::size_t queued_bytes = 0;
    std::size_t replication_count = 0;        ///< The messages in `queue` that do not carry keys.
    std::size_t object_message_count = 0;     ///< In `queue`.
    std::deque<Link*>* ready_list = nullptr;  ///< The one that contains it.

    std::uint64_t last_sequence = 0;  ///< Of the queued and the sent messages.

    std::deque<Burst> bursts;  ///< Unacknowledged.
    std::size_t cost = 0;      ///< Of `bursts`.
    Duration min_round_trip = Duration::max();
    /// Its first burst is overdue. `cost` then does not count toward the window, and has a limit of its own,
    /// so a silent or slow peer delays only its own messages.
    bool is_late = false;
    Time probe_time = never;  ///< Of the latest probe since the latest acknowledgement.
    /// While the peer is a hot spot, each burst of keys follows the acknowledgement of the previous one by
    /// this time. One burst in transit from every member would already overflow the peer's queue.
    Duration pacing_interval{};
    Time pacing_end_time{};

    std::uint64_t received_sequence = 0;
    Time acknowledgement_time = never;  ///< When `received_sequence` needs a message of its own.
  };

  [[nodiscard]] const Link* find_link(NodeId node, const Address& address) const;
  Link& get_link(NodeId node, const Address& address);
  template <typename Predicate>
  void erase_links(Predicate predicate);
  template <typename Message>
  [[nodiscard]] OutgoingMessage make_message(const Link& link) const;

  [[nodiscard]] bool is_bulk(const Address& address, const OutgoingMessage& message) const;
  void count_and_transmit(const Address& address, OutgoingMessage message);
  void schedule_link(Link& link);
  [[nodiscard]] bool may_send(const Link& link) const;
  Link& take_next_link();
  void send_bursts();
  void send_burst(Link& link);
  void send_bulk_message(Link& link, QueuedMessage queued);
  void send_with_acknowledgement(Link& link, const Address& address, OutgoingMessage message);
  bool record_acknowledgement(Link& link, std::uint64_t sequence);
  void add_sample(Link& link, const Burst& burst, std::size_t cost);
  [[nodiscard]] bool is_overdue(const Link& link) const;
  [[nodiscard]] Duration get_check_interval() const;
  void set_late(Link& link, bool is_late);
  void send_acknowledgements();
  void check_timeouts();
  void probe_link(Link& link);

  MemberContext& context_;
  CongestionWindow window_;
  std::map<LinkId, Link> links_;
  // The links that wait only for the window. Keys go to all members, so they would get nearly all turns of a
  // single list, and a commit would wait for a whole cycle.
  std::deque<Link*> key_links_;
  std::deque<Link*> replication_links_;
  std::size_t turn_count_ = 0;
  std::deque<std::pair<Time, Link*>> acknowledgements_;  ///< In order of time. Some are outdated.
  std::vector<NodeId> probed_nodes_;
  std::size_t queued_bytes_ = 0;
  std::size_t total_cost_ = 0;  ///< Of all links.
  std::size_t late_cost_ = 0;   ///< Of the late ones.
  Duration delivery_time_{};
  Time check_time_ = never;
  std::map<MessageType, Traffic> traffic_;
};

}  // namespace lifeline::detail
