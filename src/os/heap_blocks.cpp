#include "os/heap_blocks.hpp"

#include <cstring>
#include <string>

#include "os/kernel_file.hpp"

namespace lifeline::detail {
namespace {

// The word before a block holds the size of its chunk, and three flags.
constexpr std::size_t word_size = sizeof(std::uintptr_t);
constexpr std::size_t chunk_alignment = 2 * word_size;
constexpr std::size_t min_chunk_size = 4 * word_size;
constexpr std::uintptr_t previous_in_use_flag = 1;
constexpr std::uintptr_t mapped_flag = 2;
constexpr std::uintptr_t all_flags = 7;

const char* to_pointer(std::uintptr_t address) {
  return reinterpret_cast<const char*>(address);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

std::uintptr_t load_word(std::uintptr_t address) {
  std::uintptr_t word = 0;
  std::memcpy(&word, to_pointer(address), word_size);
  return word;
}

HeapBlocks::HeapBlocks() {
  std::ifstream maps = open_kernel_file("/proc/self/maps");
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  std::string permissions;
  std::string ignored;
  std::string path;
  while ((maps >> std::hex >> begin).ignore() >> end >> permissions >> ignored >> ignored >> ignored &&
         std::getline(maps, path)) {
    if (permissions == "rw-p" &&
        (path.find_first_not_of(' ') == std::string::npos || path.ends_with(" [heap]"))) {
      const auto adjacent = mapping_begin_by_end_.extract(begin);
      mapping_begin_by_end_.emplace(end, adjacent ? adjacent.mapped() : begin);
    }
  }
}

std::optional<BytesView> HeapBlocks::find_block(std::uintptr_t address) const {
  if (address % chunk_alignment != 0) {
    return std::nullopt;
  }
  const auto mapping = mapping_begin_by_end_.upper_bound(address);
  if (mapping == mapping_begin_by_end_.end() || address < mapping->second + chunk_alignment) {
    return std::nullopt;
  }
  const std::uintptr_t header = load_word(address - word_size);
  const std::size_t chunk_size = header & ~all_flags;
  const std::size_t remaining_size = mapping->first - address;
  if (chunk_size < min_chunk_size || chunk_size % chunk_alignment != 0) {
    return std::nullopt;
  }
  if ((header & mapped_flag) != 0) {
    const std::size_t size = chunk_size - chunk_alignment;
    return size <= remaining_size ? std::optional(BytesView(to_pointer(address), size)) : std::nullopt;
  }
  // The block ends at the header of the next chunk.
  const std::size_t size = chunk_size - word_size;
  const bool is_allocated =
      chunk_size <= remaining_size && (load_word(address + size) & previous_in_use_flag) != 0;
  return is_allocated ? std::optional(BytesView(to_pointer(address), size)) : std::nullopt;
}

}  // namespace lifeline::detail
