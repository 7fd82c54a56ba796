// The depth-first traversal that all skeletons share.
#pragma once

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "lifeline/task_bag.hpp"

namespace lifeline::detail {

/// A position in the sequential search order: the concatenated prefix codes of the child indices on the path
/// from the root, left-aligned and truncated to 64 bits. An earlier position never has greater `bits`.
struct OrderKey {
  std::uint64_t bits = 0;
  std::uint8_t length = 0;  ///< 0 only for the root.

  /// The codes of the indices 0, 1, 2, 3 are 0, 100, 101, 11000.
  [[nodiscard]] OrderKey get_child_key(std::uint32_t child_index) const {
    if (length >= 64) {
      return *this;
    }
    const std::uint64_t ordinal = std::uint64_t{std::min(child_index, 1U << 31U)} + 1;
    const unsigned width = std::bit_width(ordinal) - 1;
    const std::uint64_t base = std::uint64_t{1} << width;
    const std::uint64_t code = (base - 1) * 2 * base + (ordinal - base);
    return {bits | code << (63 - 2 * width) >> length, static_cast<std::uint8_t>(length + 2 * width + 1)};
  }
};

struct NoSummary {
  void combine(const NoSummary& /*other*/) {}
};

/// The TaskBag of the skeletons: a stack of states, each with the children that it has not produced yet.
/// Frames do not refer to each other, so any subsequence is a valid stack. Slots above the top are kept, so
/// that states reuse their memory.
///
/// A `Summary`, such as the best value found, is copied to every part of a split and combined on a merge.
template <typename State, bool IsOrdered, typename Summary = NoSummary>
class FrameStack {
 public:
  using LifelineAdapter = void;

  struct Frame {
    State state{};
    OrderKey key{};
    std::uint32_t child_count = 0;
    /// The number of children to produce at once. It grows while the frame passes from thief to thief, so
    /// that a state with many small subtrees does not cost one steal for each.
    std::uint16_t batch_size = 1;
    bool is_visited = false;
  };

  using QueueEntry = Frame;

  FrameStack() = default;
  explicit FrameStack(State root) { push_frame({.state = std::move(root)}); }

  [[nodiscard]] std::size_t size() const { return size_; }

  [[nodiscard]] std::uint64_t get_priority() const
    requires IsOrdered
  {
    return get_top().key.get_child_key(get_top().child_count).bits;
  }

  /// Calls `visitor.visit(state)` once for each state, and `visitor.make_next_child(parent, child)` until it
  /// returns false. If `IsOrdered`, `visitor.begin_search(root)` precedes the root's visit. A task is one
  /// visit.
  template <typename Search>
  std::uint64_t process(const auto& search, BagContext<Search>& context) {
    running_state_ = nullptr;
    return search.call_with_visitor(context, summary_,
                                    [&](auto visitor) { return this->run_visitor(visitor, context); });
  }

  /// Like process(), but offers each visited state to `queue`, which is a BestFirstBag.
  template <typename Search>
  std::uint64_t process(const Search& search, BagContext<Search>& context, auto& queue) {
    running_state_ = nullptr;
    auto visitor = search.make_visitor(context, summary_);
    std::uint64_t task_count = 0;
    do {
      if (get_top().is_visited) {
        expand_top(visitor);
      } else {
        ++task_count;
        visit_top(visitor, queue);
      }
    } while (size_ > 0 && !context.should_yield(task_count));
    if (size_ == 1 && get_top().is_visited) {
      expand_top(visitor);
    }
    return task_count;
  }

