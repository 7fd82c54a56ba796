#pragma once

#include <memory>
#include <vector>

#include "lifeline/detail/object_access.hpp"
#include "processes/owned_descriptor.hpp"

namespace lifeline::detail {

/// Memory that a node writes and its worker processes read. They cannot damage it.
class SharedMemory {
 public:
  /// For the node. It is empty, and grows with map_range().
  SharedMemory();

  /// For a process that has received get_descriptor(). A worker writes only memory of its template.
  explicit SharedMemory(OwnedDescriptor file, bool is_writable = false)
      : file_(std::move(file)), is_writable_(is_writable) {}

  [[nodiscard]] int get_descriptor() const { return file_.get_number(); }

  /// `offset` is a multiple of the page size. In the node, it must lie behind all earlier ranges.
  [[nodiscard]] std::shared_ptr<void> map_range(std::size_t offset, std::size_t size) const;

 private:
  OwnedDescriptor file_;
  bool is_writable_ = false;
};

/// The cached bounds of one worker process.
class SharedBoundCells {
 public:
  SharedBoundCells() = default;
  explicit SharedBoundCells(OwnedDescriptor file) : memory_(std::move(file)) {}

  [[nodiscard]] int get_descriptor() const { return memory_.get_descriptor(); }

  /// A cell keeps its address. A worker process may get only a cell that its node has got.
  BoundCell& get_cell(std::size_t index);

 private:
  SharedMemory memory_;
  std::vector<std::shared_ptr<void>> segments_;
};

}  // namespace lifeline::detail
