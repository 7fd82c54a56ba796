// The fast path of a Fold whose states are trivially copyable (journal/fold.md).
#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "lifeline/detail/program.hpp"
#include "lifeline/skeletons/fold_result.hpp"

namespace lifeline::detail {

/// Folds subtrees by plain recursion. When it must stop, each level saves its frame as it returns.
template <typename Frame, typename Evaluator>
class FoldRecursion {
 public:
  using State = decltype(Frame::state);
  using Operation = decltype(Frame::operation);
  using Value = decltype(Frame::total);

  /// `saved_frames` must outlive this object.
  FoldRecursion(Evaluator evaluator, const YieldCondition& condition, std::vector<Frame>& saved_frames)
      : evaluator_(evaluator),
        signal_(condition.signal),
        expected_signal_(condition.expected_signal),
        min_stack_address_(get_stack_address() - max_stack_size),
        saved_frames_(&saved_frames) {}

  /// Adds the remaining children of `frame` to its total, while `task_count` is below `task_limit`. Returns
  /// false if it stops early, and then appends the unfinished descendants to `saved_frames`, the deepest
  /// first.
  bool fold_children(Frame& frame, std::uint64_t& task_count, std::uint64_t task_limit) {
    State child{};
    if (!evaluator_.make_next_child(frame.state, child)) {
      return true;
    }
    const std::uint64_t remaining_count =
        fold_level(frame.state, child, frame.operation, frame.total, task_limit - task_count);
    task_count = task_limit - unused_count_ - (remaining_count == interrupted ? 0 : remaining_count);
    return remaining_count != interrupted;
  }

 private:
  static constexpr std::uint64_t interrupted = UINT64_MAX;
  static constexpr std::uintptr_t max_stack_size = std::uintptr_t{256} << 10U;

  [[gnu::always_inline]] static std::uintptr_t get_stack_address() {
    return reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  }

  /// `child` is the next child of `state`. Takes and returns the number of further states that may begin, so
  /// that it stays in a register. A leaf costs no call. Without `flatten`, the compiler does not inline the
  /// members of the space, since they have several callers.
  [[gnu::flatten]] std::uint64_t fold_level(State& state, State& child, const Operation& operation,
                                            Value& total, std::uint64_t remaining_count) {
    if (get_stack_address() < min_stack_address_) [[unlikely]] {
      unused_count_ += std::exchange(remaining_count, 1) - 1;
    }
    do {
      --remaining_count;
      auto key = evaluator_.get_key(child);
      if (std::optional<Value> value = evaluator_.find_value(key)) {
        operation.combine(total, std::move(*value));
        if (remaining_count == 0) {
          return interrupted;
        }
        continue;
      }
      const Operation child_operation = evaluator_.get_operation(child);
      Value child_total = evaluator_.get_initial_value(child);
      // Relaxed, as in BagContext::should_yield.
      if (remaining_count == 0 || signal_->load(std::memory_order_relaxed) != expected_signal_) [[unlikely]] {
        unused_count_ += remaining_count;
        return save_frame({child, child_operation, std::move(child_total), std::move(key)});
      }
      if (State grandchild{}; evaluator_.make_next_child(child, grandchild)) {
        remaining_count = fold_level(child, grandchild, child_operation, child_total, remaining_count);
        if (remaining_count == interrupted) [[unlikely]] {
          return save_frame({child, child_operation, std::move(child_total), std::move(key)});
        }
      }
      Value value = finish_fold(child_operation, std::move(child_total));
      evaluator_.memoize_value(key, value);
      operation.combine(total, std::move(value));
    } while (evaluator_.make_next_child(state, child));
    return remaining_count;
  }

  [[gnu::noinline, gnu::cold]] std::uint64_t save_frame(Frame frame) {
    saved_frames_->push_back(std::move(frame));
    return interrupted;
  }

  Evaluator evaluator_;
  const std::atomic<std::uint32_t>* signal_;
  std::uint32_t expected_signal_;
  std::uintptr_t min_stack_address_;
  std::vector<Frame>* saved_frames_;
  std::uint64_t unused_count_ = 0;  ///< The part of the task limit that an interruption has left.
};

}  // namespace lifeline::detail
