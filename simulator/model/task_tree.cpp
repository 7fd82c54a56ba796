#include "model/task_tree.hpp"

#include <fmt/format.h>

#include <deque>
#include <numeric>
#include <stdexcept>

#include "tree.hpp"

namespace lifeline::detail::simulator {

TaskTree::TaskTree(const uts::TreeParameters& parameters) {
  const uts::Tree tree(parameters);
  root_child_count_ = tree.get_child_count(tree.get_root());
  std::uint64_t next_child = std::uint64_t{1} + root_child_count_;
  child_counts_.push_back(0);
  first_children_.push_back(static_cast<std::uint32_t>(next_child));
  std::deque<std::pair<uts::TreeNode, std::uint32_t>> parents{{tree.get_root(), root_child_count_}};
  for (; !parents.empty(); parents.pop_front()) {
    const auto [parent, sibling_count] = parents.front();
    for (std::uint32_t index = 0; index < sibling_count; ++index) {
      const uts::TreeNode node = tree.get_child(parent, index);
      const std::uint32_t child_count = tree.get_child_count(node);
      if (child_count > UINT8_MAX || next_child + child_count > max_task_count) {
        throw std::runtime_error(fmt::format(
            "the tree has more than {} tasks, or a task with over {} children", max_task_count, UINT8_MAX));
      }
      if (child_counts_.size() % block_size == 0) {
        first_children_.push_back(static_cast<std::uint32_t>(next_child));
      }
      child_counts_.push_back(static_cast<std::uint8_t>(child_count));
      next_child += child_count;
      if (child_count > 0) {
        parents.emplace_back(node, child_count);
      }
    }
  }
}

TaskRange TaskTree::get_children(std::uint32_t task) const {
  if (task == 0) {
    return {1, std::uint64_t{1} + root_child_count_};
  }
  if (child_counts_[task] == 0) {
    return {};
  }
  const auto position = child_counts_.begin() + task;
  const std::uint64_t begin =
      std::accumulate(position - (task % block_size), position, first_children_[task / block_size]);
  return {begin, begin + *position};
}

}  // namespace lifeline::detail::simulator
