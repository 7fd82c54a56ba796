#include "keys/key_index.hpp"

#include <boost/container/static_vector.hpp>

#include "keys/key_hash.hpp"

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

void KeyIndex::insert_records(RecordFormat format, BytesView records, Bytes& winners) {
  if (format == RecordFormat::words) {
    words_.insert_words(records, winners);
  } else {
    insert_general_records(records, winners);
  }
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

void KeyIndex::restore_blocks(const RecordBlocks& blocks) {
  std::size_t word_count = words_.get_key_count();
  for (const RecordBlock& block : blocks) {
    word_count += block.format == RecordFormat::words ? block.bytes.size() / word_size : 0;
  }
  words_.reserve_keys(word_count);
  Bytes winners;
  for (const RecordBlock& block : blocks) {
    winners.clear();
    insert_records(block.format, block.bytes.get_view(), winners);
  }
}

}  // namespace lifeline::detail
