// The hash of a key selects its partition, so snapshots depend on it.
#pragma once

#include <cstdint>
#include <cstring>

#include "lifeline/detail/key_record.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {

inline std::uint64_t load_word(const char* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, word_size);
  return word;
}

/// A bijection, so that equal hashes prove equal words.
inline std::uint64_t hash_word(std::uint64_t word) {
  word = (word ^ (word >> 32U)) * 0xBF58476D1CE4E5B9U;
  word = (word ^ (word >> 29U)) * 0x94D049BB133111EBU;
  return word ^ (word >> 32U);
}

inline std::uint64_t hash_key(BytesView key) {
  return key.size() == word_size ? hash_word(load_word(key.data())) : hash_bytes(key);
}

/// The low bits of a hash select a root of the pool, and its leading 16 bits a range of that root.
inline std::uint64_t get_root_index(std::uint64_t hash, std::uint64_t root_count) {
  constexpr unsigned root_bit_count = 20;
  return ((hash & ((1U << root_bit_count) - 1)) * root_count) >> root_bit_count;
}

/// Maps `hash` to an index below `count`, by bits that do not select the partition. The order of two hashes
/// is the same for every `count`, so a table is rehashed in one sequential pass.
inline std::size_t scale_hash(std::uint64_t hash, std::size_t count) {
  constexpr unsigned partition_bit_count = 16;
  __extension__ using Wide = unsigned __int128;
  return static_cast<std::size_t>((Wide{hash << partition_bit_count} * count) >> 64U);
}

}  // namespace lifeline::detail
