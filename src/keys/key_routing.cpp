#include "keys/key_routing.hpp"

#include "keys/key_hash.hpp"
#include "keys/record_queue.hpp"

namespace lifeline::detail {

KeyStreamId get_key_stream_id(const View& view) {
  KeyStreamId id{.phase_index = view.phase.index};
  for (const ShardConfig& shard : view.shards) {
    id.routing_epoch = std::max(id.routing_epoch, shard.kind == ShardKind::keys ? shard.term : 0);
  }
  return id;
}

KeyRouting::KeyRouting(const View& view) {
  for (const ShardConfig& shard : view.shards) {
    if (shard.kind == ShardKind::keys) {
      partitions_.push_back({.id = shard.id, .primary = shard.get_primary()});
    }
  }
}

inline std::size_t KeyRouting::find_index(std::uint64_t hash) const {
  return ((hash >> 48U) * partitions_.size()) >> 16U;
}

std::map<NodeId, KeyBatch> KeyRouting::route_blocks(const RecordBlocks& blocks) const {
  std::map<NodeId, KeyBatch> batches;
  route_words(blocks, batches);
  route_general_records(blocks, batches);
  return batches;
}

/// A counting sort, so that each output is allocated once.
void KeyRouting::route_words(const RecordBlocks& blocks, std::map<NodeId, KeyBatch>& batches) const {
  const auto visit_words = [&](auto visit) {
    for (const RecordBlock& block : blocks) {
      const BytesView words = block.format == RecordFormat::words ? block.bytes.get_view() : BytesView();
      for (std::size_t offset = 0; offset < words.size(); offset += word_size) {
        const std::uint64_t word = load_word(&words[offset]);
        visit(find_index(hash_word(word)), word);
      }
    }
  };
  std::vector<std::size_t> offsets(partitions_.size());
  visit_words([counts = offsets.data()](std::size_t index, std::uint64_t /*word*/) { ++counts[index]; });
  std::size_t word_count = 0;
  for (std::size_t& offset : offsets) {
    word_count += std::exchange(offset, word_count);
  }
  const auto sorted_words =
      std::make_unique_for_overwrite<std::uint64_t[]>(word_count);  // NOLINT(*-c-arrays)
  visit_words([ends = offsets.data(), output = sorted_words.get()](std::size_t index, std::uint64_t word) {
    output[ends[index]++] = word;
  });
  const BytesView bytes(reinterpret_cast<const char*>(sorted_words.get()), word_count * word_size);
  for (std::size_t index = 0, start = 0; index < offsets.size(); ++index) {
    while (start < offsets[index] * word_size) {
      const std::size_t size = std::min((offsets[index] * word_size) - start, record_block_size);
      add_block(index, RecordFormat::words, Bytes(bytes.substr(start, size)), batches);
      start += size;
    }
  }
}

void KeyRouting::route_general_records(const RecordBlocks& blocks,
                                       std::map<NodeId, KeyBatch>& batches) const {
  std::vector<Bytes> outputs;
  for (const RecordBlock& block : blocks) {
    if (block.format != RecordFormat::general) {
      continue;
    }
    outputs.resize(partitions_.size());
    visit_records(block.format, block.bytes.get_view(), [&](const KeyRecord& record, BytesView encoding) {
      const std::size_t index = find_index(hash_key(record.key));
      if (outputs[index].size() + encoding.size() > record_block_size) {
        add_block(index, block.format, std::exchange(outputs[index], {}), batches);
      }
      outputs[index].append(encoding);
    });
  }
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    add_block(index, RecordFormat::general, std::move(outputs[index]), batches);
  }
}

void KeyRouting::add_block(std::size_t index, RecordFormat format, Bytes records,
                           std::map<NodeId, KeyBatch>& batches) const {
  if (!records.empty()) {
    const Partition& partition = partitions_[index];
    batches[partition.primary].push_back({partition.id, {format, SharedBytes(std::move(records))}});
  }
}

}  // namespace lifeline::detail
