#include "keys/table_memory.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <new>
#include <tuple>

namespace lifeline::detail {
namespace {

constexpr std::size_t cache_line_bytes = 64;
constexpr std::size_t huge_page_bytes = std::size_t{2} << 20U;

}  // namespace

// NOLINTBEGIN(cppcoreguidelines-no-malloc, cppcoreguidelines-owning-memory): calloc does not touch new pages.
TableMemory::TableMemory(std::size_t size) : size_(size) {
  if (size <= max_small_table_bytes) {
    std::size_t allocated_size = size + cache_line_bytes;
    allocation_ = {start_ = std::calloc(allocated_size, 1), Deleter{0}};
    if (start_ == nullptr) {
      throw std::bad_alloc();
    }
    std::align(cache_line_bytes, size, start_, allocated_size);
    return;
  }
  const auto page_size = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  const std::size_t mapped_size = (size + page_size - 1) / page_size * page_size;
  std::size_t free_size = mapped_size + huge_page_bytes;
  start_ = ::mmap(nullptr, free_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start_ == MAP_FAILED) {
    throw std::bad_alloc();
  }
  void* const mapping = start_;
  std::align(huge_page_bytes, mapped_size, start_, free_size);
  ::munmap(mapping, mapped_size + huge_page_bytes - free_size);
  ::munmap(get_slots<char>() + mapped_size, free_size - mapped_size);
  ::madvise(start_, mapped_size, MADV_HUGEPAGE);
  allocation_ = {start_, Deleter{mapped_size}};
}

void TableMemory::enlarge(std::size_t size) {
  TableMemory larger(size);
  if (size_ < huge_page_bytes) {
    std::copy_n(get_slots<char>(), size_, larger.get_slots<char>());
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-vararg)
  } else if (::mremap(start_, allocation_.get_deleter().mapped_size,
                      larger.allocation_.get_deleter().mapped_size, MREMAP_MAYMOVE | MREMAP_FIXED,
                      larger.start_) == MAP_FAILED) {
    throw std::bad_alloc();
  } else {
    std::ignore = allocation_.release();
  }
  *this = std::move(larger);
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
