#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "os/heap_blocks.hpp"

namespace lifeline::detail {

/// Notes the memory that the program has allocated before the runtime starts, in which no thread of the
/// runtime writes. The exception is the block that contains `runtime_object`. The program's stack
/// frames are above `runtime_frame`.
void record_initial_memory(const void* runtime_object, const void* runtime_frame);

/// Finds that memory by any address inside it. The bytes of a later block would often resemble such an
/// address, and lead to the runtime's.
class InitialMemory {
 public:
  /// `heap` must outlive this object.
  explicit InitialMemory(const HeapBlocks& heap) : heap_(&heap) {}

  /// Returns the block that contains `address`, or ends there, if it is still allocated.
  [[nodiscard]] std::optional<BytesView> find_block(std::uintptr_t address);

  /// Returns the frames of `main` and its callees up to the runtime, if they contain `address`.
  [[nodiscard]] static std::optional<BytesView> find_stack(std::uintptr_t address);

  /// Whether `address` is in an anonymous mapping beside the main heap, and belongs to no loaded object.
  [[nodiscard]] static bool is_in_mapping(std::uintptr_t address);

 private:
  [[nodiscard]] std::optional<std::uintptr_t> find_mapped_block_start(std::uintptr_t address);

  const HeapBlocks* heap_;
  std::map<std::uintptr_t, std::vector<std::uintptr_t>> block_starts_by_mapping_;
};

}  // namespace lifeline::detail
