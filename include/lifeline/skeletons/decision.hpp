// Finds any one solution in a tree. docs/skeletons.md is the reference.
#pragma once

#include "lifeline/skeletons/branch_and_bound.hpp"

namespace lifeline {

/// `make_next_child` is as in EnumerationSpace, and `get_witness` as in OptimizationSpace.
template <typename Space>
concept DecisionSpace = requires(const Space& space, typename Space::State& state) {
  { space.make_root() } -> std::same_as<typename Space::State>;
  { space.make_next_child(state, state) } -> std::same_as<bool>;
  { space.is_solution(std::as_const(state)) } -> std::same_as<bool>;
  space.get_witness(std::as_const(state));
};

namespace detail {

/// The optimization in which every solution has the value 1.
template <typename Space>
struct DecisionAdapter {
  static_assert(DecisionSpace<Space>);

  using State = typename Space::State;
  using Value = std::int64_t;
  static constexpr Goal goal = Goal::maximize;

  Space space;

  [[nodiscard]] const Space& tie_parts() const { return space; }
  [[nodiscard]] State make_root() const { return space.make_root(); }
  bool make_next_child(State& parent, State& child) const { return space.make_next_child(parent, child); }
  [[nodiscard]] static Value get_bound(const State& /*state*/) { return 1; }
  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return space.is_solution(state) ? std::optional<Value>(1) : std::nullopt;
  }
  [[nodiscard]] auto get_witness(const State& state) const { return space.get_witness(state); }
};

}  // namespace detail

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
  explicit Decision(Space space) : Base({std::move(space)}, {.target = 1}) {}

  [[nodiscard]] DecisionReport<typename Base::Witness> report(const typename Base::Result& result) const {
    if (result.solutions.empty()) {
      return {};
    }
    return {true, result.solutions.begin()->witness};
  }
};

}  // namespace lifeline
