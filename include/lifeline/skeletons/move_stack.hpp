// The depth-first traversal of a space with `apply_move` and `undo_move` (journal/moves.md).
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "lifeline/skeletons/applied_path.hpp"
#include "lifeline/skeletons/frame_stack.hpp"
#include "lifeline/skeletons/keyed_states.hpp"
#include "lifeline/skeletons/move_recursion.hpp"
#include "lifeline/skeletons/root_state.hpp"

namespace lifeline::detail {

/// The TaskBag of such a space. Its frames stand for states on one path from the root, and for unvisited
/// children of those. A part that is split off takes a copy of the path along, and its worker replays it.
///
/// The state is never encoded. It is made at the first process(), and stays with this object for all later
/// tasks.
template <typename Space, typename Bound, bool IsOrdered, typename Summary = NoSummary>
class MoveStack {
  using Move = typename Space::Move;
  using Step = PathStep<Move>;

  /// Stands for the state after `depth` moves.
  struct Position {
    std::uint64_t depth = 0;
    Move move{};    ///< The last of those moves, until the state is visited. The path has the others.
    Bound bound{};  ///< That of the state once it is visited, and of its parent before.
    CursorOf<Space> cursor{};
    bool has_passed_key = false;  ///< The owner of the state's key has admitted it.
  };

  using Frames = FrameStack<Position, IsOrdered, Summary>;
  using Frame = typename Frames::Frame;

  struct Branch {
    Frames frames;
    std::vector<Step> path;
  };

 public:
  using LifelineAdapter = void;

  using QueueEntry = Branch;

  MoveStack() = default;

  static MoveStack make_root() { return MoveStack({Frames(Position{}), {}}); }

  /// Counts paths, not frames. Cutting a deep stack into chunks would repeat its path in each of them.
  [[nodiscard]] std::size_t size() const { return waiting_branches_.size() + (frames_.size() > 0 ? 1 : 0); }

  [[nodiscard]] std::uint64_t get_priority() const
    requires IsOrdered
  {
    return (frames_.size() > 0 ? frames_ : waiting_branches_.back().frames).get_priority();
  }

  template <typename Search>
  std::uint64_t process(const auto& search, BagContext<Search>& context) {
    if (frames_.size() == 0) {
      const auto test_visitor = [](auto visitor) { return has_stopped(visitor); };
      if (may_have_stopped_ && search.call_with_visitor(context, frames_.get_summary(), test_visitor) != 0) {
        waiting_branches_.clear();
        return 0;
      }
      start_branch(search.space_, search.root_states_);
    }
    return search.call_with_visitor(context, frames_.get_summary(), [&](auto visitor) {
      return this->run_visitor(search.space_, std::move(visitor), context);
    });
  }

  template <typename Visitor>
  std::uint64_t run_visitor(const Space& space, Visitor visitor, const auto& context) {
    MoveRecursion recursion(space, std::move(visitor), context.get_yield_condition(), saved_levels_);
    ChildMaker<Visitor> child_maker{&recursion.get_visitor(), applied_path_.get()};
    std::uint64_t task_count = 0;
    std::uint64_t spawn_count = 0;
    do {
      if (frames_.get_top().is_visited) {
        frames_.expand_top(child_maker);
      } else if (enter_top(space, context, recursion.get_visitor())) {
        // The recursion neither looks at keys nor verifies moves.
        const bool is_single_step = HasKeys<Space> || applied_path_->is_verifying();
        task_count +=
            search_top(recursion, is_single_step ? 1 : context.get_yield_condition().task_limit - task_count);
      } else if (++spawn_count == max_spawns_per_batch) {
        break;
      }
    } while (frames_.size() > 0 && !context.should_yield(task_count));
    expand_to_next_state(child_maker);
    may_have_stopped_ = has_stopped(recursion.get_visitor());
    return task_count;
  }

  /// Like process(), but offers each visited state to `queue`, which is a BestFirstBag.
  template <typename Search>
  std::uint64_t process(const Search& search, BagContext<Search>& context, auto& queue) {
    if (frames_.size() == 0) {
      start_branch(search.space_, search.root_states_);
    }
    MoveRecursion recursion(search.space_, search.make_visitor(context, frames_.get_summary()),
                            context.get_yield_condition(), saved_levels_);
    auto& visitor = recursion.get_visitor();
    ChildMaker<std::remove_reference_t<decltype(visitor)>> child_maker{&visitor, applied_path_.get()};
    std::uint64_t task_count = 0;
    do {
      if (frames_.get_top().is_visited) {
        frames_.expand_top(child_maker);
      } else if (enter_top(search.space_, context, visitor)) {
        task_count += visit_top(recursion, queue);
      }
    } while (frames_.size() > 0 && !context.should_yield(task_count));
    expand_to_next_state(child_maker);
    return task_count;
  }

