// The upper half of a search fingerprint depends only on the problem and the derived data, so that another
// build can compare it. The lower half also covers function pointers and the mathematical library.
#pragma once

#include <cstdint>

#include "wire/hash.hpp"

namespace lifeline::detail {

inline constexpr std::uint64_t data_fingerprint_mask = ~std::uint64_t{UINT32_MAX};

inline std::uint64_t make_search_fingerprint(std::uint64_t data_hash, std::uint64_t build_hash) {
  return (data_hash & data_fingerprint_mask) | (hash_pair(data_hash, build_hash) & ~data_fingerprint_mask);
}

inline std::uint64_t combine_search_fingerprints(std::uint64_t first, std::uint64_t second) {
  return make_search_fingerprint(hash_pair(first & data_fingerprint_mask, second & data_fingerprint_mask),
                                 hash_pair(first, second));
}

inline bool have_equal_derived_data(std::uint64_t first, std::uint64_t second) {
  return ((first ^ second) & data_fingerprint_mask) == 0;
}

}  // namespace lifeline::detail
