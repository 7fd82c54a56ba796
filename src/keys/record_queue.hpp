#pragma once

#include <array>
#include <deque>

#include "lifeline/detail/key_record.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Up to this many bytes of records are routed and inserted on the network thread, which takes less time than
/// the wake-up of another.
inline constexpr std::size_t max_inline_record_bytes = 2048;

/// A FIFO queue of records in blocks. Small blocks are joined, so that the memory of a record does not depend
/// on the batches in which it has arrived.
class RecordQueue {
 public:
  void push_block(RecordBlock block);

  /// Like push_block(), but joins nothing.
  void restore_block(RecordBlock block);

  /// Requires a queue that is not empty.
  RecordBlock pop_block();

  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_counts_[0] + byte_counts_[1]; }
  [[nodiscard]] std::size_t get_byte_count(RecordFormat format) const {
    return byte_counts_.at(to_number(format));
  }
  [[nodiscard]] const std::deque<RecordBlock>& get_blocks() const { return blocks_; }

 private:
  std::deque<RecordBlock> blocks_;
  std::array<std::size_t, 2> byte_counts_{};  ///< By format.
};

}  // namespace lifeline::detail
