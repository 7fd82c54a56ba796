#pragma once

#include <system_error>

#include "transport/record_cipher.hpp"
#include "transport/send_queue.hpp"

namespace lifeline::detail {

struct WriteOutcome {
  enum class End : std::uint8_t { complete, size_limit, socket_full };

  End end = End::complete;
  std::size_t sent_size = 0;
  std::size_t message_count = 0;  ///< That were taken from the queue.
  std::error_code error;
};

/// Encrypts what a connection sends, and holds the bytes that its socket has not yet taken. One thread at a
/// time may use it.
class RecordWriter {
 public:
  /// For the messages of the handshake.
  Bytes& get_output() { return output_; }

  void set_cipher(RecordCipher cipher) { cipher_.emplace(std::move(cipher)); }
  void append_record(BytesView frames) { cipher_.value().encrypt_record(frames, output_); }

  /// Sends the held bytes, and then the messages that `queue` gives to this writer, until `max_size` is
  /// reached. `queue` may be null.
  WriteOutcome write_socket(int descriptor, SendQueue* queue, std::size_t max_size);

 private:
  /// Returns whether the queue may have more.
  bool encrypt_messages(SendQueue& queue, WriteOutcome& outcome);

  std::optional<RecordCipher> cipher_;
  Bytes output_;
};

}  // namespace lifeline::detail
