// The traversal of a Fold.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <iterator>
#include <optional>
#include <span>
#include <vector>

#include "lifeline/skeletons/fold_recursion.hpp"
#include "lifeline/task_bag.hpp"

namespace lifeline::detail {

/// The TaskBag of a Fold: a path of states, each with the total of its completed children.
///
/// The *inner* frames at the top are those of the plain recursion. Between two batches, the oldest ones
/// become *outer* frames, which have an id and make a few children in advance. Only those are split. An outer
/// frame that ends with all its parts passes its value down, and any other goes to the FoldResult as a
/// record.
template <typename State, typename Operation, typename Value, typename MemoKey>
class FoldStack {
 public:
  struct InnerFrame {
    State state{};
    Operation operation{};
    Value total{};
    MemoKey key{};
  };

  FoldStack() = default;

  explicit FoldStack(State root) { outer_frames_.emplace_back().children.push_back({std::move(root), 0}); }

  /// One path is one entry, so that no spill cuts a deep one into records.
  [[nodiscard]] std::size_t size() const { return outer_frames_.empty() ? 0 : 1; }

  /// A task is one state, also if its value is memoized.
  template <typename Search>
  std::uint64_t process(const Search& search, BagContext<Search>& context) {
    const auto evaluator = search.make_evaluator(context);
    std::uint64_t task_count = 0;
    // A stolen cursor first makes its children, so that it does not wait for a long first one.
    if (!is_stolen_cursor()) {
      do {
        advance_top_frame(evaluator, context, task_count);
      } while (!outer_frames_.empty() && !context.should_yield(task_count));
    }
    prepare_shares(evaluator);
    running_state_ = nullptr;
    return task_count;
  }

  /// Gives away the cursor and half of the waiting children of the oldest frame that has any.
  FoldStack split() {
    FoldStack share;
    const auto frames = std::span(outer_frames_).subspan(first_open_index_);
    const auto frame = std::ranges::find_if(frames, &OuterFrame::is_open);
    if (frame == frames.end()) {
      return share;
    }
    const bool has_other_tasks =
        has_inner_frames() || std::any_of(std::next(frame), frames.end(), std::mem_fn(&OuterFrame::is_open));
    const std::size_t child_count = (frame->children.size() + (has_other_tasks ? 1 : 0)) / 2;
    if (has_other_tasks || child_count > 0 || (frame->cursor && !frame->children.empty())) {
      share.outer_frames_.push_back(frame->take_share(child_count));
    }
    return share;
  }

  void merge(FoldStack other) {
    if (outer_frames_.empty()) {
      *this = std::move(other);
      return;
    }
    for (FoldStack* const stack : {this, &other}) {
      while (stack->has_inner_frames()) {
        stack->convert_oldest_inner_frame();
      }
    }
    std::ranges::move(other.outer_frames_, std::back_inserter(outer_frames_));
  }

  /// During process(), or after it has thrown: the state whose member is running, if any.
  [[nodiscard]] const State* get_running_task() const { return running_state_; }

  void encode(Encoder& encoder) const {
    encoder.write(outer_frames_);
    encoder.write(inner_part_index_);
    encoder.write_length(inner_end_ - inner_begin_);
    for (std::size_t index = inner_begin_; index < inner_end_; ++index) {
      encoder.write(slots_[index]);
    }
  }

  void decode(Decoder& decoder) {
    *this = {};
    decoder.read_into(outer_frames_);
    decoder.read_into(inner_part_index_);
    for (inner_end_ = decoder.read_length(); slots_.size() < inner_end_;) {
      decoder.read_into(slots_.emplace_back());
    }
  }

 private:
  using Record = FrameRecord<Operation, Value>;

  /// So many children wait in a bag, if it has them, so that one batch can serve several thieves.
  static constexpr std::size_t min_waiting_child_count = 4;
  static constexpr std::size_t max_scanned_frame_count = 64;
  static constexpr std::size_t max_recursive_frame_size = 256;
  static constexpr std::uint16_t max_batch_size = 1024;
  static constexpr std::chrono::microseconds max_preparation_duration{200};

  struct WaitingChild {
    State state{};
    std::uint64_t part_index = 0;
  };

  struct OuterFrame {
    FrameId id{};
    Record record{};
    MemoKey key{};
    std::vector<WaitingChild> children{};
    std::optional<State> cursor{};  ///< The state, while it may have further children. One bag has it.
    std::uint64_t next_part_index = 0;
    /// The number of children to make at once. It grows while the cursor passes from thief to thief, so that
    /// a state with many small subtrees does not cost one steal for each.
    std::uint16_t batch_size = 1;