  std::uint64_t run_visitor(auto& visitor, const auto& context) {
    std::uint64_t task_count = 0;
    do {
      // The inner loop keeps the stack in registers, and ends when it needs more slots or a batch.
      Frame* end = get_top_with_free_slot() + 1;
      Frame* const base = frames_.data();
      Frame* const slots_end = base + frames_.size();
      bool needs_batch = false;
      do {
        Frame& top = end[-1];
        running_state_ = &top.state;
        if (!top.is_visited) {
          top.is_visited = true;
          ++task_count;
          if (IsOrdered && top.key.length == 0) [[unlikely]] {
            visitor.begin_search(std::as_const(top.state));
          }
          visitor.visit(std::as_const(top.state));
        } else if (top.batch_size > 1) [[unlikely]] {
          needs_batch = true;
          break;
        }
        if (make_child(visitor, top, *end)) {
          if (++end == slots_end) [[unlikely]] {
            break;
          }
        } else if (--end == base) [[unlikely]] {
          break;
        }
      } while (!context.should_yield(task_count) && !is_interrupted(visitor));
      size_ = static_cast<std::size_t>(end - base);
      if (needs_batch) {
        push_children(visitor);
      }
    } while (size_ > 0 && !context.should_yield(task_count) && !is_interrupted(visitor));
    // A single frame cannot be split, so a state whose children are all leaves would stay with one worker.
    if (size_ == 1 && get_top().is_visited) {
      expand_top(visitor);
    }
    return task_count;
  }

  /// Calls `visit_frame` for each frame, from the bottom, until it returns false.
  bool visit_frames(const auto& visit_frame) const {
    return std::all_of(frames_.data(), frames_.data() + size_, visit_frame);
  }

  /// During process(), or after it has thrown: the state that is being visited or is making a child.
  [[nodiscard]] const State* get_running_task() const { return running_state_; }

  /// Gives away every second frame. Both stacks then continue next to the current position of the search,
  /// and turn to later subtrees only when the earlier ones are done.
  FrameStack split() {
    FrameStack share = make_empty_share();
    std::size_t kept_count = 0;
    for (std::size_t index = 0; index < size_; ++index) {
      if (index % 2 == 0 && index + 1 < size_) {
        share.push_frame(std::move(frames_[index]));
      } else if (kept_count++ != index) {
        frames_[kept_count - 1] = std::move(frames_[index]);
      }
    }
    size_ = kept_count;
    drop_free_slots();
    if (share.size_ > 0 && share.frames_[0].is_visited) {
      std::uint16_t& batch_size = share.frames_[0].batch_size;
      batch_size = std::min<std::uint16_t>(4 * batch_size, max_batch_size);
    }
    return share;
  }

  FrameStack split_top(std::size_t count) {
    FrameStack top = make_empty_share();
    size_ -= count;
    for (std::size_t index = 0; index < count; ++index) {
      top.push_frame(std::move(frames_[size_ + index]));
    }
    drop_free_slots();
    return top;
  }

  void merge(FrameStack other) {
    summary_.combine(other.summary_);
    for (std::size_t index = 0; index < other.size_; ++index) {
      push_frame(std::move(other.frames_[index]));
    }
  }

  void encode(Encoder& encoder) const {
    encoder.write(summary_);
    encoder.write_length(size_);
    for (std::size_t index = 0; index < size_; ++index) {
      encoder.write(frames_[index]);
    }
  }

  void decode(Decoder& decoder) {
    decoder.read_into(summary_);
    size_ = 0;
    for (std::uint64_t remaining_count = decoder.read_length(); remaining_count > 0; --remaining_count) {
      push_frame(decoder.read<Frame>());
    }
  }

  // The remaining functions serve a traversal other than process().

  [[nodiscard]] Summary& get_summary() { return summary_; }
  [[nodiscard]] Frame& get_top() { return frames_[size_ - 1]; }
  [[nodiscard]] const Frame& get_top() const { return frames_[size_ - 1]; }
  void pop_frame() { --size_; }
  void push_entry(Frame frame) { push_frame(std::move(frame)); }

  /// Keeps the summary and the slots.
  void discard_tasks() {
    size_ = 0;
    running_state_ = nullptr;
  }

  /// Passes all frames to `consume_entry`, from the bottom.
  void take_entries(const auto& consume_entry) {
    for (std::size_t index = 0; index < size_; ++index) {
      consume_entry(std::move(frames_[index]));
    }
    size_ = 0;
    drop_free_slots();
  }

