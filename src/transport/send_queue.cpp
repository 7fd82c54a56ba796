#include "transport/send_queue.hpp"

#include <algorithm>

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {
namespace {

/// With less free space than this in a record, a fragment waits for the next record.
constexpr std::size_t min_fragment_space = 64;

}  // namespace

BytesView SendQueue::Message::get_segment(std::size_t offset) const {
  for (const Splice& splice : splices) {
    if (offset < splice.offset) {
      return BytesView(bytes).substr(offset, splice.offset - offset);
    }
    if (offset - splice.offset < splice.bytes.size()) {
      return splice.bytes.get_view().substr(offset - splice.offset);
    }
    offset -= splice.bytes.size();
  }
  return BytesView(bytes).substr(offset);
}

void SendQueue::push(Bytes message, Lane lane, const Splices& splices) {
  const std::scoped_lock lock(mutex_);
  LaneQueue& queue = lanes_[to_number(lane)];
  const auto get_address = [](const Splice& splice) { return splice.bytes.get_view().data(); };
  const auto is_duplicate = [&](const Message& queued) {
    return std::ranges::equal(queued.splices, splices, {}, get_address, get_address) &&
           queued.bytes == message;
  };
  if (!splices.empty() && std::ranges::any_of(queue.messages, is_duplicate)) {
    return;
  }
  const std::size_t size = message.size() + count_spliced_bytes(splices);
  queue.byte_count += sizeof(Bytes) + size;
  queue.messages.push_back({.bytes = std::move(message), .splices = splices, .size = size});
}

SendQueue::Progress SendQueue::fill_record(const RecordWriter* writer, Bytes& record) {
  Message large_message;  // Its memory is released after the lock.
  const std::scoped_lock lock(mutex_);
  if (writer != writer_) {
    return {};
  }
  std::size_t completed_count = 0;
  for (const Lane lane : {Lane::control, Lane::data}) {
    LaneQueue& queue = lanes_[to_number(lane)];
    while (!queue.messages.empty()) {
      if (!frame_first_message(lane, record)) {
        return {.completed_count = completed_count, .has_more = true};
      }
      queue.byte_count -= sizeof(Bytes) + queue.messages.front().size;
      if (std::exchange(queue.framed_size, 0) > 0) {
        large_message = std::move(queue.messages.front());
      }
      queue.messages.pop_front();
      ++completed_count;
    }
  }
  return {.completed_count = completed_count};
}

bool SendQueue::frame_first_message(Lane lane, Bytes& record) {
  LaneQueue& queue = lanes_[to_number(lane)];
  const Message& message = queue.messages.front();
  const std::size_t free_space = max_record_size - record.size();
  if (frame_header_size + message.size <= max_record_size) {
    if (frame_header_size + message.size > free_space) {
      return false;
    }
    append_frame(record, FrameKind::message, message.bytes);
    return true;
  }
  if (free_space < min_fragment_space) {
    return false;
  }
  if (queue.framed_size == 0) {
    append_frame(record, FrameKind::message_start, encode(MessageStart{lane, message.size}));
  }
  const BytesView fragment =
      message.get_segment(queue.framed_size).substr(0, max_record_size - record.size() - frame_header_size);
  append_frame(record, lane == Lane::control ? FrameKind::control_fragment : FrameKind::data_fragment,
               fragment);
  queue.framed_size += fragment.size();
  return queue.framed_size == message.size;
}

void SendQueue::set_writer(const RecordWriter* writer) {
  const std::scoped_lock lock(mutex_);
  writer_ = writer;
  for (LaneQueue& queue : lanes_) {
    queue.framed_size = 0;
  }
}

std::size_t SendQueue::get_byte_count(Lane lane) const {
  const std::scoped_lock lock(mutex_);
  return lanes_[to_number(lane)].byte_count;
}

std::size_t SendQueue::get_byte_count() const {
  const std::scoped_lock lock(mutex_);
  return lanes_[0].byte_count + lanes_[1].byte_count;
}

std::size_t SendQueue::clear() {
  const std::scoped_lock lock(mutex_);
  std::size_t message_count = 0;
  for (LaneQueue& queue : lanes_) {
    message_count += queue.messages.size();
    queue = LaneQueue();
  }
  return message_count;
}

}  // namespace lifeline::detail