    [[nodiscard]] bool is_open() const { return cursor || !children.empty(); }

    OuterFrame take_share(std::size_t child_count) {
      const auto begin = children.end() - static_cast<std::ptrdiff_t>(child_count);
      OuterFrame share{.id = id,
                       .record = {.header = record.header},
                       .children = {std::make_move_iterator(begin), std::make_move_iterator(children.end())},
                       .cursor = std::exchange(cursor, std::nullopt),
                       .next_part_index = next_part_index,
                       .batch_size = std::min<std::uint16_t>(4 * batch_size, max_batch_size)};
      children.erase(begin, children.end());
      return share;
    }
  };

  [[nodiscard]] bool has_inner_frames() const { return inner_begin_ < inner_end_; }

  [[nodiscard]] bool is_stolen_cursor() const {
    const OuterFrame& frame = outer_frames_.front();
    return outer_frames_.size() == 1 && !has_inner_frames() && frame.cursor && frame.children.size() < 2 &&
           frame.batch_size > 1;
  }

  /// Completes a frame that has its state. Returns false if `total` is already the memoized value.
  bool begin_frame(const auto& evaluator, InnerFrame& frame) {
    running_state_ = &frame.state;
    frame.key = evaluator.get_key(frame.state);
    std::optional<Value> value = evaluator.find_value(frame.key);
    if (!value) {
      frame.operation = evaluator.get_operation(frame.state);
    }
    frame.total = value ? std::move(*value) : evaluator.get_initial_value(frame.state);
    return !value;
  }

  /// Starts the next child of the top frame, or ends that frame.
  void advance_inner_frame(const auto& evaluator, std::uint64_t& task_count) {
    if (inner_end_ == slots_.size()) {
      slots_.emplace_back();
    }
    InnerFrame& frame = slots_[inner_end_ - 1];
    InnerFrame& child = slots_[inner_end_];
    running_state_ = &frame.state;
    if (!evaluator.make_next_child(frame.state, child.state)) {
      return end_inner_frame(evaluator);
    }
    ++task_count;
    if (begin_frame(evaluator, child)) {
      ++inner_end_;
    } else {
      frame.operation.combine(frame.total, std::move(child.total));
    }
  }

  /// Ends the top frame, or pushes the descendants at which the recursion has stopped.
  void recurse_from_inner_frame(const auto& evaluator, const YieldCondition& condition,
                                std::uint64_t& task_count) {
    running_state_ = nullptr;
    FoldRecursion recursion(evaluator, condition, saved_frames_);
    if (recursion.fold_children(slots_[inner_end_ - 1], task_count, condition.task_limit)) {
      return end_inner_frame(evaluator);
    }
    slots_.resize(std::max(slots_.size(), inner_end_ + saved_frames_.size()));
    for (; !saved_frames_.empty(); saved_frames_.pop_back()) {
      slots_[inner_end_++] = std::move(saved_frames_.back());
    }
  }

  void end_inner_frame(const auto& evaluator) {
    InnerFrame& frame = slots_[--inner_end_];
    Value value = finish_fold(frame.operation, std::move(frame.total));
    evaluator.memoize_value(frame.key, value);
    if (has_inner_frames()) {
      InnerFrame& parent = slots_[inner_end_ - 1];
      parent.operation.combine(parent.total, std::move(value));
    } else {
      inner_begin_ = inner_end_ = 0;
      outer_frames_.back().record.add_part(std::move(value));
    }
  }

  /// The recursion reuses no memory of states, and does not tell which one has failed, as `replay` needs.
  template <typename Search>
  void advance_top_frame(const auto& evaluator, BagContext<Search>& context, std::uint64_t& task_count) {
    if (!has_inner_frames()) {
      return advance_outer_frame(evaluator, context.get_result(), task_count);
    }
    if constexpr (std::is_trivially_copyable_v<State> && sizeof(InnerFrame) <= max_recursive_frame_size) {
      if (const YieldCondition& condition = context.get_yield_condition();
          condition.task_limit > task_count + 1) {
        return recurse_from_inner_frame(evaluator, condition, task_count);
      }
    }
    advance_inner_frame(evaluator, task_count);
  }