  void push_entry(Branch branch) {
    branch.frames.get_summary().combine(frames_.get_summary());
    waiting_branches_.push_back(std::move(branch));
  }

  void take_entries(const auto& consume_entry) {
    if (frames_.size() > 0) {
      waiting_branches_.push_back(make_branch(std::exchange(frames_, {}), applied_path_->get_steps()));
    }
    for (Branch& branch : std::exchange(waiting_branches_, {})) {
      consume_entry(std::move(branch));
    }
  }

  [[nodiscard]] Summary& get_summary() { return frames_.get_summary(); }

  [[nodiscard]] MoveStack make_empty_share() const {
    MoveStack share;
    share.frames_ = frames_.make_empty_share();
    return share;
  }

  /// As in FrameStack.
  bool visit_frames(const auto& visit_frame) const {
    const auto visit_branch = [&](const Branch& branch) { return branch.frames.visit_frames(visit_frame); };
    return std::ranges::all_of(waiting_branches_, visit_branch) && frames_.visit_frames(visit_frame);
  }

  /// During process(), or after it has thrown. With HasRegisterState, the current state is not in memory.
  [[nodiscard]] const typename Space::State* get_running_task() const {
    return applied_path_ && !HasRegisterState<Space> ? &applied_path_->get_state() : nullptr;
  }

  /// Returns the path to the state that runs next. Requires a bag that is not empty.
  [[nodiscard]] std::vector<Step> report() const {
    const bool is_started = frames_.size() > 0;
    const Frames& frames = is_started ? frames_ : waiting_branches_.back().frames;
    const std::span<const Step> steps =
        get_prefix(is_started ? applied_path_->get_steps() : waiting_branches_.back().path, frames);
    std::vector<Step> path(steps.begin(), steps.end());
    if (path.size() < frames.get_top().state.depth) {
      path.push_back({frames.get_top().state.move});
    }
    return path;
  }

  MoveStack split() {
    MoveStack share;
    if (size() > 1) {
      const auto middle = waiting_branches_.begin() + static_cast<std::ptrdiff_t>(size() / 2);
      std::move(waiting_branches_.begin(), middle, std::back_inserter(share.waiting_branches_));
      waiting_branches_.erase(waiting_branches_.begin(), middle);
    } else if (frames_.size() > 0) {
      share = split_frames(frames_, applied_path_->get_steps());
    } else if (!waiting_branches_.empty()) {
      share = split_frames(waiting_branches_.back().frames, waiting_branches_.back().path);
    }
    return share;
  }

  void merge(MoveStack other) {
    std::ranges::move(other.waiting_branches_, std::back_inserter(waiting_branches_));
    if (other.frames_.size() > 0) {
      waiting_branches_.push_back(make_branch(std::move(other.frames_), other.applied_path_->get_steps()));
    }
  }

  /// Unlike an assignment of an empty bag, this keeps the state.
  void discard_tasks() {
    frames_.discard_tasks();
    waiting_branches_.clear();
  }

  void encode(Encoder& encoder) const {
    encoder.write_length(size());
    for (const Branch& branch : waiting_branches_) {
      encode_branch(encoder, branch.frames, branch.path);
    }
    if (frames_.size() > 0) {
      encode_branch(encoder, frames_, applied_path_->get_steps());
    }
  }

  void decode(Decoder& decoder) {
    discard_tasks();
    for (std::uint64_t remaining_count = decoder.read_length(); remaining_count > 0; --remaining_count) {
      waiting_branches_.push_back(decoder.read<Branch>());
    }
  }

 private:
  /// The visitor with which FrameStack makes the children of a visited frame.
  template <typename Visitor>
  struct ChildMaker {
    Visitor* visitor;
    AppliedPath<Space>* applied_path;

    bool make_next_child(Position& parent, Position& child) {
      applied_path->undo_moves(parent.depth);
      visitor->update_threshold();
      if (!visitor->is_relevant(parent.bound)) {
        return false;
      }
      child = {.depth = parent.depth + 1, .bound = parent.bound};
      return visitor->make_next_move(std::as_const(applied_path->get_state()), parent.cursor, child.move);
    }
  };

  explicit MoveStack(Branch branch) { waiting_branches_.push_back(std::move(branch)); }

  /// Returns the part of `path` that `frames` refer to.
  static std::span<const Step> get_prefix(std::span<const Step> path, const Frames& frames) {
    const Frame& top = frames.get_top();
    return path.first(top.state.depth - (top.is_visited || top.state.depth == 0 ? 0 : 1));
  }

  static Branch make_branch(Frames frames, std::span<const Step> path) {
    const std::span<const Step> prefix = get_prefix(path, frames);
    return {std::move(frames), {prefix.begin(), prefix.end()}};
  }

