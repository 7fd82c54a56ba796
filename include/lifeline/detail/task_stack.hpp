#pragma once

#include <algorithm>
#include <iterator>
#include <span>
#include <vector>

#include "lifeline/context.hpp"

namespace lifeline::detail {

/// The TaskBag that implements the simple interface.
template <typename Search>
class TaskStack {
 public:
  using Task = typename Search::Task;
  using Result = typename Search::Result;

  TaskStack() = default;
  explicit TaskStack(std::vector<Task> tasks) : slots_(std::move(tasks)), size_(slots_.size()) {}

  [[nodiscard]] std::size_t size() const { return size_; }

  std::uint64_t process(const Search& search, BagContext<Search>& context) {
    if constexpr (std::is_trivially_copyable_v<Result> && sizeof(Result) <= 64) {
      Result result = context.get_result();  // A local copy can stay in registers.
      const std::uint64_t task_count = execute_tasks(search, context, result);
      context.get_result() = result;
      return task_count;
    } else {
      return execute_tasks(search, context, context.get_result());
    }
  }

  /// Removes every second task. Subtrees shrink towards the top, so a contiguous half would be no fair share.
  TaskStack split() {
    std::vector<Task> share;
    share.reserve(size_ / 2);
    std::size_t kept_count = size_ % 2;
    for (std::size_t index = size_ % 2; index < size_; index += 2) {
      share.push_back(std::move(slots_[index]));
      slots_[kept_count++] = std::move(slots_[index + 1]);
    }
    size_ = kept_count;
    return TaskStack(std::move(share));
  }

  TaskStack split_top(std::size_t count) {
    size_ -= count;
    const auto first = std::make_move_iterator(slots_.data() + size_);
    return TaskStack(std::vector<Task>(first, first + static_cast<std::ptrdiff_t>(count)));
  }

  void merge(TaskStack other) {
    slots_.resize(std::max(slots_.size(), size_ + other.size_));
    std::move(other.slots_.data(), other.slots_.data() + other.size_, slots_.data() + size_);
    size_ += other.size_;
  }

  [[nodiscard]] std::uint64_t get_priority() const
    requires requires(const Task& task) { task.get_priority(); }
  {
    return slots_[size_ - 1].get_priority();
  }

  void encode(Encoder& encoder) const { encoder.write_elements(std::span(slots_.data(), size_)); }

  void decode(Decoder& decoder) {
    decoder.read_into(slots_);
    size_ = slots_.size();
  }

 private:
  [[gnu::always_inline]] std::uint64_t execute_tasks(const Search& search,
                                                     const BagContext<Search> bag_context, Result& result) {
    Context<Search> context(slots_, size_, result, bag_context);
    std::uint64_t task_count = 0;
    do {
      Task task = std::move(*--context.top_);
      const std::ptrdiff_t first_child_index = context.top_ - context.base_;
      if constexpr (requires { search.execute(std::move(task), context); }) {
        search.execute(std::move(task), context);
      } else {
        search.execute(task, context);
      }
      if constexpr (requires { requires Search::preserves_spawn_order; }) {
        std::reverse(context.base_ + first_child_index, context.top_);
      }
      ++task_count;
    } while (context.top_ != context.base_ && !bag_context.should_yield(task_count));
    size_ = static_cast<std::size_t>(context.top_ - context.base_);
    return task_count;
  }

  std::vector<Task> slots_;  ///< The first `size_` slots hold tasks, and the last of those runs next.
  std::size_t size_ = 0;
};

}  // namespace lifeline::detail
