#include "membership/messenger.hpp"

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

MessageHeader Messenger::make_header(MessageType type, NodeId recipient) const {
  const View& view = context_.get_view();
  return {.type = type,
          .run_id = view.run_id,
          .sender = context_.get_self(),
          .recipient = recipient,
          .epoch = view.epoch};
}

}  // namespace lifeline::detail