  static MoveStack split_frames(Frames& frames, std::span<const Step> path) {
    Frames share = frames.split();
    return share.size() > 0 ? MoveStack(make_branch(std::move(share), path)) : MoveStack();
  }

  static void encode_branch(Encoder& encoder, const Frames& frames, std::span<const Step> path) {
    encoder.write(frames);
    encoder.write_elements(get_prefix(path, frames));
  }

  /// States that their keys have admitted have no parent at which a stopped search could drop them.
  static bool has_stopped([[maybe_unused]] const auto& visitor) {
    if constexpr (HasKeys<Space> && requires { visitor.has_stopped(); }) {
      return visitor.has_stopped();
    } else {
      return false;
    }
  }

  void start_branch(const Space& space, const RootStates& root_states) {
    if (!applied_path_) {
      applied_path_ = root_states.make_state_owner<AppliedPath<Space>>(space);
    }
    Branch branch = std::move(waiting_branches_.back());
    waiting_branches_.pop_back();
    applied_path_->replay_path(std::move(branch.path));
    frames_.merge(std::move(branch.frames));
  }

  /// Goes to the state of the unvisited top frame. Pops the frame and returns false if the state has left for
  /// the owner of its key.
  bool enter_top(const Space& space, const auto& context, auto& visitor) {
    const Position& position = frames_.get_top().state;
    if (position.depth > 0) {
      applied_path_->undo_moves(position.depth - 1);
      applied_path_->apply_move(position.move);
    } else if (!position.has_passed_key) {
      visitor.begin_search(std::as_const(applied_path_->get_state()));
    }
    if constexpr (HasKeys<Space>) {
      const auto make_bag = [&] {
        Frames frames(position);
        frames.get_top().state.has_passed_key = true;
        return MoveStack(make_branch(std::move(frames), applied_path_->get_steps()));
      };
      if (!position.has_passed_key && spawn_by_key(space, context, applied_path_->get_state(), make_bag)) {
        if constexpr (requires { visitor.verify_state(applied_path_->get_state()); }) {
          visitor.verify_state(applied_path_->get_state());
        }
        frames_.pop_frame();
        return false;
      }
    }
    return true;
  }

  /// Searches from the state of the top frame, and replaces that frame by those at which the search has
  /// stopped.
  std::uint64_t search_top(auto& recursion, std::uint64_t task_limit) {
    const std::uint64_t depth = frames_.get_top().state.depth;
    const OrderKey key = frames_.get_top().key;
    frames_.pop_frame();
    const std::uint64_t task_count = recursion.search_subtree(applied_path_->get_state(), task_limit);
    push_saved_levels(depth, key);
    return task_count;
  }

  /// With its next state on top, the bag can be split, and report() is the path of its next task.
  void expand_to_next_state(auto& child_maker) {
    while (frames_.size() > 0 && frames_.get_top().is_visited) {
      frames_.expand_top(child_maker);
    }
  }

  /// Visits one state. If it has a move, that leaves two frames, which `queue` may take.
  std::uint64_t visit_top(auto& recursion, auto& queue) {
    const std::size_t frame_count = frames_.size();
    const std::uint64_t task_count = search_top(recursion, 1);
    if (frames_.size() > frame_count) {
      if (const auto bound = queue.find_queued_bound(applied_path_->get_state(), recursion.get_visitor())) {
        queue.push_state(*bound, make_branch(frames_.split_top(2), applied_path_->get_steps()));
      }
    }
    return task_count;
  }

  /// `depth` and `key` are those of the outermost level.
  void push_saved_levels(std::uint64_t depth, OrderKey key) {
    for (; !saved_levels_.empty(); saved_levels_.pop_back()) {
      SavedLevel<Space, Bound>& level = saved_levels_.back();
      frames_.push_frame({.state = {.depth = depth, .bound = level.bound, .cursor = std::move(level.cursor)},
                          .key = key,
                          .child_count = level.move_index + 1,
                          .is_visited = true});
      ++depth;
      key = IsOrdered ? key.get_child_key(level.move_index) : key;
      if (level.undo_record) {
        applied_path_->append_move(std::move(level.move), std::move(*level.undo_record));
      } else {
        frames_.push_frame(
            {.state = {.depth = depth, .move = std::move(level.move), .bound = level.bound}, .key = key});
      }
    }
  }

  Frames frames_;  ///< They refer to a prefix of `applied_path_`, and run before `waiting_branches_`.
  std::unique_ptr<AppliedPath<Space>> applied_path_;
  std::vector<Branch> waiting_branches_;  ///< None is empty. The last one runs first.
  std::vector<SavedLevel<Space, Bound>> saved_levels_;
  bool may_have_stopped_ = false;  ///< The previous batch has ended with has_stopped().
};

}  // namespace lifeline::detail
