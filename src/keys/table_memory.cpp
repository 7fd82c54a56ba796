#include "keys/table_memory.hpp"

#include <sys/mman.h>

#include <cstdlib>
#include <new>

namespace lifeline::detail {
namespace {

constexpr std::size_t cache_line_bytes = 64;
constexpr std::size_t huge_page_bytes = std::size_t{2} << 20U;

}  // namespace

// NOLINTBEGIN(cppcoreguidelines-no-malloc, cppcoreguidelines-owning-memory): calloc does not touch new pages.
TableMemory::TableMemory(std::size_t size) {
  const bool is_mapped = size >= huge_page_bytes / 8;
  const std::size_t alignment = size >= huge_page_bytes ? huge_page_bytes : cache_line_bytes;
  std::size_t allocated_size = size + alignment;
  start_ = is_mapped
               ? ::mmap(nullptr, allocated_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
               : std::calloc(allocated_size, 1);
  if (start_ == nullptr || start_ == MAP_FAILED) {
    throw std::bad_alloc();
  }
  allocation_ = {start_, Deleter{is_mapped ? allocated_size : 0}};
  std::align(alignment, size, start_, allocated_size);
  if (alignment == huge_page_bytes) {
    ::madvise(start_, size / huge_page_bytes * huge_page_bytes, MADV_HUGEPAGE);
  }
}

void TableMemory::Deleter::operator()(void* allocation) const {
  if (mapped_size > 0) {
    ::munmap(allocation, mapped_size);
  } else {
    std::free(allocation);
  }
}
// NOLINTEND(cppcoreguidelines-no-malloc, cppcoreguidelines-owning-memory)

void TableMemory::release_prefix(std::size_t size) {
  if (const std::size_t end = size / huge_page_bytes * huge_page_bytes; end > released_size_) {
    ::madvise(get_slots<char>() + released_size_, end - released_size_, MADV_DONTNEED);
    released_size_ = end;
  }
}

}  // namespace lifeline::detail
