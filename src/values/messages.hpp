// The messages that move large values. A value is named by its content, so they are valid from any process
// and in any epoch.
#pragma once

#include <vector>

#include "membership/messenger.hpp"
#include "replication/send_window.hpp"
#include "wire/message.hpp"
#include "wire/value_handle.hpp"

namespace lifeline::detail {

/// Asks for the pieces after `receipt.received`, and acknowledges the earlier ones.
struct ValueRequest {
  static constexpr MessageType type = MessageType::value_request;
  static constexpr Lane lane = Lane::control;
  ValueId id;
  std::uint64_t download_nonce = 0;  ///< A new download of the same value starts at piece 0 again.
  StreamReceipt receipt;
  bool is_probe = false;  ///< Asks for a ValueStatus.
};

/// Overtakes the queued pieces, so it tells a slow source from a silent one.
struct ValueStatus {
  static constexpr MessageType type = MessageType::value_status;
  static constexpr Lane lane = Lane::control;
  ValueId id;
  std::uint64_t piece_count = 0;  ///< That the sender has.
};

struct ValuePieces {
  static constexpr MessageType type = MessageType::value_pieces;
  static constexpr Lane lane = Lane::data;
  ValueId id;
  StreamPosition position;
  std::vector<BytesView> pieces;
};

/// Returns the body of `message` if that is a well-formed `Message`. No view is needed to handle one of
/// these.
template <typename Message>
std::optional<Message> try_read_message(BytesView message) {
  if (!message.starts_with(static_cast<char>(Message::type))) {
    return std::nullopt;
  }
  auto parts = try_decode<std::pair<MessageHeader, Message>>(message);
  return parts ? std::optional(std::move(parts->second)) : std::nullopt;
}

}  // namespace lifeline::detail
