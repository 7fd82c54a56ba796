#include "searches.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cpu_time.hpp"

namespace uts {
namespace {

/// Adds the first child of `frame` to `statistics`, and returns its children, which may be an empty interval.
Frame visit_first_child(const Tree& tree, const Frame& frame, TreeStatistics& statistics) {
  const TreeNode node = frame.child_depth == 0
                            ? tree.get_root()
                            : tree.get_child({frame.state, frame.child_depth - 1}, frame.child_begin);
  const std::uint32_t child_count = tree.get_child_count(node);
  tree.check_depth(node.depth);
  statistics.combine(get_node_statistics(node, child_count));
  return {.state = node.state, .child_depth = node.depth + 1, .child_end = child_count};
}

/// Spawns one task for each child. Larger intervals than `max_task_count` are divided evenly, to bound
/// memory.
void spawn_children(const Frame& frame, lifeline::Context<TimedSearch>& context) {
  constexpr std::uint32_t max_task_count = 4096;
  const std::uint32_t interval_size = (frame.child_end - frame.child_begin) / max_task_count + 1;
  for (std::uint32_t begin = frame.child_begin; begin < frame.child_end; begin += interval_size) {
    context.spawn({frame.state, frame.child_depth, begin, std::min(begin + interval_size, frame.child_end)});
  }
}

}  // namespace

TreeReport make_report(const TreeStatistics& statistics) {
  return {statistics.task_count, statistics.leaf_count, statistics.max_depth,
          fmt::format("{:016x}", statistics.checksum)};
}

std::uint64_t FrameBag::process(const BatchedSearch& search, lifeline::BagContext<BatchedSearch>& context) {
  TreeStatistics statistics;
  // No other task exists while the root frame does.
  if (stack_.get_frame(0).child_depth == 0) {
    stack_.set_size(0);
    if (const Frame children = visit_first_child(search.tree, root_frame, statistics);
        children.child_end > 0) {
      stack_.push_frame(children);
    }
  } else {
    do {
      expand_frames(search.kernel, search.tree, stack_, statistics);
      search.tree.check_depth(statistics.max_depth);
    } while (stack_.get_size() > 0 && !context.should_yield(statistics.task_count));
  }
  context.get_result().combine(statistics);
  return statistics.task_count;
}

FrameBag BatchedSearch::make_root_bag() {
  FrameStack stack;
  stack.push_frame(root_frame);
  return FrameBag(std::move(stack));
}

void TimedSearch::execute(const Task& task, lifeline::Context<TimedSearch>& context) const {
  const CpuTimeScope cpu_time_scope(task_duration);
  const Frame children = visit_first_child(tree, task, context.get_result());
  spawn_children({task.state, task.child_depth, task.child_begin + 1, task.child_end}, context);
  spawn_children(children, context);
}

}  // namespace uts
