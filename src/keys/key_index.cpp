#include "keys/key_index.hpp"

#include <boost/container/static_vector.hpp>

#include "keys/key_hash.hpp"
#include "keys/record_queue.hpp"

namespace lifeline::detail {
namespace {

/// The cache misses of this many records overlap.
constexpr std::size_t group_size = 32;

struct HashedRecord {
  KeyRecord record;
  BytesView encoding;
  std::uint64_t hash = 0;
};

}  // namespace

RecordBlocks KeyIndex::insert_blocks(const RecordBlocks& blocks) {
  RecordBlocks output;
  Bytes winners;
  for (const RecordFormat format : {RecordFormat::words, RecordFormat::general}) {
    const auto close_block = [&](std::size_t size) {
      if (size > 0) {
        output.push_back({format, SharedBytes(winners.substr(0, size))});
        winners.erase(0, size);
      }
    };
    for (const RecordBlock& block : blocks) {
      if (block.format != format) {
        continue;
      }
      const std::size_t previous_size = winners.size();
      if (format == RecordFormat::words) {
        words_.insert_words(block.bytes.get_view(), winners);
      } else {
        insert_general_records(block.bytes.get_view(), winners);
      }
      if (winners.size() > record_block_size) {
        close_block(format == RecordFormat::words ? record_block_size : previous_size);
      }
    }
    close_block(winners.size());
  }
  return output;
}

void KeyIndex::insert_general_records(BytesView records, Bytes& winners) {
  boost::container::static_vector<HashedRecord, group_size> group;
  const auto insert_group = [&] {
    for (const HashedRecord& next : group) {
      other_keys_.prefetch_entry(next.hash);
    }
    for (const auto& [record, encoding, hash] : group) {
      if (record.has_word_key() ? words_.insert_word(load_word(record.key.data()))
                                : other_keys_.insert_record(record, hash)) {
        winners.append(encoding);
      }
    }
    group.clear();
  };
  visit_records(RecordFormat::general, records, [&](const KeyRecord& record, BytesView encoding) {
    const std::uint64_t hash = hash_key(record.key);
    if (record.has_word_key()) {
      words_.prefetch_word(load_word(record.key.data()));
    } else {
      other_keys_.prefetch_slot(hash);
    }
    group.push_back({record, encoding, hash});
    if (group.size() == group_size) {
      insert_group();
    }
  });
  insert_group();
}

void KeyIndex::reserve_blocks(const RecordBlocks& blocks) {
  std::size_t word_count = words_.get_key_count();
  for (const RecordBlock& block : blocks) {
    word_count += block.format == RecordFormat::words ? block.bytes.size() / word_size : 0;
  }
  words_.reserve_keys(word_count);
}

bool KeyIndex::is_quick_insertion(std::size_t byte_count) const {
  const std::size_t max_key_count = byte_count / word_size;
  return byte_count <= max_inline_record_bytes && words_.is_quick_insertion(max_key_count) &&
         other_keys_.is_quick_insertion(max_key_count);
}

}  // namespace lifeline::detail
