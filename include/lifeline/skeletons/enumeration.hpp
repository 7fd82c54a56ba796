// Visits every state of a tree. docs/skeletons.md is the reference.
#pragma once

#include <concepts>
#include <optional>

#include "lifeline/skeletons/skeleton_bag.hpp"
#include "lifeline/task_bag.hpp"

namespace lifeline {

/// A tree whose states produce their children one at a time.
///
/// `make_next_child(parent, child)` overwrites `child`, which holds an arbitrary earlier state, and records
/// its progress in `parent`. It returns false when no child remains, and is then not called on `parent`
/// again. A space may instead change one state in place, with `make_cursor`, `make_next_move`, `apply_move`
/// and `undo_move`.
///
/// `visit(state, result)` adds a state to a partial result, before the state's first child is made.
/// An optional `get_solution(state)` returns a std::optional, whose value goes to the file of `--solutions`.
///
/// In the space of any skeleton:
///
/// - With moves, each worker thread calls `make_root` once, and a steal costs time in proportion to the
///   depth. `check` verifies `undo_move` for every move of the first 100 ms, and then for each subtree of the
///   root. It uses `operator==` if State has one and is copyable, and otherwise needs a serializable State.
/// - The optional `get_key(state)` and `get_cost(state)` are called on the root and on each new child, before
///   its visit. A lower cost dominates under both goals. An Enumeration cannot have `get_cost`.
/// - With `make_worker`, any of `make_next_child`, `make_cursor`, `make_next_move`, `visit`, `is_solution`,
///   `get_bound`, `get_value`, `get_witness` and `get_initial_value` may take `Worker&` last.
template <typename Space>
concept EnumerationSpace =
    detail::UnboundedTree<Space> && requires(const Space& space, const typename Space::State& state,
                                             typename Space::Result& result) { space.visit(state, result); };

/// The search that counts every state of `Space` in the result exactly once.
template <typename Space>
class Enumeration {
  using SkeletonSpace = detail::SkeletonSpace<Space>;

  static_assert(!detail::check_enumeration_space<SkeletonSpace>() || EnumerationSpace<SkeletonSpace>);
  static_assert(!detail::HasCosts<SkeletonSpace>,
                "lifeline: an Enumeration cannot have `get_cost`, because the timing decides which dominated "
                "states are visited");

 public:
  using State = typename Space::State;
  using Result = typename Space::Result;
  using Bag = detail::SkeletonBag<SkeletonSpace, std::monostate, false>;

  static constexpr bool has_keyed_states = detail::HasKeys<SkeletonSpace>;
  static constexpr bool emits_solutions =
      requires(const SkeletonSpace& space, const State& state) { space.get_solution(state); };

  /// `space` may point into the problem, which outlives the search.
  explicit Enumeration(Space space) : space_(std::move(space)) {
    detail::check_solution_member<SkeletonSpace>();
  }

  /// For the fingerprint of the search.
  [[nodiscard]] const Space& tie_parts() const { return space_; }

  /// For the runtime.
  [[nodiscard]] Bag make_root_bag() const { return detail::make_skeleton_root<Bag>(space_); }
  void enable_root_checks(const detail::Program& program) const
    requires detail::AppliesMoves<SkeletonSpace>
  {
    root_states_.enable_checks(program);
  }

 private:
  friend Bag;

  struct Visitor {
    const SkeletonSpace& space;
    Result& result;
    const BagContext<Enumeration>& context;

    static constexpr bool is_ordered = false;

    static void begin_search(const State& /*root*/) {}

    void visit(const State& state) {
      space.visit(state, result);
      if constexpr (emits_solutions) {
        if (const auto solution = context.has_solution_file() ? space.get_solution(state) : std::nullopt) {
          context.emit(*solution);
        }
      }
    }

    bool make_next_child(State& parent, State& child) { return space.make_next_child(parent, child); }

    static bool update_threshold() { return false; }
    static std::monostate get_bound(const State& /*state*/) { return {}; }
    static bool is_relevant(std::monostate /*bound*/) { return true; }
    bool make_next_move(const State& state, auto& cursor, auto& move) {
      return space.make_next_move(state, cursor, move);
    }
  };

  std::uint64_t call_with_visitor(auto& context, detail::NoSummary& /*summary*/, const auto& traverse) const {
    return traverse(
        detail::adapt_visitor<Bag>(space_, context, Visitor{space_, context.get_result(), context}));
  }

  SkeletonSpace space_;
  detail::RootStates root_states_;
};

}  // namespace lifeline
