#include "program/local_keys.hpp"

namespace lifeline::detail {

void LocalKeys::insert_blocks(const RecordBlocks& blocks) {
  for (RecordBlock& block : index_.insert_blocks(blocks)) {
    winners_.push_block(std::move(block));
  }
}

std::optional<Bytes> LocalKeys::take_chunk() {
  if (winners_.is_empty()) {
    return std::nullopt;
  }
  const RecordBlock block = winners_.pop_block();
  return make_record_chunk(block.format, block.bytes.get_view());
}

}  // namespace lifeline::detail
