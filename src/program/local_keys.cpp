#include "program/local_keys.hpp"

namespace lifeline::detail {

void LocalKeys::insert_blocks(const RecordBlocks& blocks) {
  Bytes winners;
  for (const RecordBlock& block : blocks) {
    winners.clear();
    index_.insert_records(block.format, block.bytes.get_view(), winners);
    winners_.push_block({block.format, SharedBytes(winners)});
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
