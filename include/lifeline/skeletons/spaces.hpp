// The two ways in which a space describes its tree. docs/skeletons.md is the reference.
#pragma once

#include <concepts>
#include <type_traits>
#include <utility>
#include <variant>

#include "lifeline/detail/requirements.hpp"
#include "lifeline/skeletons/solutions.hpp"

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

template <typename Space, typename State = typename Space::State>
concept TakesThreshold = requires(Space& space, State& state, typename Space::Value threshold) {
  requires requires { space.make_next_child(state, state, threshold); } ||
               requires(CursorOf<Space>& cursor, typename Space::Move& move) {
                 space.make_next_move(state, cursor, move, threshold);
               };
};

/// `check` compares such states with `==`, and all others by their encoding.
template <typename State>
concept ComparableState = std::copy_constructible<State> && std::equality_comparable<State>;

// An argument `{}` binds to a copy or a const reference, and not to a parameter that the member can change.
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
  LIFELINE_REQUIRE("`make_next_move` must take `Cursor&` and `Move&`, and `apply_move` and `undo_move` must take `State&`",
      !requires(const Space& space, const State& state, CursorOf<Space>& cursor, Move& move, UndoRecordOf<Space> record) {
        requires requires { space.make_next_move(state, {}, move); } || requires { space.make_next_move(state, cursor, {}); } ||
            requires { space.make_next_move(state, {}, move, {}); } || requires { space.make_next_move(state, cursor, {}, {}); } ||
            requires { space.apply_move({}, move); } ||
            LIFELINE_COPIES_ARGUMENT(CursorOf<Space>, space.make_next_move, (state,), (, move)) ||
            LIFELINE_COPIES_ARGUMENT(Move, space.make_next_move, (state, cursor,), ()) ||
            LIFELINE_COPIES_ARGUMENT(State, space.apply_move, (), (, move)) ||
            LIFELINE_COPIES_ARGUMENT(State, space.undo_move, (), (, move)) ||
            LIFELINE_COPIES_ARGUMENT(State, space.undo_move, (), (, move, std::move(record))) ||
            requires(typename Space::Value value) {
              requires LIFELINE_COPIES_ARGUMENT(CursorOf<Space>, space.make_next_move, (state,), (, move, value)) ||
                  LIFELINE_COPIES_ARGUMENT(Move, space.make_next_move, (state, cursor,), (, value)); } ||
            requires { space.undo_move({}, move); } || requires { space.undo_move({}, move, std::move(record)); }; })
  if constexpr (ComparableState<State>) {
    return true;
  } else
  LIFELINE_REQUIRE_SERIALIZABLE("`check` verifies `undo_move` by `operator==` of a copyable State, or else by its encoding, but State", State)
  return true;
}

/// Returns false after a compile error that names the first member that is missing or wrong.
template <typename Space>
consteval bool check_tree() {
  LIFELINE_REQUIRE("the space needs a member type `State`, and `State make_root() const`",
      requires(const Space& space) { { space.make_root() } -> std::same_as<typename Space::State>; })
  LIFELINE_REQUIRE_OPTIONAL(Space, get_key, "Key get_key(const State&) const", LibraryAdapter<Space> ||
      requires(const Space& space, const typename Space::State& state) { { space.get_key(state) } -> NonVoid; })
  LIFELINE_REQUIRE_OPTIONAL(Space, get_cost, "Cost get_cost(const State&) const", !HasKeys<Space> || LibraryAdapter<Space> ||
      requires(const Space& space, const typename Space::State& state) { { space.get_cost(state) } -> NonVoid; })
  if constexpr (AppliesMoves<Space>) {
    return check_moves<Space>();
  } else
  LIFELINE_REQUIRE_SERIALIZABLE("State", typename Space::State)
  LIFELINE_REQUIRE("the space needs `bool make_next_child(State&, State&) const`, or a member type `Move`", MakesChildren<Space>)
  LIFELINE_REQUIRE("`make_next_child` must take both the parent and the child as `State&`",
      !requires(const Space& space, typename Space::State& state) {
        requires requires { space.make_next_child({}, state); } || requires { space.make_next_child(state, {}); } ||
            requires { space.make_next_child({}, state, {}); } || requires { space.make_next_child(state, {}, {}); } ||
            LIFELINE_COPIES_ARGUMENT(typename Space::State, space.make_next_child, (), (, state)) ||
            LIFELINE_COPIES_ARGUMENT(typename Space::State, space.make_next_child, (state,), ()) ||
            requires(typename Space::Value value) {
              requires LIFELINE_COPIES_ARGUMENT(typename Space::State, space.make_next_child, (), (, state, value)) ||
                  LIFELINE_COPIES_ARGUMENT(typename Space::State, space.make_next_child, (state,), (, value)); }; })
  return true;
}

template <typename Space>
consteval bool check_enumeration_space() {
  if constexpr (!check_tree<Space>()) {
    return false;
  } else
  LIFELINE_REQUIRE("the space needs a member type `Result`, and `void visit(const State&, Result&) const`",
      requires(const Space& space, const typename Space::State& state, typename Space::Result& result) {
        { space.visit(state, result) } -> std::same_as<void>;
        requires !requires { space.visit(state, {}); };
        requires !LIFELINE_COPIES_ARGUMENT(typename Space::Result, space.visit, (state,), ()); })
  return true;
}

template <typename Space>
consteval bool check_optimization_space() {
  if constexpr (!check_tree<Space>()) {
    return false;
  } else
  LIFELINE_REQUIRE_OPTIONAL(Space, get_display_value, "Output get_display_value(Value) const",
      requires(const Space& space, typename Space::Value value) { { space.get_display_value(value) } -> NonVoid; })
  LIFELINE_REQUIRE_OPTIONAL(Space, get_proven_bound, "Value get_proven_bound(const State&) const",
      requires(const Space& space, const typename Space::State& state) {
        { space.get_proven_bound(state) } -> std::same_as<typename Space::Value>; })
  LIFELINE_REQUIRE_OPTIONAL(Space, evaluate_witness, "std::optional<Value> evaluate_witness(const Witness&) const",
      requires(const Space& space, const typename Space::State& state) {
        { space.evaluate_witness(space.get_witness(state)) } -> std::same_as<std::optional<typename Space::Value>>; })
  LIFELINE_REQUIRE("`make_next_child` or `make_next_move` with a threshold must be a const member",
      TakesThreshold<const Space> || !TakesThreshold<Space>)
  return true;
}

// The skeletons' constructors call the next two. The checks above run inside `make_search`, where a later member
// has no deduced return type yet, and cover the members on which the skeleton's types may depend.
template <typename Space>
void check_initial_solution_member() {
  LIFELINE_ASSERT_OPTIONAL(Space, find_initial_solution,
      "std::optional<lifeline::Solution<Value, Witness>> find_initial_solution() const",
      requires(const Space& space, const typename Space::State& state) {
        { space.find_initial_solution() } -> std::convertible_to<
            std::optional<Solution<typename Space::Value, std::remove_cvref_t<decltype(space.get_witness(state))>>>>; });
}

template <typename Space>
void check_solution_member() {
  LIFELINE_ASSERT_OPTIONAL(Space, get_solution, "std::optional<Solution> get_solution(const State&) const",
      requires(const Space& space, const typename Space::State& state) { space.get_solution(state).has_value(); });
}
// NOLINTEND(readability-function-cognitive-complexity, readability-else-after-return)
// clang-format on

}  // namespace lifeline::detail
