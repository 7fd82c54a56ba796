// Sends the states of a space with `get_key` to the owners of their keys (journal/moves.md).
#pragma once

#include <utility>

#include "lifeline/skeletons/frame_stack.hpp"
#include "lifeline/skeletons/spaces.hpp"

namespace lifeline::detail {

/// A state that leaves for the owner of its key is no task of its bag, which yields after this many of them.
inline constexpr std::uint64_t max_spawns_per_batch = 4096;

/// Spawns `make_bag()` under the key of `state`, and returns true, unless the state has no key.
///
/// The bag must hold no Summary: a spawn survives a rollback, and the witness of a best value does not (R11).
template <typename Space>
bool spawn_by_key(const Space& space, const auto& context, const typename Space::State& state,
                  const auto& make_bag) {
  const auto spawn_bag = [&](const auto& key) {
    if constexpr (HasCosts<Space>) {
      context.spawn_if_better(key, space.get_cost(state), make_bag());
    } else {
      context.spawn_unique(key, make_bag());
    }
    return true;
  };
  const auto& key = space.get_key(state);
  if constexpr (is_specialization<std::remove_cvref_t<decltype(key)>, std::optional>) {
    return key && spawn_bag(*key);
  } else {
    return spawn_bag(key);
  }
}

/// The state of a FrameStack for a space with `make_next_child` and `get_key`.
template <typename State>
struct KeyedState {
  /// The root is the only child of a start frame, so that it passes through its key like any other state. A
  /// frame of the kind `finished_start` has no children.
  enum class Kind : std::uint8_t { state, start, finished_start };

  State state{};
  Kind kind = Kind::state;

  [[nodiscard]] const State& report() const { return state; }
};

/// Wraps a skeleton's visitor, so that only children without a key stay on the stack.
template <typename Bag, typename Space, typename Context, typename Visitor>
struct KeyedVisitor {
  using State = KeyedState<typename Space::State>;

  const Space& space;
  Context& context;
  Visitor visitor;
  Bag spawned_bag{};  ///< Empty between calls. It keeps its slot.
  std::uint64_t spawn_count = 0;
  bool has_interrupted_parent = false;  ///< The last child is a placeholder, and its parent may have more.

  static void begin_search(const State& /*root*/) {}

  void visit(const State& keyed_state) {
    if (keyed_state.kind == State::Kind::state) {
      visitor.visit(keyed_state.state);
    } else {
      visitor.begin_search(keyed_state.state);
    }
  }

  bool make_next_child(State& parent, State& child) {
    child.kind = State::Kind::state;
    has_interrupted_parent = false;
    while (make_any_child(parent, child)) {
      if (!spawn_child(child)) {
        return true;
      }
      if (++spawn_count >= max_spawns_per_batch || context.should_yield(0)) [[unlikely]] {
        child.kind = State::Kind::finished_start;
        has_interrupted_parent = true;
        return true;
      }
    }
    return false;
  }

 private:
  bool make_any_child(State& parent, State& child) {
    if (parent.kind == State::Kind::start) {
      parent.kind = State::Kind::finished_start;
      child.state = parent.state;  // A copy, since the start frame stays on the stack, and can be encoded.
      return true;
    }
    return parent.kind == State::Kind::state && visitor.make_next_child(parent.state, child.state);
  }

  bool spawn_child(const State& child) {
    const bool is_spawned = spawn_by_key(space, context, child.state, [&]() -> const Bag& {
      spawned_bag.push_frame({.state = child});
      return spawned_bag;
    });
    if (is_spawned) {
      spawned_bag.pop_frame();
      if constexpr (requires { visitor.verify_state(child.state); }) {
        visitor.verify_state(child.state);
      }
    }
    return is_spawned;
  }
};

}  // namespace lifeline::detail
