// Visits every state of a tree. docs/skeletons.md is the reference.
#pragma once

#include <concepts>
#include <optional>

#include "lifeline/skeletons/frame_stack.hpp"
#include "lifeline/task_bag.hpp"

namespace lifeline {

/// A tree whose states produce their children one at a time.
///
/// `make_next_child(parent, child)` overwrites `child`, which holds an arbitrary earlier state, and records
/// its progress in `parent`. It returns false when no child remains, and is then not called on `parent`
/// again. `visit(state, result)` adds a state to a partial result, before the state's first child is made.
/// An optional `get_solution(state)` returns a std::optional, whose value goes to the file of `--solutions`.
template <typename Space>
concept EnumerationSpace =
    Serializable<typename Space::State> &&
    requires(const Space& space, typename Space::State& state, typename Space::Result& result) {
      { space.make_root() } -> std::same_as<typename Space::State>;
      { space.make_next_child(state, state) } -> std::same_as<bool>;
      space.visit(std::as_const(state), result);
    };

/// The search that counts every state of `Space` in the result exactly once.
template <typename Space>
class Enumeration {
  LIFELINE_ASSERT_SERIALIZABLE("State", typename Space::State);
  static_assert(EnumerationSpace<Space>);

 public:
  using State = typename Space::State;
  using Result = typename Space::Result;
  using Bag = detail::FrameStack<State, false>;

  static constexpr bool emits_solutions =
      requires(const Space& space, const State& state) { space.get_solution(state); };

  explicit Enumeration(Space space) : space_(std::move(space)) {}

  /// For the fingerprint of the search.
  [[nodiscard]] const Space& tie_parts() const { return space_; }

  [[nodiscard]] Bag make_root_bag() const { return Bag(space_.make_root()); }

 private:
  friend Bag;

  struct Visitor {
    const Space& space;
    Result& result;
    const BagContext<Enumeration>& context;

    void visit(const State& state, bool /*is_root*/) {
      space.visit(state, result);
      if constexpr (emits_solutions) {
        if (const auto solution = context.has_solution_file() ? space.get_solution(state) : std::nullopt) {
          context.emit(*solution);
        }
      }
    }

    bool make_next_child(State& parent, State& child) { return space.make_next_child(parent, child); }
  };

  Visitor make_visitor(auto& context, detail::NoSummary& /*summary*/) const {
    return {space_, context.get_result(), context};
  }

  Space space_;
};

}  // namespace lifeline
