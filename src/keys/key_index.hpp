#pragma once

#include "keys/key_table.hpp"
#include "keys/word_set.hpp"

namespace lifeline::detail {

/// Decides which records win their keys: the first of spawn_unique, and each of spawn_if_better that lowers
/// the cost. Keys are compared exactly.
class KeyIndex {
 public:
  /// Inserts `records`, and appends the winners to `winners` in the same format.
  void insert_records(RecordFormat format, BytesView records, Bytes& winners);

  /// Inserts the records of `blocks`, which are known to be mostly distinct.
  void restore_blocks(const RecordBlocks& blocks);

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return words_.get_memory_bytes() + other_keys_.get_memory_bytes();
  }

 private:
  void insert_general_records(BytesView records, Bytes& winners);

  WordSet words_;  ///< The keys of `word_size` bytes without a cost, from records of either format.
  KeyTable other_keys_;
};

}  // namespace lifeline::detail
