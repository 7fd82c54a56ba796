#include "membership/messenger.hpp"

#include "membership/message_relay.hpp"
#include "membership/messages.hpp"

namespace lifeline::detail {

std::optional<std::pair<MessageHeader, BytesView>> split_message(BytesView message) {
  try {
    Decoder decoder(message);
    const auto header = decoder.read<MessageHeader>();
    return std::pair(header, decoder.get_remainder());
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

Messenger::Messenger(MemberContext& context)
    : context_(context), relay_(std::make_unique<MessageRelay>(context, *this)) {
  register_handler(this, &Messenger::on_echo_request);
  register_handler(this, &Messenger::on_echo_reply);
  for (const MessageType type : {FlowAcknowledgement::type, FlowProbe::type}) {
    handlers_[type] = [](const Sender& /*sender*/, const Decoder& /*body*/) {
      return true;
    };  // Only their headers count.
  }
}

Messenger::~Messenger() = default;

void Messenger::on_view() {
  relay_->on_view();
  flow_control_.on_view();
}

void Messenger::poll() {
  relay_->poll();
  flow_control_.poll();
}

// Keys load all nodes evenly. The messages for one object converge on its home, which needs a relay much
// sooner.
bool Messenger::is_relayed(NodeId recipient, MessageType type) const {
  const bool has_keys = type == MessageType::key_data || type == MessageType::key_receipt;
  return (has_keys ? context_.uses_relays() : context_.uses_group_commit()) &&
         recipient != context_.get_self() && context_.get_view().find_member(recipient) != nullptr;
}

void Messenger::relay_message(NodeId recipient, MessageType type, SplicedBytes body) {
  relay_->send_message(recipient, type, std::move(body));
}

NodeId Messenger::choose_first_hop(NodeId recipient, MessageType type) {
  return is_relayed(recipient, type) ? relay_->choose_first_hop(recipient) : recipient;
}

bool Messenger::has_indirect_capacity(NodeId recipient) {
  const NodeId hop = choose_first_hop(recipient);
  return relay_->has_capacity(hop) && flow_control_.has_capacity(hop);
}

void Messenger::send_echo(NodeId recipient, std::size_t padding_size) {
  send(recipient,
       EchoRequest{.send_time = context_.get_time(), .padding = SharedBytes(Bytes(padding_size, '\0'))});
}

void Messenger::on_echo_request(const Sender& sender, EchoRequest request) {
  send(sender.id, EchoReply{.send_time = request.send_time, .padding = std::move(request.padding)});
}

void Messenger::on_echo_reply(const Sender& sender, const EchoReply& reply) {
  if (!echoed_times_.contains(sender.id)) {
    std::erase_if(echoed_times_, [this](const auto& entry) {
      return context_.get_view().find_member(entry.first) == nullptr;
    });
  }
  echoed_times_[sender.id] = std::max(get_echoed_time(sender.id), reply.send_time);
}

Time Messenger::get_echoed_time(NodeId node) const {
  const auto entry = echoed_times_.find(node);
  return entry == echoed_times_.end() ? Time::min() : entry->second;
}

void Messenger::dispatch_message(MessageType type, const Sender& sender, const Decoder& body) {
  const auto handler = handlers_.find(type);
  if (handler == handlers_.end() || !handler->second(sender, body)) {
    count_rejection();
  }
}

void Messenger::reject_outdated(const Sender& sender) {
  count_rejection();
  context_.trace_branch("outdated_configuration_rejected");
  send(sender.id, Rejection{.cause = Rejection::Cause::outdated_view});
}

std::optional<SplicedBytes> Messenger::take_local_message() {
  if (local_messages_.empty()) {
    return std::nullopt;
  }
  SplicedBytes message = std::move(local_messages_.front());
  local_messages_.pop_front();
  return message;
}

}  // namespace lifeline::detail
