#pragma once

#include <array>
#include <cstdint>

#include "keys/table_memory.hpp"
#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// An exact set of 8-byte keys, with 9 to 12 bytes for each. Libraries have no batched insertion with
/// prefetching, and are half as fast (journal/unique-tasks.md).
class WordSet {
 public:
  /// One cache line of hashes, filled from the front. 0 is an empty slot. A full bucket overflows into the
  /// next.
  using Bucket = std::array<std::uint64_t, 8>;

  /// Inserts the keys of `words`. Each has a word of `payloads`, which may be `words` itself. Writes the
  /// payloads of the new keys to `output` in any order, and returns their end. `output` has the size of
  /// `words`.
  char* insert_words(BytesView words, BytesView payloads, char* output);

  /// Makes room for `key_count` keys in all.
  void reserve_keys(std::size_t key_count);

  /// Whether `key_count` further keys cause no rehash of a large table.
  [[nodiscard]] bool is_quick_insertion(std::size_t key_count) const;

  [[nodiscard]] std::size_t get_key_count() const { return key_count_; }
  [[nodiscard]] std::size_t get_memory_bytes() const { return bucket_count_ * sizeof(Bucket); }

 private:
  /// Requires room for all keys.
  char* insert_group(BytesView words, BytesView payloads, char* output);
  void rehash(std::size_t bucket_count);

  TableMemory memory_;
  std::size_t bucket_count_ = 0;
  std::size_t key_count_ = 0;
  bool has_zero_hash_ = false;
};

}  // namespace lifeline::detail
