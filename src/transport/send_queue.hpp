#pragma once

#include <array>
#include <deque>
#include <mutex>

#include "transport/frame.hpp"

namespace lifeline::detail {

class RecordWriter;

/// The unsent messages for one peer. A message stays until its last byte is framed. Thread-safe, so a control
/// message overtakes the data that a bulk thread is writing.
class SendQueue {
 public:
  struct Progress {
    std::size_t completed_count = 0;
    bool has_more = false;
  };

  /// Ignores a message with `splices` that is already queued: its sender may repeat it before it has arrived.
  void push(Bytes message, Lane lane, const Splices& splices = {});

  /// Makes `writer`, which may be null, the only one that gets messages. Partly framed messages start again
  /// from their first byte.
  void set_writer(const RecordWriter* writer);

  /// Appends frames to `record`, up to max_record_size, control lane first.
  Progress fill_record(const RecordWriter* writer, Bytes& record);

  /// Discards all messages and returns their number.
  std::size_t clear();

  [[nodiscard]] bool empty() const { return get_byte_count() == 0; }

  /// The memory that `lane` holds, counting a string header for each message.
  [[nodiscard]] std::size_t get_byte_count(Lane lane) const;
  [[nodiscard]] std::size_t get_byte_count() const;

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

  mutable std::mutex mutex_;
  const RecordWriter* writer_ = nullptr;
  std::array<LaneQueue, lane_count> lanes_;
};

}  // namespace lifeline::detail
