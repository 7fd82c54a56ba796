// The plaintext of a connection. Each record holds whole frames. A frame is one byte of FrameKind, two
// bytes of payload size, and the payload.
#pragma once

#include <array>
#include <optional>

#include "transport/record_cipher.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {

inline constexpr std::size_t frame_header_size = 3;
inline constexpr std::size_t lane_count = 2;

enum class FrameKind : std::uint8_t {
  message = 1,    ///< A whole message.
  message_start,  ///< A MessageStart. Fragments of its lane follow until they add up to its size.
  control_fragment,
  data_fragment,
  hello,   ///< A Hello: the dialer's first frame.
  close,   ///< The sender's last frame.
  no_op,   ///< Makes the peer's kernel reset the connection if the peer has already dropped it.
  exit,    ///< Replaces `close` if the sender's Transport is closing.
  job_id,  ///< The sender's JobId, unless the two ends have had the same one since the hello.
};

struct MessageStart {
  Lane lane = Lane::control;
  std::uint64_t size = 0;
};

enum class Purpose : std::uint8_t {
  messages,
  probe_request,   ///< Asks the acceptor to dial `advertised_address` with a probe_callback.
  probe_callback,  ///< Repeats the request's `probe_nonce`.
  sentinel,        ///< Carries nothing.
};

struct Hello {
  Purpose purpose = Purpose::messages;
  Address advertised_address;  ///< The dialer's. Empty for a client.
  Address dialed_address;  ///< Differs from the acceptor's advertised address if the dialer used an alias.
  std::uint64_t probe_nonce = 0;
  Duration probe_timeout{};  ///< Limit for the callback's TCP connect and handshake.
  JobId job_id;              ///< The dialer's.
};

struct Frame {
  FrameKind kind = FrameKind::message;
  BytesView payload;
};

/// Appends a frame whose header and `payload` together fit in one record.
void append_frame(Bytes& record, FrameKind kind, BytesView payload = {});

/// Throws DecodeError if `payload` is not a valid Hello.
Hello decode_hello(BytesView payload);

/// Splits records into frames and reassembles fragmented messages.
class FrameDecoder {
 public:
  explicit FrameDecoder(std::size_t message_size_limit = max_message_size)
      : message_size_limit_(message_size_limit) {}

  /// Consumes frames from the start of `record` until one is a message, hello, close, exit or job_id, or
  /// completes a message, and returns that. Returns nothing once `record` is empty. The payload is valid
  /// until the next call. Throws DecodeError on malformed input.
  std::optional<Frame> read_frame(BytesView& record);

  /// Returns the payload of `frame`, which read_frame() has just returned. Only a small one is copied.
  [[nodiscard]] SharedBytes retain_payload(const Frame& frame) const {
    return completed_message_.empty() ? SharedBytes(Bytes(frame.payload)) : completed_message_;
  }

 private:
  struct PartialMessage {
    Bytes bytes;
    std::size_t missing_size = 0;
  };

  void start_message(const MessageStart& start);

  /// Returns whether `fragment` completed its message, which is then in `completed_message_`.
  bool append_fragment(Lane lane, BytesView fragment);

  std::size_t message_size_limit_;
  std::array<PartialMessage, lane_count> partial_messages_;
  SharedBytes completed_message_;
};

}  // namespace lifeline::detail