  /// Starts the next child of the top frame, or ends that frame.
  void advance_outer_frame(const auto& evaluator, auto& result, std::uint64_t& task_count) {
    OuterFrame& frame = outer_frames_.back();
    if (slots_.empty()) {
      slots_.emplace_back();
    }
    InnerFrame& child = slots_.front();
    if (!frame.children.empty()) {
      child.state = std::move(frame.children.back().state);
      inner_part_index_ = frame.children.back().part_index;
      frame.children.pop_back();
    } else if (make_outer_child(evaluator, frame, child.state)) {
      inner_part_index_ = frame.next_part_index - 1;
    } else {
      return end_outer_frame(evaluator, result);
    }
    ++task_count;
    if (begin_frame(evaluator, child)) {
      inner_end_ = 1;
    } else {
      frame.record.add_part(std::move(child.total));
    }
  }

  bool make_outer_child(const auto& evaluator, OuterFrame& frame, State& child) {
    if (!frame.cursor) {
      return false;
    }
    running_state_ = &*frame.cursor;
    if (evaluator.make_next_child(*frame.cursor, child)) {
      ++frame.next_part_index;
      return true;
    }
    running_state_ = nullptr;
    frame.cursor.reset();
    frame.record.part_count = frame.next_part_index;
    return false;
  }

  /// A share lacks the initial value, so a complete frame is none, and lies on its parent.
  void end_outer_frame(const auto& evaluator, auto& result) {
    running_state_ = nullptr;
    OuterFrame frame = std::move(outer_frames_.back());
    outer_frames_.pop_back();
    first_open_index_ = std::min(first_open_index_, outer_frames_.size());
    if (frame.record.is_complete()) {
      Value value = frame.record.take_value();
      evaluator.memoize_value(frame.key, value);
      outer_frames_.back().record.add_part(std::move(value));
    } else if (frame.record.included_part_count > 0 || frame.record.part_count > 0) {
      // An empty record could arrive after its frame was reduced, and would then stay.
      result.add_record(frame.id, std::move(frame.record));
    }
  }

  /// The total so far becomes part 0, and the running child part 1.
  void convert_oldest_inner_frame() {
    // A slot becomes the `child` of user code, so it must not hold a moved-from state.
    InnerFrame inner = std::exchange(slots_[inner_begin_++], {});
    const FrameId parent_id = outer_frames_.back().id;
    OuterFrame& frame = outer_frames_.emplace_back();
    frame.id = parent_id.make_child_id(std::exchange(inner_part_index_, 1));
    frame.record.header = {parent_id, std::move(inner.operation)};
    frame.record.add_part(std::move(inner.total));
    frame.key = std::move(inner.key);
    frame.cursor = std::move(inner.state);
    frame.next_part_index = has_inner_frames() ? 2 : 1;
    if (!has_inner_frames()) {
      inner_begin_ = inner_end_ = 0;
    }
  }

  /// Makes the next children of the oldest frames. Most cursors have none left, and split() cannot tell.
  void prepare_shares(const auto& evaluator) {
    const auto deadline = std::chrono::steady_clock::now() + max_preparation_duration;
    std::size_t child_count = 0;
    for (std::size_t index = first_open_index_;
         child_count < min_waiting_child_count && index < first_open_index_ + max_scanned_frame_count &&
         (index < outer_frames_.size() || has_inner_frames());
         ++index) {
      if (index == outer_frames_.size()) {
        convert_oldest_inner_frame();
      }
      OuterFrame& frame = outer_frames_[index];
      const std::size_t limit =
          std::max<std::size_t>(min_waiting_child_count - child_count, frame.batch_size);
      frame.batch_size = std::max<std::uint16_t>(frame.batch_size / 2, 1);
      while (frame.cursor && frame.children.size() < limit) {
        if (child_count + frame.children.size() >= 2 && std::chrono::steady_clock::now() >= deadline) {
          return;
        }
        if (State child{}; make_outer_child(evaluator, frame, child)) {
          frame.children.push_back({std::move(child), frame.next_part_index - 1});
        }
      }
      child_count += frame.children.size();
      first_open_index_ += child_count == 0 ? 1 : 0;
    }
  }

  std::vector<OuterFrame> outer_frames_;
  std::size_t first_open_index_ = 0;  ///< No earlier outer frame has a cursor or a waiting child.
  /// Those from `inner_begin_` to `inner_end_` are the inner frames. The others keep their memory.
  std::vector<InnerFrame> slots_;
  std::vector<InnerFrame> saved_frames_;  ///< Empty outside the recursion.
  std::size_t inner_begin_ = 0;
  std::size_t inner_end_ = 0;
  std::uint64_t inner_part_index_ = 0;             ///< Of the oldest inner frame, in the top outer frame.
  const State* volatile running_state_ = nullptr;  ///< Volatile, since a crash handler reads it.
};

}  // namespace lifeline::detail
