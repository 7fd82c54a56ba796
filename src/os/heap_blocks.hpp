#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// Recognizes the allocations of glibc's `malloc` among the anonymous mappings that exist at its
/// construction.
class HeapBlocks {
 public:
  HeapBlocks();

  /// Returns the allocated block that starts at `address`, which may be any number.
  [[nodiscard]] std::optional<BytesView> find_block(std::uintptr_t address) const;

 private:
  std::map<std::uintptr_t, std::uintptr_t> mapping_begin_by_end_;
};

/// Returns the word at `address`, which must be readable.
std::uintptr_t load_word(std::uintptr_t address);

}  // namespace lifeline::detail
