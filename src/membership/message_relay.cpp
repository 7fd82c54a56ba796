#include "membership/message_relay.hpp"

#include <bit>

namespace lifeline::detail {
namespace {

/// A bundle ends with the message that reaches this size.
constexpr std::size_t bundle_bytes = std::size_t{64} << 10U;
/// A whole row can send to one hot or silent destination. Beyond this size, a relay drops their messages.
constexpr std::size_t max_outbox_bytes = std::size_t{8} << 20U;

std::size_t get_size(const RelayedMessage& message) {
  return sizeof(RelayedMessage) - sizeof(Splices) + message.body.size();
}

}  // namespace

MessageRelay::MessageRelay(MemberContext& context, Messenger& messenger)
    : context_(context), messenger_(messenger) {
  messenger.register_handler(this, &MessageRelay::on_bundle);
}

void MessageRelay::on_view() {
  positions_.clear();
  std::erase_if(outboxes_, [this](const auto& entry) {
    const bool has_departed = context_.get_view().find_member(entry.first) == nullptr;
    queued_message_count_ -= has_departed ? entry.second.messages.size() : 0;
    return has_departed || entry.second.messages.empty();
  });
}

/// A member without a slot shares the position of another, and is no relay.
std::size_t MessageRelay::get_position(NodeId node) {
  const std::vector<NodeId>& slots = context_.get_view().slots;
  for (std::size_t index = positions_.size(); index < slots.size(); ++index) {
    positions_.emplace(slots[index], index);
  }
  const auto entry = positions_.find(node);
  return entry != positions_.end() ? entry->second : to_number(node) % slots.size();
}

/// Every origin has messages in each relay of its row, so the slowest of them would delay all its work.
bool MessageRelay::is_loaded(NodeId relay) {
  const View& view = context_.get_view();
  const Member* coordinator = view.find_member(view.voters.front());
  return messenger_.get_flow_control().is_slow(relay) ||
         (coordinator != nullptr && coordinator->process.host == view.find_member(relay)->process.host);
}

NodeId MessageRelay::choose_first_hop(NodeId destination) {
  const std::vector<NodeId>& slots = context_.get_view().slots;
  if (slots.empty()) {
    return destination;
  }
  // With a power of two as the width, few joins change the grid, and every lifeline lies in a row or column.
  const std::size_t column_mask = (std::size_t{1} << (std::bit_width(slots.size()) / 2)) - 1;
  const std::size_t origin = get_position(context_.get_self());
  const std::size_t target = get_position(destination);
  NodeId hop = destination;
  for (const std::size_t corner :
       {(origin & ~column_mask) | (target & column_mask), (target & ~column_mask) | (origin & column_mask)}) {
    if (corner >= slots.size()) {
      continue;  // The last row is incomplete.
    }
    if (slots[corner] == context_.get_self()) {
      break;
    }
    if (messenger_.get_flow_control().is_silent(slots[corner])) {
      context_.trace_branch("silent_relay_bypassed");
    } else if (!is_loaded(slots[corner])) {
      return slots[corner];
    } else if (hop == destination) {
      hop = slots[corner];
    }
  }
  return hop;
}

bool MessageRelay::has_capacity(NodeId hop) const {
  const auto entry = outboxes_.find(hop);
  return entry == outboxes_.end() || entry->second.byte_count < bundle_bytes;
}

void MessageRelay::send_message(NodeId destination, MessageType type, SplicedBytes body) {
  queue_message(
      choose_first_hop(destination),
      {.type = type, .origin = context_.get_self(), .destination = destination, .body = std::move(body)});
  context_.wake_at(context_.get_time());
}

void MessageRelay::queue_message(NodeId hop, RelayedMessage message) {
  Outbox& outbox = outboxes_[hop];
  outbox.byte_count += get_size(message);
  outbox.messages.push_back(std::move(message));
  ++queued_message_count_;
}

void MessageRelay::on_bundle(const Sender& sender, RelayBundle bundle) {
  const View& view = context_.get_view();
  for (RelayedMessage& message : bundle.messages) {
    const Member* origin = view.find_member(message.origin);
    // R5: a view may have fenced the origin since the relay has accepted its message.
    if (origin == nullptr || view.find_member(message.destination) == nullptr ||
        message.type == RelayBundle::type) {
      context_.trace_branch("relayed_message_refused");
    } else if (message.destination == context_.get_self()) {
      messenger_.dispatch_message(
          message.type,
          {.id = origin->id, .epoch = sender.epoch, .address = origin->process.address, .is_relayed = true},
          Decoder(message.body));
    } else if (outboxes_[message.destination].byte_count < max_outbox_bytes) {
      context_.trace_branch("message_relayed");
      const NodeId destination = message.destination;
      queue_message(destination, std::move(message));
    }
  }
}

void MessageRelay::poll() {
  for (auto entry = outboxes_.begin(); entry != outboxes_.end() && queued_message_count_ > 0; ++entry) {
    auto& [hop, outbox] = *entry;
    while (!outbox.messages.empty() && messenger_.get_flow_control().has_capacity(hop)) {
      send_bundle(hop, outbox);
    }
  }
}

void MessageRelay::send_bundle(NodeId hop, Outbox& outbox) {
  if (outbox.byte_count >= bundle_bytes) {
    context_.wake_at(context_.get_time());  // For the producers that wait for has_capacity().
  }
  RelayBundle bundle;
  std::size_t byte_count = 0;
  for (; !outbox.messages.empty() && byte_count < bundle_bytes; outbox.messages.pop_front()) {
    byte_count += get_size(bundle.messages.emplace_back(std::move(outbox.messages.front())));
  }
  outbox.byte_count -= byte_count;
  queued_message_count_ -= bundle.messages.size();
  messenger_.send(hop, bundle);
}

}  // namespace lifeline::detail
