#include "keys/record_queue.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lifeline::detail {

// Blocks are immutable, since captures share them. Like the carries of a binary counter, a block is joined
// with the last one of its format only if that is not much larger, so a record is copied O(log size) times.
void RecordQueue::push_block(RecordBlock block) {
  if (block.bytes.empty()) {
    return;
  }
  byte_counts_.at(to_number(block.format)) += block.bytes.size();
  constexpr std::ptrdiff_t max_search_distance = 32;
  while (true) {
    const auto end = blocks_.rbegin() + std::min(std::ssize(blocks_), max_search_distance);
    const auto last = std::ranges::find(blocks_.rbegin(), end, block.format, &RecordBlock::format);
    if (last == end || last->bytes.size() > 2 * block.bytes.size() ||
        last->bytes.size() + block.bytes.size() > record_block_size) {
      break;
    }
    block.bytes = SharedBytes(concatenate_bytes({std::move(last->bytes), std::move(block.bytes)}));
    blocks_.erase(std::next(last).base());
  }
  blocks_.push_back(std::move(block));
}

void RecordQueue::restore_block(RecordBlock block) {
  byte_counts_.at(to_number(block.format)) += block.bytes.size();
  blocks_.push_back(std::move(block));
}

RecordBlock RecordQueue::pop_block() {
  RecordBlock block = std::move(blocks_.front());
  blocks_.pop_front();
  byte_counts_.at(to_number(block.format)) -= block.bytes.size();
  return block;
}

}  // namespace lifeline::detail
