#include "os/heap_blocks.hpp"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <string>

#include "os/kernel_file.hpp"

namespace lifeline::detail {
namespace {

// The word before a block holds the size of its chunk, and three flags.
constexpr std::size_t word_size = sizeof(std::uintptr_t);
constexpr std::size_t min_chunk_size = 4 * word_size;
constexpr std::uintptr_t previous_in_use_flag = 1;
constexpr std::uintptr_t mapped_flag = 2;
constexpr std::uintptr_t all_flags = 7;

char* to_pointer(std::uintptr_t address) {
  return reinterpret_cast<char*>(address);  // NOLINT(performance-no-int-to-ptr)
}

/// Returns the second word of each free block in the cache of a thread, or 0 before glibc 2.29.
std::uintptr_t get_cache_key() {
  static const std::uintptr_t key = [] {
    // NOLINTBEGIN(*-no-malloc, clang-analyzer-unix.Malloc): the cache has a vacancy for this block.
    const volatile std::uintptr_t address = get_address(std::malloc(2 * word_size));
    std::free(to_pointer(address));
    // NOLINTEND(*-no-malloc, clang-analyzer-unix.Malloc)
    return address != 0 ? load_word(address + word_size) : 0;
  }();
  return key;
}

std::size_t get_chunk_size(std::uintptr_t address) {
  const std::size_t size = load_word(address - word_size) & ~all_flags;
  return size >= min_chunk_size && size % block_alignment == 0 ? size : 0;
}

/// The header of the next chunk must be readable.
bool is_allocated(std::uintptr_t address, std::size_t chunk_size) {
  const bool is_cached = get_cache_key() != 0 && load_word(address + word_size) == get_cache_key();
  return !is_cached && (load_word(address + chunk_size - word_size) & previous_in_use_flag) != 0;
}

}  // namespace

bool has_sanitizer() {
  const bool has_symbol = ::dlsym(RTLD_DEFAULT, "__sanitizer_set_report_path") != nullptr;
  // The call that returns null frees the message of a failed lookup. Otherwise record_initial_memory would
  // take its blocks for the program's, although the next lookup frees them and the runtime reuses them.
  while (::dlerror() != nullptr) {  // NOLINT(concurrency-mt-unsafe): the message is thread-local in glibc.
  }
  return has_symbol;
}

std::uintptr_t load_word(std::uintptr_t address) {
  std::uintptr_t word = 0;
  std::memcpy(&word, to_pointer(address), word_size);
  return word;
}

void overwrite_memory(BytesView memory, BytesView value) {
  value.copy(const_cast<char*>(memory.data()), memory.size());  // NOLINT(*-const-cast)
}

std::uintptr_t get_address(const void* pointer) {
  return reinterpret_cast<std::uintptr_t>(pointer);
}

BytesView view_memory(std::uintptr_t address, std::size_t size) {
  return {to_pointer(address), size};
}

MemoryMappings read_memory_mappings() {
  MemoryMappings mappings;
  std::ifstream maps = open_kernel_file("/proc/self/maps");
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  std::string permissions;
  std::string ignored;
  std::string path;
  while ((maps >> std::hex >> begin).ignore() >> end >> permissions >> ignored >> ignored >> ignored &&
         std::getline(maps, path)) {
    const bool is_heap = path.ends_with(" [heap]");
    if (permissions == "rw-p" && (is_heap || path.find_first_not_of(' ') == std::string::npos)) {
      const auto adjacent = mappings.anonymous_begin_by_end.extract(begin);
      mappings.anonymous_begin_by_end.emplace(end, adjacent ? adjacent.mapped() : begin);
    }
    if (is_heap) {  // A fork can split it.
      mappings.main_heap = {mappings.main_heap.end == begin ? mappings.main_heap.begin : begin, end};
    } else if (path.ends_with(" [stack]")) {
      mappings.main_stack = {begin, end};
    }
  }
  return mappings;
}

std::optional<AddressRange> MemoryMappings::find_anonymous_mapping(std::uintptr_t address) const {
  const auto mapping = anonymous_begin_by_end.upper_bound(address);
  return mapping != anonymous_begin_by_end.end() && mapping->second <= address
             ? std::optional(AddressRange{mapping->second, mapping->first})
             : std::nullopt;
}

std::optional<BytesView> HeapBlocks::find_block(std::uintptr_t address) const {
  const std::optional<AddressRange> mapping =
      address % block_alignment == 0 ? mappings_.find_anonymous_mapping(address) : std::nullopt;
  if (!mapping || address < mapping->begin + block_alignment) {
    return std::nullopt;
  }
  const std::size_t chunk_size = get_chunk_size(address);
  const std::size_t remaining_size = mapping->end - address;
  if (chunk_size == 0) {
    return std::nullopt;
  }
  if ((load_word(address - word_size) & mapped_flag) != 0) {
    const std::size_t size = chunk_size - block_alignment;
    return size <= remaining_size ? std::optional(view_memory(address, size)) : std::nullopt;
  }
  // The block ends at the header of the next chunk.
  return chunk_size <= remaining_size && is_allocated(address, chunk_size)
             ? std::optional(view_memory(address, chunk_size - word_size))
             : std::nullopt;
}

void visit_heap_blocks(AddressRange main_heap, const std::function<void(std::uintptr_t)>& visit) {
  const std::uintptr_t first_address = main_heap.begin + block_alignment;
  const auto get_heap_end = [&] { return std::min(main_heap.end, get_address(::sbrk(0))); };  // It can fall.
  for (std::uintptr_t address = first_address; address < get_heap_end();) {
    const std::size_t chunk_size = get_chunk_size(address);
    if (chunk_size == 0 || chunk_size > main_heap.end || address + chunk_size > get_heap_end()) {
      return;
    }
    if (address != first_address && is_allocated(address, chunk_size)) {
      visit(address);
    }
    address += chunk_size;
  }
}

bool is_mapped(BytesView block) {
  static const std::uintptr_t heap_begin = read_memory_mappings().main_heap.begin;
  const std::uintptr_t begin = get_address(block.data());
  const std::size_t offset = begin % static_cast<std::size_t>(::getpagesize());
  return (heap_begin != 0 && begin >= heap_begin && begin + block.size() <= get_address(::sbrk(0))) ||
         ::msync(to_pointer(begin - offset), offset + block.size(), MS_ASYNC) == 0;
}

}  // namespace lifeline::detail
