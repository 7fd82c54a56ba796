#include "wire/hash.hpp"

#include <xxhash.h>

namespace lifeline::detail {

std::uint64_t hash_bytes(BytesView bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::uint64_t hash_pair(std::uint64_t first, std::uint64_t second) {
  return XXH3_64bits_withSeed(&first, sizeof(first), second);
}

}  // namespace lifeline::detail
