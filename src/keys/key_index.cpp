#include "keys/key_index.hpp"

#include <array>
#include <span>

#include "keys/key_hash.hpp"
#include "keys/record_queue.hpp"

namespace lifeline::detail {
namespace {

/// The records that are parsed at once.
constexpr std::size_t group_size = 512;
/// The records between the prefetch of a slot and that of its entry, and between that and the insertion.
constexpr std::size_t prefetch_distance = 24;

/// Records in the general format, each with its hash or its word.
struct RecordGroup {
  std::array<std::uint64_t, group_size> words;
  std::array<const char*, group_size> starts;
  std::size_t count = 0;

  void add_record(std::uint64_t word, const char* start) {
    words.at(count) = word;
    starts.at(count++) = start;
  }
};

/// Returns the record at `start`, which is inside `records`, and its encoding.
std::pair<KeyRecord, BytesView> read_record(BytesView records, const char* start) {
  BytesView input(start, std::to_address(records.end()));
  const KeyRecord record = take_record(RecordFormat::general, input);
  return {record, BytesView(start, input.data())};
}

template <typename Element>
BytesView view_bytes(const std::array<Element, group_size>& elements, std::size_t count) {
  static_assert(sizeof(Element) == word_size);  // NOLINT(bugprone-sizeof-expression)
  return {reinterpret_cast<const char*>(elements.data()), count * word_size};
}

void insert_word_keys(WordSet& set, const RecordGroup& group, BytesView records, BlockWriter& winners) {
  std::array<const char*, group_size> new_starts;  // NOLINT(*-pro-type-member-init)
  char* const output = reinterpret_cast<char*>(new_starts.data());
  const char* const end =
      set.insert_words(view_bytes(group.words, group.count), view_bytes(group.starts, group.count), output);
  for (const char* start : std::span(new_starts).first(static_cast<std::size_t>(end - output) / word_size)) {
    winners.add_encoding(read_record(records, start).second);
  }
}

void insert_other_keys(KeyTable& table, const RecordGroup& group, BytesView records, BlockWriter& winners) {
  const std::span hashes = std::span(group.words).first(group.count);
  for (std::size_t step = 0; step < group.count + (2 * prefetch_distance); ++step) {
    if (step < group.count) {
      table.prefetch_slot(hashes[step]);
    }
    if (const std::size_t index = step - prefetch_distance; index < group.count) {
      table.prefetch_entry(hashes[index]);
    }
    if (const std::size_t index = step - (2 * prefetch_distance); index < group.count) {
      if (const auto [record, encoding] = read_record(records, group.starts.at(index));
          table.insert_record(record, hashes[index])) {
        winners.add_encoding(encoding);
      }
    }
  }
}

}  // namespace

RecordBlocks KeyIndex::insert_blocks(const RecordBlocks& blocks) {
  BlockWriter word_winners(RecordFormat::words);
  BlockWriter general_winners(RecordFormat::general);
  for (const RecordBlock& block : blocks) {
    if (block.format == RecordFormat::words) {
      insert_word_records(block.bytes.get_view(), word_winners);
    } else {
      insert_general_records(block.bytes.get_view(), general_winners);
    }
  }
  RecordBlocks winners;
  word_winners.move_blocks(winners);
  general_winners.move_blocks(winners);
  return winners;
}

void KeyIndex::insert_word_records(BytesView words, BlockWriter& winners) {
  constexpr std::size_t part_size = record_block_size / 4;
  for (std::size_t offset = 0; offset < words.size(); offset += part_size) {
    const BytesView part = words.substr(offset, part_size);
    winners.commit_record(words_.insert_words(part, part, winners.reserve_record(part.size())));
  }
}

void KeyIndex::insert_general_records(BytesView records, BlockWriter& winners) {
  RecordGroup word_keys;   // NOLINT(*-pro-type-member-init)
  RecordGroup other_keys;  // NOLINT(*-pro-type-member-init)
  for (BytesView input = records; !input.empty();) {
    word_keys.count = other_keys.count = 0;
    while (!input.empty() && word_keys.count + other_keys.count < group_size) {
      const char* const start = input.data();
      if (const KeyRecord record = take_record(RecordFormat::general, input); record.has_word_key()) {
        word_keys.add_record(load_word(record.key.data()), start);
      } else {
        other_keys.add_record(hash_key(record.key), start);
      }
    }
    insert_word_keys(words_, word_keys, records, winners);
    insert_other_keys(other_keys_, other_keys, records, winners);
  }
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
