// Bounds the bulk traffic that one node has in transit to all its peers (journal/flow-control.md,
// journal/packet-budget.md).
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "membership/congestion_window.hpp"
#include "membership/member_context.hpp"
#include "membership/packet_budget.hpp"
#include "membership/thread_delay_meter.hpp"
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

/// All messages of a member pass through it. *Bulk* messages, which are the large ones and those of streams,
/// wait in one queue for each peer, and leave it in *bursts*. The queues are served round-robin under two
/// limits, so messages share packets more as the load rises:
///
/// - All bursts in transit share one CongestionWindow.
/// - In a large job, a burst that fills no packet also needs a *turn* from the node's PacketBudget.
///
/// An acknowledgement only says that a message has left the network. Nothing is sent again at this level.
class FlowControl {
 public:
  explicit FlowControl(MemberContext& context) : context_(context) {}

  /// Returns the sequence number of a bulk message, and otherwise 0.
  std::uint64_t send_message(const Address& address, OutgoingMessage message);

  /// Takes the header of each message from a member. Returns whether it acknowledges a further burst.
  bool on_header(const Address& source, const MessageHeader& header, std::size_t body_size = 0);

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

  /// Whether the round trips to `node` have lately been several times as long as those to the other peers.
  [[nodiscard]] bool is_slow(NodeId node) const;

  /// Whether some message waits for the window.
  [[nodiscard]] bool is_congested() const { return !all_to_all_links_.empty() || !direct_links_.empty(); }

  /// The moving mean of the time from send_message() to the acknowledgement, without the time for
  /// which the peer holds that.
  [[nodiscard]] Duration get_delivery_time() const { return delivery_time_; }

  /// The members that have not acknowledged a probe. Valid until the next poll.
  [[nodiscard]] const std::vector<NodeId>& get_probed_nodes() const { return probed_nodes_; }

  /// Lists the number and the bytes of the messages that this member has sent, by type, and the number of
  /// `writes`: the groups of them that went to one peer at one time.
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
    Duration thread_delay{};  ///< ThreadDelayMeter::get_total_delay() at `send_time`.
    bool is_lazy = true;      ///< All its messages allow a lazy acknowledgement.
  };

  struct Link;
  /// Links by the earliest time of their turn.
  using TurnQueue = std::multimap<Time, Link*>;

  struct Link {
    NodeId node = NodeId::none;
    Address address;
    std::deque<QueuedMessage> queue;
    std::size_t queued_bytes = 0;
    std::map<MessageType, std::size_t> message_counts;  ///< Of `queue`.
    std::size_t direct_count = 0;             ///< The messages in `queue` that are not all-to-all traffic.
    std::deque<Link*>* ready_list = nullptr;  ///< The one that contains it.
    TurnQueue* turn_queue = nullptr;          ///< The same.
    TurnQueue::iterator turn_entry;
    bool has_turn = false;
    Time write_time = Time::min();  ///< Of the latest message. Another one at that time shares its packet.
    Time burst_time = Time::min();  ///< Of the latest burst.

    std::uint64_t last_sequence = 0;  ///< Of the queued and the sent messages.
    /// The queued or unacknowledged calls with large values, whose senders may repeat them on a timer.
    std::deque<OutgoingMessage> large_calls;

    std::deque<Burst> bursts;  ///< Unacknowledged.
    std::size_t cost = 0;      ///< Of `bursts`.
    Duration min_round_trip = Duration::max();
    Duration last_round_trip{};
    /// The peer's clock at the arrival of a burst without a queue, minus this node's at its departure.
    std::uint32_t clock_offset_us = 0;
    /// Its first burst is overdue. `cost` then does not count toward the window, and has a limit of its own,
    /// so a silent or slow peer delays only its own messages.
    bool is_late = false;
    Time probe_time = never;  ///< Of the latest probe since the latest acknowledgement.
    /// The latest acknowledgement has shown a long queue. All-to-all traffic then has one burst in transit.
    bool is_hot_spot = false;
    Time slow_start_time = never;  ///< Of the first sample since which all have been slow.
    Time slow_end_time{};          ///< Of is_slow().

    std::uint64_t received_sequence = 0;
    Time receive_time{};                ///< Of the message with `received_sequence`.
    Duration read_delay{};              ///< The lateness of the thread at `receive_time`.
    Time acknowledgement_time = never;  ///< When `received_sequence` needs a message of its own.
  };

  [[nodiscard]] const Link* find_link(NodeId node, const Address& address) const;
  Link& get_link(NodeId node, const Address& address);
  template <typename Predicate>
  void erase_links(Predicate predicate);
  template <typename Message>
  [[nodiscard]] OutgoingMessage make_message(const Link& link) const;

  [[nodiscard]] bool is_bulk(const Link* link, const OutgoingMessage& message) const;
  std::uint64_t queue_message(Link& link, OutgoingMessage message, bool needs_window);
  void count_and_transmit(const Address& address, OutgoingMessage message);
  void schedule_link(Link& link);
  [[nodiscard]] bool may_send(const Link& link) const;
  [[nodiscard]] bool needs_turn(const Link& link) const;
  void set_turn_queue(Link& link, TurnQueue* queue);
  void grant_turns();
  Link& take_next_link();
  void send_bursts();
  void send_burst(Link& link);
  void send_bulk_message(Link& link, QueuedMessage queued);
  void send_with_acknowledgement(Link& link, const Address& address, OutgoingMessage message);
  void record_arrival(Link& link, const MessageHeader& header, std::size_t body_size);
  bool record_acknowledgement(Link& link, const MessageHeader& header);
  static Duration measure_forward_delay(Link& link, const Burst& burst, Duration round_trip,
                                        const MessageHeader& header);
  void update_slowness(Link& link, const Burst& burst, Duration round_trip) const;
  void add_sample(Link& link, const Burst& burst, std::size_t cost, const MessageHeader& header);
  [[nodiscard]] bool is_overdue(const Link& link) const;
  [[nodiscard]] Duration get_check_interval() const;
  void set_late(Link& link, bool is_late);
  void send_acknowledgements();
  void check_timeouts();
  void probe_link(Link& link);

  MemberContext& context_;
  CongestionWindow window_;
  PacketBudget budget_;
  ThreadDelayMeter delay_meter_;
  Time large_message_time_ = Time::min();  ///< Of the latest full packet that has arrived.
  std::map<LinkId, Link> links_;
  // The links that wait only for the window. Keys go to all members, so they would get nearly all turns of a
  // single list, and a commit would wait for a whole cycle.
  std::deque<Link*> all_to_all_links_;
  std::deque<Link*> direct_links_;
  std::size_t burst_count_ = 0;
  // The links that wait for the budget, divided in the same way.
  TurnQueue all_to_all_turns_;
  TurnQueue direct_turns_;
  std::size_t turn_count_ = 0;
  std::multimap<Time, Link*> acknowledgements_;  ///< Some are outdated.
  std::vector<NodeId> probed_nodes_;
  std::size_t queued_bytes_ = 0;
  std::size_t total_cost_ = 0;  ///< Of all links.
  std::size_t late_cost_ = 0;   ///< Of the late ones.
  Duration delivery_time_{};
  Time check_time_ = never;
  std::map<MessageType, Traffic> traffic_;
  std::uint64_t write_count_ = 0;
};

}  // namespace lifeline::detail
