#include "keys/key_routing.hpp"

#include <algorithm>
#include <numeric>

#include "keys/key_hash.hpp"
#include "topology/pool_directory.hpp"

namespace lifeline::detail {

KeyRouting::KeyRouting(const View& view) {
  for (const ShardConfig& shard : view.shards) {
    if (shard.kind == ShardKind::keys) {
      partitions_.push_back(shard.id);
      root_count_ += shard.parent == ShardId::none ? 1 : 0;
      depth_ = std::max(depth_, shard.range.depth);
    }
  }
  for (const PoolDirectory::Entry& entry : make_pool_directory(view, ShardKind::keys, root_count_).entries) {
    partition_indices_.insert(partition_indices_.end(), std::size_t{1} << (depth_ - entry.range.depth),
                              entry.shard_index);
  }
}

template <typename Visitor>
void KeyRouting::visit_routed_records(const RecordBlocks& blocks, Visitor visit) const {
  // The copies stay in registers, although `visit` stores bytes.
  const auto find_index = [indices = partition_indices_.data(), root_count = root_count_,
                           depth = depth_](std::uint64_t hash) {
    const std::uint64_t leading_bits = (hash >> 1U) >> (63 - depth);
    return std::size_t{2} * indices[(get_root_index(hash, root_count) << depth) | leading_bits];
  };
  for (const RecordBlock& block : blocks) {
    const BytesView bytes = block.bytes.get_view();
    if (block.format == RecordFormat::words) {
      for (std::size_t offset = 0; offset < bytes.size(); offset += word_size) {
        visit(find_index(hash_word(load_word(&bytes[offset]))), BytesView(&bytes[offset], word_size));
      }
    } else {
      visit_records(RecordFormat::general, bytes, [&](const KeyRecord& record, BytesView encoding) {
        visit(find_index(hash_key(record.key)) + 1, encoding);
      });
    }
  }
}

/// A counting sort into one buffer, which the blocks share.
RoutedBlocks KeyRouting::route_blocks(const RecordBlocks& blocks) const {
  std::vector<std::size_t> sizes(2 * partitions_.size());
  visit_routed_records(blocks, [counts = sizes.data()](std::size_t index, BytesView encoding) {
    counts[index] += encoding.size();
  });
  Bytes sorted_records(std::reduce(sizes.begin(), sizes.end()), '\0');
  std::vector<char*> ends(sizes.size());
  std::exclusive_scan(sizes.begin(), sizes.end(), ends.begin(), sorted_records.data());
  visit_routed_records(blocks, [outputs = ends.data()](std::size_t index, BytesView encoding) {
    outputs[index] = write_bytes(outputs[index], encoding.data(), encoding.size());
  });
  const SharedBytes records(std::move(sorted_records));
  RoutedBlocks routed_blocks;
  for (std::size_t index = 0, end = 0; index < sizes.size(); ++index) {
    if (const std::size_t size = sizes[index]; size > 0) {
      routed_blocks.emplace_back(partitions_[index / 2], RecordBlock{static_cast<RecordFormat>(index % 2),
                                                                     records.make_slice(end, size)});
      end += size;
    }
  }
  return routed_blocks;
}

}  // namespace lifeline::detail
