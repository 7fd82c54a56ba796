#include "transport/record_writer.hpp"

#include <sys/socket.h>

#include "transport/socket.hpp"

#include "transport/thread_buffer.hpp"

namespace lifeline::detail {
namespace {

/// Messages are encrypted for one send() until this size is reached. Encrypted data cannot be overtaken.
constexpr std::size_t target_write_size = 64 * 1024;

}  // namespace

bool RecordWriter::encrypt_messages(SendQueue& queue, WriteOutcome& outcome) {
  static const ThreadBuffer<Bytes> records;
  Bytes& record = records.get_buffer();
  bool has_more = true;
  while (has_more && output_.size() < target_write_size) {
    record.clear();
    const SendQueue::Progress progress = queue.fill_record(this, record);
    outcome.message_count += progress.completed_count;
    has_more = progress.has_more;
    if (!record.empty()) {
      append_record(record);
    }
  }
  return has_more;
}

WriteOutcome RecordWriter::write_socket(int descriptor, SendQueue* queue, std::size_t max_size) {
  // The connections of a thread borrow it, so an idle connection holds no buffer.
  static const ThreadBuffer<Bytes> spare_outputs;
  Bytes& spare_output = spare_outputs.get_buffer();
  if (output_.empty()) {
    output_.swap(spare_output);
  }
  WriteOutcome outcome;
  for (bool has_more = true; has_more;) {
    if (outcome.sent_size >= max_size) {
      outcome.end = WriteOutcome::End::size_limit;
      break;
    }
    has_more = queue != nullptr && encrypt_messages(*queue, outcome);
    const ssize_t size = output_.empty() ? 0 : send(descriptor, output_.data(), output_.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      outcome.sent_size += size;
      output_.erase(0, size);
    } else if (errno != EAGAIN && errno != EINTR) {
      outcome.error = get_last_error();
    }
    if (!output_.empty()) {
      outcome.end = WriteOutcome::End::socket_full;
      return outcome;
    }
  }
  if (output_.capacity() > spare_output.capacity()) {
    output_.swap(spare_output);
  }
  Bytes().swap(output_);
  return outcome;
}

}  // namespace lifeline::detail
