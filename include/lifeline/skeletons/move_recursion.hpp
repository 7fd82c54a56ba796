// The fast path of a search with `apply_move` and `undo_move` (journal/moves.md).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "lifeline/detail/program.hpp"
#include "lifeline/skeletons/spaces.hpp"

namespace lifeline::detail {

template <typename T>
concept FitsInRegisters = std::is_trivially_copyable_v<T> && sizeof(T) <= 16;

/// An undo record that cannot point into the state.
template <typename Record, typename State>
concept PointerFreeRecord = std::is_arithmetic_v<Record> || std::is_enum_v<Record> ||
                            std::is_empty_v<Record> || std::same_as<Record, State>;

/// MoveRecursion passes the state of such a space by value. In memory, a vectorized load of fields that were
/// just stored one by one would stall. A serializable state has no pointer to itself.
template <typename Space, typename State = typename Space::State>
concept HasRegisterState = FitsInRegisters<State> && std::copyable<State> && Serializable<State> &&
                           PointerFreeRecord<UndoRecordOf<Space>, State>;

/// A level of an interrupted MoveRecursion.
template <typename Space, typename Bound>
struct SavedLevel {
  Bound bound;
  CursorOf<Space> cursor;
  typename Space::Move move;  ///< The last one that `cursor` has produced.
  std::uint32_t move_index;
  std::optional<UndoRecordOf<Space>>
      undo_record;  ///< Absent at the deepest level, whose move is not applied.
};

/// Searches a subtree by plain recursion, which keeps no record of its position. When it must stop, each
/// level saves its variables as it returns, and undoes nothing. A level is saved at most once, so that costs
/// O(1) per task at any depth.
template <typename Space, typename Bound, typename Visitor>
class MoveRecursion {
 public:
  using State = typename Space::State;
  using Move = typename Space::Move;
  using Cursor = CursorOf<Space>;
  using Level = SavedLevel<Space, Bound>;

  /// `saved_levels` must outlive this object.
  MoveRecursion(const Space& space, Visitor visitor, const YieldCondition& condition,
                std::vector<Level>& saved_levels)
      : space_(&space),
        visitor_(std::move(visitor)),
        signal_(condition.signal),
        expected_signal_(condition.expected_signal),
        min_stack_address_(get_stack_address() - max_stack_size),
        saved_levels_(&saved_levels) {}

  [[nodiscard]] Visitor& get_visitor() { return visitor_; }

  /// Visits `state` and its descendants, up to `task_limit` > 0 of them, and returns their count. If it stops
  /// early, it appends its levels to `saved_levels`, the deepest first.
  std::uint64_t search_subtree(State& state, std::uint64_t task_limit) {
    const std::uint64_t remaining_count = search_state(state, task_limit - 1);
    return task_limit - (remaining_count == interrupted ? std::exchange(unused_count_, 0) : remaining_count);
  }

 private:
  static constexpr std::uint64_t interrupted = UINT64_MAX;
  static constexpr std::uintptr_t max_stack_size = std::uintptr_t{512} << 10U;

  [[gnu::always_inline]] static std::uintptr_t get_stack_address() {
    return reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  }

  /// A small value travels in registers, and any other stays where it was made.
  template <typename T>
  using Parameter = std::conditional_t<FitsInRegisters<T>, T, T&>;

  /// Takes and returns the number of further tasks that may start, so that it stays in a register. Inlined,
  /// so that a leaf costs no call.
  [[gnu::always_inline]] std::uint64_t search_state(State& state, std::uint64_t remaining_count) {
    visitor_.visit(std::as_const(state));
    const Bound bound = visitor_.get_bound(std::as_const(state));
    if (!visitor_.is_relevant(bound)) {
      return remaining_count;
    }
    Cursor cursor = space_->make_cursor(std::as_const(state));
    Move move{};
    if (!visitor_.make_next_move(std::as_const(state), cursor, move)) {
      return remaining_count;
    }
    remaining_count = search_level(state, remaining_count, bound, cursor, move);
    if constexpr (HasRegisterState<Space>) {
      state = returned_state_;
    }
    return remaining_count;
  }

  /// The only call of the recursion that is not inlined.
  std::uint64_t search_level(std::conditional_t<HasRegisterState<Space>, State, State&> state,
                             std::uint64_t remaining_count, Bound bound, Parameter<Cursor> cursor,
                             Parameter<Move> move) {
    remaining_count = search_children(state, remaining_count, bound, cursor, move);
    if constexpr (HasRegisterState<Space>) {
      returned_state_ = state;
    }
    return remaining_count;
  }

  /// `move` is the first move of `state`.
  [[gnu::always_inline]] std::uint64_t search_children(State& state, std::uint64_t remaining_count,
                                                       Bound bound, Cursor& cursor, Move& move) {
    if (visitor_.update_threshold() && !visitor_.is_relevant(bound)) [[unlikely]] {
      return remaining_count;
    }
    if (get_stack_address() < min_stack_address_) [[unlikely]] {
      unused_count_ += std::exchange(remaining_count, 0);
    }
    std::uint32_t move_index = 0;
    do {
      // Relaxed, as in BagContext::should_yield.
      if (remaining_count == 0 || signal_->load(std::memory_order_relaxed) != expected_signal_) [[unlikely]] {
        unused_count_ += remaining_count;
        return save_level({bound, std::move(cursor), std::move(move), move_index, std::nullopt});
      }
      UndoRecordOf<Space> record = detail::apply_move(*space_, state, move);
      remaining_count = search_state(state, remaining_count - 1);
      if (remaining_count == interrupted) [[unlikely]] {
        return save_level({bound, std::move(cursor), std::move(move), move_index, std::move(record)});
      }
      detail::undo_move(*space_, state, move, record);
      move_index += Visitor::is_ordered ? 1 : 0;
    } while (visitor_.is_relevant(bound) && visitor_.make_next_move(std::as_const(state), cursor, move));
    return remaining_count;
  }

  [[gnu::noinline, gnu::cold]] std::uint64_t save_level(Level&& level) {
    saved_levels_->push_back(std::move(level));
    return interrupted;
  }

  std::conditional_t<HasRegisterState<Space>, State, std::monostate> returned_state_{};
  const Space* space_;
  Visitor visitor_;
  const std::atomic<std::uint32_t>* signal_;
  std::uint32_t expected_signal_;
  std::uintptr_t min_stack_address_;
  std::vector<Level>* saved_levels_;
  std::uint64_t unused_count_ = 0;  ///< The part of the task limit that an interruption has left.
};

}  // namespace lifeline::detail
