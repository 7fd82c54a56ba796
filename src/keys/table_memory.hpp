#pragma once

#include <cstddef>
#include <memory>

namespace lifeline::detail {

/// A table of up to this size is rehashed in less than a millisecond.
inline constexpr std::size_t max_small_table_bytes = std::size_t{256} << 10U;

/// The zeroed memory of a hash table, aligned to a cache line. A large one has huge pages, without which most
/// lookups would also miss the TLB.
class TableMemory {
 public:
  TableMemory() = default;
  /// Throws std::bad_alloc.
  explicit TableMemory(std::size_t size);

  template <typename Slot>
  [[nodiscard]] Slot* get_slots() const {
    return static_cast<Slot*>(start_);
  }

  /// Keeps the contents. A large table keeps its pages too, so only the new ones are zeroed.
  void enlarge(std::size_t size);

  /// States that the first `size` bytes are not used again. Returns their whole huge pages to the system, so
  /// that a rehash needs little more memory than the new table.
  void release_prefix(std::size_t size);

 private:
  struct Deleter {
    std::size_t mapped_size;  ///< 0 for memory from the heap.
    void operator()(void* allocation) const;
  };

  std::unique_ptr<void, Deleter> allocation_;
  void* start_ = nullptr;
  std::size_t size_ = 0;
  std::size_t released_size_ = 0;
};

}  // namespace lifeline::detail
