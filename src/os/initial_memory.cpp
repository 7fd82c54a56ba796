#include "os/initial_memory.hpp"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ranges>

#include "os/elf_file.hpp"

namespace lifeline::detail {
namespace {

/// A huge reservation is not scanned to its end.
constexpr std::size_t max_unrecognized_page_count = 16'384;

struct InitialLayout {
  MemoryMappings mappings;
  /// Those of the allocated blocks of the main heap, in ascending order and in units of their alignment.
  /// Unlike addresses, they lead nowhere if a dangling pointer reaches this vector.
  std::vector<std::uint32_t> block_offsets;
  std::uintptr_t runtime_address = 0;
};

InitialLayout& get_layout() {
  static auto* const layout = new InitialLayout();  // A task may outlive `main`.
  return *layout;
}

bool is_inside_or_at_end(BytesView block, std::uintptr_t address) {
  return address - get_address(block.data()) <= block.size();
}

/// Whether the runtime or the C library writes to `block` while `make_search` runs.
bool is_foreign_block(BytesView block) {
  const auto is_buffer = [block](const std::FILE* file) { return file->_IO_buf_base == block.data(); };
  return is_inside_or_at_end(block, get_layout().runtime_address) ||
         std::ranges::any_of(std::initializer_list<const std::FILE*>{stdin, stdout, stderr}, is_buffer);
}

std::optional<std::uintptr_t> find_heap_block_start(std::uintptr_t address) {
  const InitialLayout& layout = get_layout();
  const std::uintptr_t heap_begin = layout.mappings.main_heap.begin;
  const auto next = std::ranges::upper_bound(layout.block_offsets, (address - heap_begin) / block_alignment);
  return next == layout.block_offsets.begin() ? std::nullopt
                                              : std::optional(heap_begin + (next[-1] * block_alignment));
}

}  // namespace

void record_initial_memory(const void* runtime_object, const void* runtime_frame) {
  if (has_sanitizer()) {
    return;
  }
  InitialLayout& layout = get_layout();
  layout = {.mappings = read_memory_mappings(), .runtime_address = get_address(runtime_object)};
  const std::uintptr_t frame_address = get_address(runtime_frame);
  AddressRange& stack = layout.mappings.main_stack;
  stack.begin = stack.contains(frame_address) ? frame_address : stack.end;
  ::malloc_trim(0);  // The blocks of fast bins would seem allocated.
  const AddressRange heap = layout.mappings.main_heap;
  std::size_t block_count = 0;
  visit_heap_blocks(heap, [&](std::uintptr_t /*start*/) { ++block_count; });
  layout.block_offsets.reserve(block_count + 1);  // The next pass then frees nothing.
  visit_heap_blocks(heap, [&](std::uintptr_t start) {
    if (const std::size_t offset = (start - heap.begin) / block_alignment; offset <= UINT32_MAX) {
      layout.block_offsets.push_back(static_cast<std::uint32_t>(offset));
    }
  });
}

std::optional<BytesView> InitialMemory::find_block(std::uintptr_t address) {
  const std::optional<std::uintptr_t> start = get_layout().mappings.main_heap.contains(address)
                                                  ? find_heap_block_start(address)
                                                  : find_mapped_block_start(address);
  const std::optional<BytesView> block = start ? heap_->find_block(*start) : std::nullopt;
  return block && is_inside_or_at_end(*block, address) && !is_foreign_block(*block) ? block : std::nullopt;
}

std::optional<std::uintptr_t> InitialMemory::find_mapped_block_start(std::uintptr_t address) {
  const std::optional<AddressRange> mapping = get_layout().mappings.find_anonymous_mapping(address);
  if (!mapping) {
    return std::nullopt;
  }
  const auto [entry, is_new] = block_starts_by_mapping_.try_emplace(mapping->begin);
  std::vector<std::uintptr_t>& starts = entry->second;
  const auto page_size = static_cast<std::size_t>(::getpagesize());
  std::size_t unrecognized_page_count = 0;
  for (std::uintptr_t page = mapping->begin;
       is_new && page < mapping->end && unrecognized_page_count < max_unrecognized_page_count;) {
    const std::optional<BytesView> block = heap_->find_block(page + block_alignment);
    if (block && (block->size() + block_alignment) % page_size == 0) {
      starts.push_back(page + block_alignment);
      page += block->size() + block_alignment;
    } else {
      ++unrecognized_page_count;
      page += page_size;
    }
  }
  const auto next = std::ranges::upper_bound(starts, address);
  return next == starts.begin() ? std::nullopt : std::optional(next[-1]);
}

std::optional<BytesView> InitialMemory::find_stack(std::uintptr_t address) {
  const AddressRange stack = get_layout().mappings.main_stack;
  return stack.contains(address) ? std::optional(view_memory(stack.begin, stack.end - stack.begin))
                                 : std::nullopt;
}

bool InitialMemory::is_in_mapping(std::uintptr_t address) {
  const MemoryMappings& mappings = get_layout().mappings;
  if (mappings.main_heap.contains(address) || !mappings.find_anonymous_mapping(address)) {
    return false;
  }
  return std::ranges::none_of(list_loaded_objects(), [address](const dl_phdr_info& object) {
    return std::ranges::any_of(std::span(object.dlpi_phdr, object.dlpi_phnum), [&](const auto& segment) {
      const std::uintptr_t begin =
          segment.p_type == PT_TLS ? get_address(object.dlpi_tls_data) : object.dlpi_addr + segment.p_vaddr;
      return address - begin <= segment.p_memsz;
    });
  });
}

}  // namespace lifeline::detail
