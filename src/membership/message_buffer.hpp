#pragma once

#include <utility>
#include <vector>

#include "wire/types.hpp"

namespace lifeline::detail {

/// Holds received messages that cannot be handled yet. Drops what exceeds its capacity; senders retransmit.
class MessageBuffer {
 public:
  struct Entry {
    Address source;
    SharedBytes message;
  };

  void push_message(const Address& source, BytesView message) {
    if (byte_count_ < capacity_bytes) {
      byte_count_ += sizeof(Entry) + message.size();
      entries_.push_back({source, SharedBytes::retain_range(message)});
    }
  }

  std::vector<Entry> take_messages() {
    byte_count_ = 0;
    return std::exchange(entries_, {});
  }

 private:
  static constexpr std::size_t capacity_bytes = std::size_t{16} << 20U;

  std::vector<Entry> entries_;
  std::size_t byte_count_ = 0;
};

}  // namespace lifeline::detail
