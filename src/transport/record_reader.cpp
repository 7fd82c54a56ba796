#include "transport/record_reader.hpp"

#include <sys/socket.h>

#include "lifeline/detail/codec.hpp"
#include "transport/socket.hpp"

#include "transport/thread_buffer.hpp"

namespace lifeline::detail {

ReceivedBytes receive_bytes(int descriptor, int flags) {
  using Buffer = std::array<char, 128 * 1024>;
  // All connections of a thread share it, so an idle connection holds no buffer.
  static const ThreadBuffer<Buffer> buffers;
  Buffer* const buffer = &buffers.get_buffer();
  const ssize_t size = recv(descriptor, buffer->data(), buffer->size(), flags);
  if (size > 0) {
    return {.bytes = std::span(*buffer).first(size), .may_have_more = size == std::ssize(*buffer)};
  }
  if (size == 0) {
    return {.error = std::make_error_code(std::errc::broken_pipe)};
  }
  return {.error = errno == EAGAIN || errno == EINTR ? std::error_code() : get_last_error()};
}

std::span<char> RecordReader::take_record(std::span<char>& input) {
  const auto take_input = [&input](std::size_t size) {
    const std::span<char> prefix = input.first(std::min(size, input.size()));
    input = input.subspan(prefix.size());
    return prefix;
  };
  if (partial_record_.empty()) {
    if (const std::size_t size = RecordCipher::get_record_size({input.data(), input.size()});
        size <= input.size()) {
      return take_input(size);
    }
  }
  // The first pass may only complete the header.
  std::size_t size = RecordCipher::get_record_size(partial_record_);
  while (partial_record_.size() < size && !input.empty()) {
    partial_record_.reserve(size);
    const std::span<char> part = take_input(size - partial_record_.size());
    size = RecordCipher::get_record_size(partial_record_.append(part.data(), part.size()));
  }
  if (partial_record_.size() < size) {
    return {};
  }
  Bytes().swap(completed_record_);
  completed_record_.swap(partial_record_);
  return completed_record_;
}

std::optional<Frame> RecordReader::read_frame(std::span<char>& input) {
  std::optional<Frame> frame;
  while (!(frame = decoder_.read_frame(unread_plaintext_))) {
    const std::span<char> record = take_record(input);
    if (record.empty()) {
      Bytes().swap(completed_record_);
      break;
    }
    unread_plaintext_ = cipher_.decrypt_record(record);
  }
  return frame;
}

FrameBatch RecordReader::read_batch(int descriptor, std::size_t max_size) {
  FrameBatch batch{.may_have_more = true};
  try {
    while (batch.may_have_more && batch.received_size < max_size) {
      ReceivedBytes received = receive_bytes(descriptor, 0);
      batch.received_size += received.bytes.size();
      batch.error = received.error;
      batch.may_have_more = received.may_have_more;
      while (const std::optional<Frame> frame = read_frame(received.bytes)) {
        batch.frames.emplace_back(frame->kind, decoder_.retain_payload(*frame));
      }
    }
  } catch (const TlsError& error) {
    batch.malformed_cause = error.what();
  } catch (const DecodeError& error) {
    batch.malformed_cause = error.what();
  }
  return batch;
}

}  // namespace lifeline::detail
