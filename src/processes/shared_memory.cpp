#include "processes/shared_memory.hpp"

#include <sys/mman.h>

namespace lifeline::detail {

SharedMemory::SharedMemory()
    : file_(require_success(::memfd_create("lifeline", MFD_CLOEXEC), "memfd_create")), is_writable_(true) {}

std::shared_ptr<void> SharedMemory::map_range(std::size_t offset, std::size_t size) const {
  if (is_writable_) {
    require_success(::ftruncate(get_descriptor(), static_cast<off_t>(offset + size)), "ftruncate");
  }
  void* const address = ::mmap(nullptr, size, is_writable_ ? PROT_READ | PROT_WRITE : PROT_READ, MAP_SHARED,
                               get_descriptor(), static_cast<off_t>(offset));
  require_success(address == MAP_FAILED ? -1 : 0, "mmap");
  return {address, [size](void* mapping) { ::munmap(mapping, size); }};
}

BoundCell& SharedBoundCells::get_cell(std::size_t index) {
  constexpr std::size_t segment_size = std::size_t{64} << 10U;
  constexpr std::size_t segment_cell_count = segment_size / sizeof(BoundCell);
  static_assert(BoundCell::is_always_lock_free);
  while (segments_.size() <= index / segment_cell_count) {
    segments_.push_back(memory_.map_range(segments_.size() * segment_size, segment_size));
  }
  return static_cast<BoundCell*>(segments_[index / segment_cell_count].get())[index % segment_cell_count];
}

}  // namespace lifeline::detail
