#pragma once

#include <array>
#include <deque>

#include "transport/frame.hpp"

namespace lifeline::detail {

/// The unsent messages for one peer. A message stays until its last byte is framed.
class SendQueue {
 public:
  /// Ignores a message with `splices` that is already queued: its sender may repeat it before it has arrived.
  void push(Bytes message, Lane lane, const Splices& splices = {});

  /// Appends frames to `record`, up to max_record_size, control lane first. Returns the number of messages
  /// that they complete.
  std::size_t fill_record(Bytes& record);

  /// Makes partly framed messages start again from their first byte, for a new connection.
  void rewind_partial_messages();

  /// Discards all messages and returns their number.
  std::size_t clear();

  [[nodiscard]] bool empty() const { return lanes_[0].messages.empty() && lanes_[1].messages.empty(); }

  /// The memory that `lane` holds, counting a string header for each message.
  [[nodiscard]] std::size_t get_byte_count(Lane lane) const { return lanes_[to_number(lane)].byte_count; }

 private:
  struct Message {
    Bytes bytes;
    Splices splices;
    std::size_t size = 0;  ///< With the splices.

    /// Returns the contiguous bytes from `offset` on.
    [[nodiscard]] BytesView get_segment(std::size_t offset) const;
  };

  struct LaneQueue {
    std::deque<Message> messages;
    std::size_t byte_count = 0;
    std::size_t framed_size = 0;  ///< Of the first message.
  };

  /// Frames as much of the first message of `lane` as fits. Returns whether that completed it.
  bool frame_first_message(Lane lane, Bytes& record);

  std::array<LaneQueue, lane_count> lanes_;
};

}  // namespace lifeline::detail
