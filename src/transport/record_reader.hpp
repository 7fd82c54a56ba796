#pragma once

#include <system_error>
#include <vector>

#include "transport/frame.hpp"
#include "transport/record_cipher.hpp"

namespace lifeline::detail {

/// The outcome of one recv().
struct ReceivedBytes {
  std::span<char> bytes;  ///< In a buffer of the calling thread, and valid until its next receive_bytes().
  std::error_code error;  ///< `broken_pipe` at the end of the stream. Empty if more may arrive.
  bool may_have_more = false;
};

ReceivedBytes receive_bytes(int descriptor, int flags);

/// The frames that a bulk thread has read.
struct FrameBatch {
  std::vector<std::pair<FrameKind, SharedBytes>> frames;
  std::size_t received_size = 0;
  std::error_code error;                       ///< As in ReceivedBytes.
  std::optional<std::string> malformed_cause;  ///< Of the input that follows `frames`.
  bool may_have_more = false;
};

/// Turns the bytes that an established connection receives into frames. One thread at a time may use it.
class RecordReader {
 public:
  explicit RecordReader(RecordCipher cipher) : cipher_(std::move(cipher)) {}

  /// Consumes and overwrites `input` until it has a frame as FrameDecoder returns them. Returns nothing once
  /// `input` is empty. The payload is valid until the next call. Throws TlsError or DecodeError.
  std::optional<Frame> read_frame(std::span<char>& input);

  /// Reads the socket until it is empty, or `max_size` is reached.
  FrameBatch read_batch(int descriptor, std::size_t max_size);

 private:
  /// Returns an empty span if `input` ends inside the record.
  std::span<char> take_record(std::span<char>& input);

  RecordCipher cipher_;
  FrameDecoder decoder_;
  Bytes partial_record_;    ///< The start of a record whose end has not arrived.
  Bytes completed_record_;  ///< Was `partial_record_`.
  BytesView unread_plaintext_;
};

}  // namespace lifeline::detail
