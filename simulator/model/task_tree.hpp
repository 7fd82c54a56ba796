#pragma once

#include <cstdint>
#include <vector>

#include "model/workload.hpp"
#include "parameters.hpp"

namespace lifeline::detail::simulator {

/// The shape of a UTS tree, in about one byte per task. Tasks are numbered in breadth-first order, so they
/// form the same range as those of a Workload, and have the same result.
class TaskTree {
 public:
  static constexpr std::uint64_t max_task_count = UINT32_MAX;

  /// Hashes the whole tree. Throws std::runtime_error if it has more than `max_task_count` tasks, or if a
  /// task other than the root has more than 255 children.
  explicit TaskTree(const uts::TreeParameters& parameters);

  [[nodiscard]] std::uint64_t get_task_count() const { return child_counts_.size(); }
  [[nodiscard]] TaskRange get_children(std::uint32_t task) const;

 private:
  static constexpr std::uint32_t block_size = 32;

  std::uint32_t root_child_count_ = 0;
  std::vector<std::uint8_t> child_counts_;     ///< By task. 0 for the root.
  std::vector<std::uint32_t> first_children_;  ///< Of every `block_size`th task.
};

}  // namespace lifeline::detail::simulator
