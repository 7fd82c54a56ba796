// The two ways in which a space describes its tree. docs/skeletons.md is the reference.
#pragma once

#include <concepts>
#include <type_traits>
#include <utility>
#include <variant>

#include "lifeline/detail/requirements.hpp"

namespace lifeline::detail {

/// The space makes a new state for each child.
template <typename Space>
concept MakesChildren =
    requires { &Space::make_next_child; } || requires(const Space& space, typename Space::State& state) {
      requires requires { space.make_next_child(state, state); } ||
                   requires { space.make_next_child(state, state, std::declval<typename Space::Value&>()); };
    };

/// The space changes one state in place.
template <typename Space>
concept AppliesMoves = !MakesChildren<Space> && requires { typename Space::Move; };

/// Of the states with one key, the search visits one.
template <typename Space>
concept HasKeys = requires(const Space& space, const typename Space::State& state) { space.get_key(state); };

/// Of the states with one key, the search visits one with the least cost, and maybe others.
template <typename Space>
concept HasCosts = HasKeys<Space> && requires(const Space& space, const typename Space::State& state) {
  space.get_cost(state);
};

template <typename Space>
using CursorOf = std::remove_cvref_t<decltype(std::declval<const Space&>().make_cursor(
    std::declval<const typename Space::State&>()))>;

template <typename Space>
using ApplyResultOf = decltype(std::declval<const Space&>().apply_move(
    std::declval<typename Space::State&>(), std::declval<const typename Space::Move&>()));

/// What `apply_move` returns for `undo_move`, or std::monostate.
template <typename Space>
using UndoRecordOf = std::conditional_t<std::is_void_v<ApplyResultOf<Space>>, std::monostate,
                                        std::remove_cvref_t<ApplyResultOf<Space>>>;

template <typename Space>
[[gnu::always_inline]] inline UndoRecordOf<Space> apply_move(const Space& space, typename Space::State& state,
                                                             const typename Space::Move& move) {
  if constexpr (std::is_void_v<ApplyResultOf<Space>>) {
    space.apply_move(state, move);
    return {};
  } else {
    return space.apply_move(state, move);
  }
}

template <typename Space>
[[gnu::always_inline]] inline void undo_move(const Space& space, typename Space::State& state,
                                             const typename Space::Move& move, UndoRecordOf<Space>& record) {
  if constexpr (std::is_void_v<ApplyResultOf<Space>>) {
    space.undo_move(state, move);
  } else {
    space.undo_move(state, move, std::move(record));
  }
}

/// A tree whose children depend on no threshold.
template <typename Space>
concept UnboundedTree = requires(const Space& space, typename Space::State& state) {
  { space.make_root() } -> std::same_as<typename Space::State>;
  requires requires {
    { space.make_next_child(state, state) } -> std::same_as<bool>;
  } || requires(CursorOf<Space>& cursor, typename Space::Move& move) {
    space.make_next_move(state, cursor, move);
  };
};

/// `check` compares such states with `==`, and all others by their encoding.
template <typename State>
concept ComparableState = std::copy_constructible<State> && std::equality_comparable<State>;

// clang-format off
// NOLINTBEGIN(readability-function-cognitive-complexity, readability-else-after-return): flat lists of checks.
template <typename Space, typename State = typename Space::State, typename Move = typename Space::Move>
consteval bool check_moves() {
  LIFELINE_REQUIRE_SERIALIZABLE("Move", Move)
  LIFELINE_REQUIRE("a space with a `Move` needs `Cursor make_cursor(const State&) const`", requires { typename CursorOf<Space>; })
  LIFELINE_REQUIRE_SERIALIZABLE("the cursor", CursorOf<Space>)
  LIFELINE_REQUIRE("a space with a `Move` needs `bool make_next_move(const State&, Cursor&, Move&) const`",
      requires(const Space& space, const State& state, CursorOf<Space>& cursor, Move& move) {
        requires requires { { space.make_next_move(state, cursor, move) } -> std::same_as<bool>; } ||
            requires(typename Space::Value value) { { space.make_next_move(state, cursor, move, value) } -> std::same_as<bool>; }; })
  LIFELINE_REQUIRE("a space with a `Move` needs `apply_move(State&, const Move&) const`", requires { typename UndoRecordOf<Space>; })
  LIFELINE_REQUIRE("a space with a `Move` needs `void undo_move(State&, const Move&) const`, with a third parameter "
      "if `apply_move` returns a value",
      requires(const Space& space, State& state, const Move& move, UndoRecordOf<Space> record) {
        requires (std::is_void_v<ApplyResultOf<Space>> ? requires { space.undo_move(state, move); }
                                                       : requires { space.undo_move(state, move, std::move(record)); }); })
  LIFELINE_REQUIRE("State must be serializable, or copyable with `operator==`, so that `check` can verify `undo_move`",
      ComparableState<State> || Serializable<State>)
  return true;
}

/// Returns false after a compile error that names the first member that is missing or wrong.
template <typename Space>
consteval bool check_tree() {
  LIFELINE_REQUIRE("the space needs a member type `State`, and `State make_root() const`",
      requires(const Space& space) { { space.make_root() } -> std::same_as<typename Space::State>; })
  LIFELINE_REQUIRE("`get_key` and `get_cost` must be const members that take a `const State&`",
      (HasKeys<Space> || !requires(Space& space, typename Space::State& state) { space.get_key(state); }) &&
      (HasCosts<Space> || !HasKeys<Space> || !requires(Space& space, typename Space::State& state) { space.get_cost(state); }))
  if constexpr (AppliesMoves<Space>) {
    return check_moves<Space>();
  } else
  LIFELINE_REQUIRE_SERIALIZABLE("State", typename Space::State)
  LIFELINE_REQUIRE("the space needs `bool make_next_child(State&, State&) const`, or a member type `Move`", MakesChildren<Space>)
  return true;
}
// NOLINTEND(readability-function-cognitive-complexity, readability-else-after-return)
// clang-format on

}  // namespace lifeline::detail
