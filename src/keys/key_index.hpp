#pragma once

#include "keys/key_table.hpp"
#include "keys/word_set.hpp"
#include "lifeline/detail/block_writer.hpp"

namespace lifeline::detail {

/// Decides which records win their keys: the first of spawn_unique, and each of spawn_if_better that lowers
/// the cost. Keys are compared exactly.
class KeyIndex {
 public:
  /// Inserts the records of `blocks`, and returns the winners.
  RecordBlocks insert_blocks(const RecordBlocks& blocks);

  /// Makes room for the keys of `blocks`, which are known to be distinct.
  void reserve_blocks(const RecordBlocks& blocks);

  /// Whether it takes only microseconds to insert `byte_count` bytes of records.
  [[nodiscard]] bool is_quick_insertion(std::size_t byte_count) const;

  /// Whether it takes less than a millisecond to rehash or to free the index.
  [[nodiscard]] bool is_small() const { return get_memory_bytes() <= max_small_table_bytes; }

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return words_.get_memory_bytes() + other_keys_.get_memory_bytes();
  }

 private:
  void insert_word_records(BytesView words, BlockWriter& winners);
  void insert_general_records(BytesView records, BlockWriter& winners);

  WordSet words_;  ///< The keys of `word_size` bytes without a cost, from records of either format.
  KeyTable other_keys_;
};

}  // namespace lifeline::detail
