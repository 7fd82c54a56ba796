#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <unordered_map>

#include "lifeline/detail/codec.hpp"
#include "membership/flow_control.hpp"
#include "membership/member_context.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

/// The origin of a received message.
struct Sender {
  NodeId id = NodeId::none;
  Epoch epoch = 0;
  const Address& address;
  bool is_relayed = false;  ///< The message came through a MessageRelay.
};

/// Sends `message` with the type and lane that it declares, without flow control.
template <typename Message>
void send_message(Environment& environment, const Address& address, MessageHeader header,
                  const Message& message) {
  transmit_message(environment, address, encode_message(header, message));
}

/// Returns the decoded value, or nothing if `input` is malformed.
template <typename T, typename Input>
std::optional<T> try_decode(const Input& input) {
  try {
    return decode<T>(input);
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

/// Splits `message` into its header and its body. Returns nothing if it is truncated.
std::optional<std::pair<MessageHeader, BytesView>> split_message(BytesView message);

/// The recipient returns it. Both take the data lane, so the reply follows all earlier traffic of the link.
template <MessageType Type>
struct Echo {
  static constexpr MessageType type = Type;
  static constexpr Lane lane = Lane::data;
  Time send_time{};
  SharedBytes padding;
};
using EchoRequest = Echo<MessageType::echo_request>;
using EchoReply = Echo<MessageType::echo_reply>;

class MessageRelay;

/// Sends typed messages to members, and passes received ones to their handlers.
class Messenger {
 public:
  explicit Messenger(MemberContext& context);
  ~Messenger();
  Messenger(const Messenger&) = delete;
  Messenger& operator=(const Messenger&) = delete;

  void on_view();

  /// Call it after the layers that send bulk messages, so that those of one poll share packets.
  void poll();

  /// Sends to a member, which may be this node. Does nothing if the view does not contain `recipient`.
  template <typename Message>
  void send(NodeId recipient, const Message& message) {
    if (recipient == context_.get_self()) {
      local_messages_.push_back(encode_spliced(context_.make_header(Message::type, recipient), message));
    } else if (const Member* member = context_.get_view().find_member(recipient)) {
      reply(Sender{.id = recipient, .address = member->process.address}, message);
    }
  }

  /// Like send(), for the streams that connect every pair of members. A large job uses a MessageRelay.
  template <typename Message>
  void send_indirectly(NodeId recipient, const Message& message) {
    if (is_relayed(recipient, Message::type)) {
      relay_message(recipient, Message::type, encode_spliced(message));
    } else {
      send(recipient, message);
    }
  }

  /// Returns the member to which send_indirectly() would pass a message of `type` for `recipient`.
  [[nodiscard]] NodeId choose_first_hop(NodeId recipient, MessageType type = MessageType::key_data);

  /// FlowControl::has_capacity() for send_indirectly().
  [[nodiscard]] bool has_indirect_capacity(NodeId recipient);

  /// Answers a request that its sender repeats on a timer. `send_time` is that of the previous answer, or
  /// `never`, and is updated. A large answer is sent again only once an echo shows that the previous one is
  /// no longer in transit, so a slow connection is never loaded with duplicates.
  template <typename Message>
  void send_unless_in_transit(NodeId recipient, const Message& message, Time& send_time) {
    if (send_time == never ||
        (get_echoed_time(recipient) > send_time && !flow_control_.is_in_transit(send_time, recipient)) ||
        encode_spliced(message).size() <= max_repeated_size) {
      send_time = context_.get_time();
      send(recipient, message);
    } else {
      context_.trace_branch("answer_in_transit_not_repeated");
      send_echo(recipient, 0);
    }
  }

  void send_echo(NodeId recipient, std::size_t padding_size);

  /// Returns the send time of the latest echo that `node` has returned, or Time::min().
  [[nodiscard]] Time get_echoed_time(NodeId node) const;

  /// Sends to another process, whether or not the view contains it. Returns as FlowControl::send_message().
  template <typename Message>
  std::uint64_t reply(const Sender& sender, const Message& message) {
    return flow_control_.send_message(
        sender.address, encode_message(context_.make_header(Message::type, sender.id), message));
  }

  [[nodiscard]] FlowControl& get_flow_control() { return flow_control_; }

  /// Calls `(target->*handler)(sender, message)` for each received message of that type.
  template <typename Target, typename Message>
  void register_handler(Target* target, void (Target::*handler)(const Sender&, Message)) {
    using Body = std::remove_cvref_t<Message>;
    handlers_[Body::type] = [target, handler](const Sender& sender, const Decoder& body) {
      std::optional<Body> message = try_decode<Body>(body);
      if (message) {
        (target->*handler)(sender, std::move(*message));
      }
      return message.has_value();
    };
  }

  void dispatch_message(MessageType type, const Sender& sender, const Decoder& body);

  /// Counts a message that relied on an outdated view, and makes its sender catch up.
  void reject_outdated(const Sender& sender);

  void count_rejection() { ++rejected_message_count_; }
  [[nodiscard]] std::uint64_t get_rejected_message_count() const { return rejected_message_count_; }

  /// Returns the oldest message that this node sent to itself.
  std::optional<SplicedBytes> take_local_message();
  [[nodiscard]] bool has_local_messages() const { return !local_messages_.empty(); }

 private:
  /// A smaller message takes one packet, as an echo does.
  static constexpr std::size_t max_repeated_size = 1400;

  [[nodiscard]] bool is_relayed(NodeId recipient, MessageType type) const;
  void relay_message(NodeId recipient, MessageType type, SplicedBytes body);
  void on_echo_request(const Sender& sender, EchoRequest request);
  void on_echo_reply(const Sender& sender, const EchoReply& reply);

  MemberContext& context_;
  FlowControl flow_control_{context_};
  std::unordered_map<MessageType, std::function<bool(const Sender&, const Decoder&)>> handlers_;
  std::unique_ptr<MessageRelay> relay_;
  std::deque<SplicedBytes> local_messages_;
  std::unordered_map<NodeId, Time> echoed_times_;
  std::uint64_t rejected_message_count_ = 0;
};

}  // namespace lifeline::detail
