#pragma once

#include <cstdint>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// Hash functions whose values are the same on every node.
std::uint64_t hash_bytes(BytesView bytes);
std::uint64_t hash_pair(std::uint64_t first, std::uint64_t second);

}  // namespace lifeline::detail