  [[nodiscard]] FrameStack make_empty_share() const {
    FrameStack share;
    share.summary_ = summary_;
    return share;
  }

  void push_frame(Frame frame) {
    if (size_ == frames_.size()) {
      add_slot();
    }
    frames_[size_++] = std::move(frame);
  }

  /// Pushes the next child or batch of the visited top frame, or pops that frame.
  template <typename Visitor>
  void expand_top(Visitor& visitor) {
    Frame* const top = get_top_with_free_slot();
    running_state_ = &top->state;
    if (top->batch_size > 1) [[unlikely]] {
      push_children(visitor);
    } else {
      size_ = make_child(visitor, *top, top[1]) ? size_ + 1 : size_ - 1;
    }
  }

 private:
  static constexpr std::uint16_t max_batch_size = 1024;
  static constexpr std::chrono::microseconds max_batch_duration{200};

  Frame* get_top_with_free_slot() {
    if (size_ == frames_.size()) [[unlikely]] {
      add_slot();
    }
    return frames_.data() + size_ - 1;
  }

  void visit_top(auto& visitor, auto& queue) {
    Frame& top = get_top();
    running_state_ = &top.state;
    top.is_visited = true;
    if (top.key.length == 0) [[unlikely]] {
      visitor.begin_search(std::as_const(top.state));
    }
    visitor.visit(std::as_const(top.state));
    if (const std::optional<BoundRank> bound = queue.find_queued_bound(top.state, visitor)) {
      queue.push_state(*bound, std::move(top));
      pop_frame();
      if constexpr (!std::is_trivially_copyable_v<State>) {
        drop_free_slots();
      }
    }
  }

  /// A free slot becomes the `child` of user code, so it must not hold a moved-from state.
  void drop_free_slots() {
    running_state_ = nullptr;
    frames_.erase(frames_.begin() + static_cast<std::ptrdiff_t>(size_), frames_.end());
  }

  [[gnu::noinline]] void add_slot() { frames_.emplace_back(); }

  /// A visitor that passes children elsewhere yields by returning a placeholder, which is not visited.
  template <typename Visitor>
  static bool is_interrupted(const Visitor& visitor) {
    if constexpr (requires { visitor.has_interrupted_parent; }) {
      return visitor.has_interrupted_parent;
    } else {
      return false;
    }
  }

  template <typename Visitor>
  static bool make_child(Visitor& visitor, Frame& parent, Frame& child) {
    if (!visitor.make_next_child(parent.state, child.state)) {
      return false;
    }
    if constexpr (IsOrdered) {
      child.key = parent.key.get_child_key(parent.child_count++);
      child.child_count = 0;
    }
    child.batch_size = 1;
    child.is_visited = is_interrupted(visitor);
    return true;
  }

  /// Pushes a batch of the top frame's children, with the first one on top.
  template <typename Visitor>
  void push_children(Visitor& visitor) {
    const auto deadline = std::chrono::steady_clock::now() + max_batch_duration;
    const std::size_t parent_index = size_ - 1;
    const std::size_t end_index = size_ + frames_[parent_index].batch_size;
    frames_[parent_index].batch_size /= 2;
    bool has_child = true;
    do {
      Frame* const top = get_top_with_free_slot();
      running_state_ = &frames_[parent_index].state;
      has_child = make_child(visitor, frames_[parent_index], top[1]);
      size_ += has_child ? 1 : 0;
    } while (has_child && !is_interrupted(visitor) && size_ < end_index &&
             std::chrono::steady_clock::now() < deadline);
    // An exhausted parent is reversed with its children, which moves it to the top, and is popped.
    std::reverse(frames_.data() + parent_index + (has_child ? 1 : 0), frames_.data() + size_);
    size_ -= has_child ? 0 : 1;
  }

  std::vector<Frame> frames_;
  std::size_t size_ = 0;
  Summary summary_;
  const State* volatile running_state_ = nullptr;  ///< Volatile, since a crash handler reads it.
};

}  // namespace lifeline::detail
