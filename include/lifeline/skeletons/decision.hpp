// Finds any one solution in a tree. docs/skeletons.md is the reference.
#pragma once

#include "lifeline/skeletons/branch_and_bound.hpp"

namespace lifeline {

/// The tree is as in EnumerationSpace, and `get_witness` as in OptimizationSpace.
template <typename Space>
concept DecisionSpace =
    detail::UnboundedTree<Space> && requires(const Space& space, typename Space::State& state) {
      { space.is_solution(std::as_const(state)) } -> std::same_as<bool>;
      space.get_witness(std::as_const(state));
    };

namespace detail {

/// Forwards the members of `Space` that describe its tree.
template <typename Space>
struct ForwardedTree {
  using State = typename Space::State;

  Space space;

  bool make_next_child(State& parent, State& child) const { return space.make_next_child(parent, child); }
};

template <AppliesMoves Space>
struct ForwardedTree<Space> {
  using State = typename Space::State;
  using Move = typename Space::Move;

  Space space;

  [[nodiscard]] auto make_cursor(const State& state) const { return space.make_cursor(state); }
  bool make_next_move(const State& state, CursorOf<Space>& cursor, Move& move) const {
    return space.make_next_move(state, cursor, move);
  }
  auto apply_move(State& state, const Move& move) const { return detail::apply_move(space, state, move); }
  void undo_move(State& state, const Move& move, UndoRecordOf<Space> record) const {
    detail::undo_move(space, state, move, record);
  }
};

/// The optimization in which every solution has the value 1.
template <typename UserSpace, typename Space = SkeletonSpace<UserSpace>>
struct DecisionAdapter : ForwardedTree<Space> {
  static_assert(!check_tree<Space>() || DecisionSpace<Space>,
                "lifeline: the space needs const members `bool make_next_child(State&, State&)`, "
                "`bool is_solution(const State&)` and `get_witness(const State&)`");

  using ForwardedTree<Space>::space;
  using State = typename Space::State;
  using Value = std::int64_t;
  using LifelineAdapter = void;
  static constexpr Goal goal = Goal::maximize;

  [[nodiscard]] const UserSpace& tie_parts() const { return space; }
  [[nodiscard]] State make_root() const { return space.make_root(); }
  [[nodiscard]] static Value get_bound(const State& /*state*/) { return 1; }
  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return space.is_solution(state) ? std::optional<Value>(1) : std::nullopt;
  }
  [[nodiscard]] auto get_witness(const State& state) const { return space.get_witness(state); }
  [[nodiscard]] auto get_key(const State& state) const
    requires HasKeys<Space>
  {
    return space.get_key(state);
  }
  [[nodiscard]] auto get_cost(const State& state) const
    requires HasCosts<Space>
  {
    return space.get_cost(state);
  }
};

}  // namespace detail

/// The result of a Decision. `witness` is empty unless `is_found`.
template <typename Witness>
struct DecisionReport {
  bool is_found = false;
  std::optional<Witness> witness;
};

/// The search that stops all nodes as soon as one finds a solution of `Space`.
template <typename Space>
class Decision : public BranchAndBound<detail::DecisionAdapter<Space>> {
  using Base = BranchAndBound<detail::DecisionAdapter<Space>>;

 public:
  static constexpr bool has_chunk_bounds = false;

  /// `space` may point into the problem, which outlives the search.
  explicit Decision(Space space) : Base({{std::move(space)}}, {.target = 1}) {}

  /// Returns the value that the job prints.
  [[nodiscard]] DecisionReport<typename Base::Witness> report(const typename Base::Result& result) const {
    if (result.solutions.empty()) {
      return {};
    }
    return {true, result.solutions.begin()->witness};
  }
};

}  // namespace lifeline
