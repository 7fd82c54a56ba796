#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// Also the size of the header before a block that has a mapping of its own.
inline constexpr std::size_t block_alignment = 2 * sizeof(std::uintptr_t);

struct AddressRange {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;

  [[nodiscard]] bool contains(std::uintptr_t address) const { return begin <= address && address < end; }
};

struct MemoryMappings {
  /// The private, writable ones with the main heap. Adjacent ones are merged.
  std::map<std::uintptr_t, std::uintptr_t> anonymous_begin_by_end;
  AddressRange main_heap;
  AddressRange main_stack;

  [[nodiscard]] std::optional<AddressRange> find_anonymous_mapping(std::uintptr_t address) const;
};

MemoryMappings read_memory_mappings();

/// Recognizes the allocations of glibc's `malloc` among the anonymous mappings that exist at its
/// construction.
class HeapBlocks {
 public:
  /// Returns the allocated block that starts at `address`, which may be any number.
  [[nodiscard]] std::optional<BytesView> find_block(std::uintptr_t address) const;

 private:
  MemoryMappings mappings_ = read_memory_mappings();
};

/// Calls `visit` with the start of each allocated block, apart from the first, which is that of `malloc`.
void visit_heap_blocks(AddressRange main_heap, const std::function<void(std::uintptr_t)>& visit);

/// Whether `block`, which was allocated earlier, can still be read.
bool is_mapped(BytesView block);

/// A sanitizer replaces `malloc`. Clang also links its variables into the executable, and counts the red
/// zones as parts of variables.
bool has_sanitizer();

/// Returns the word at `address`, which must be readable.
std::uintptr_t load_word(std::uintptr_t address);

/// `memory` must be writable, and as large as `value`.
void overwrite_memory(BytesView memory, BytesView value);

std::uintptr_t get_address(const void* pointer);
BytesView view_memory(std::uintptr_t address, std::size_t size);

}  // namespace lifeline::detail
