#pragma once

#include <deque>

#include "lifeline/detail/key_record.hpp"

namespace lifeline::detail {

/// A FIFO queue of records in blocks. Small blocks are joined, so that the memory of a record does not depend
/// on the batches in which it has arrived.
class RecordQueue {
 public:
  /// A block is not enlarged beyond `max_joined_size`.
  explicit RecordQueue(std::size_t max_joined_size) : max_joined_size_(max_joined_size) {}

  void push_block(RecordBlock block);

  /// Requires a queue that is not empty.
  RecordBlock pop_block();

  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] const std::deque<RecordBlock>& get_blocks() const { return blocks_; }

 private:
  std::size_t max_joined_size_;
  std::deque<RecordBlock> blocks_;
  std::size_t byte_count_ = 0;
};

}  // namespace lifeline::detail
