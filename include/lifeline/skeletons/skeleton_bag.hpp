// Selects the traversal for the form of a space.
#pragma once

#include "lifeline/skeletons/frame_stack.hpp"
#include "lifeline/skeletons/keyed_states.hpp"
#include "lifeline/skeletons/move_stack.hpp"
#include "lifeline/skeletons/worker_space.hpp"

namespace lifeline::detail {

/// States that travel to their keys have no sequential order.
template <typename Space, typename Bound, bool PrefersOrder, typename Summary = NoSummary>
using SkeletonBag = std::conditional_t<
    AppliesMoves<Space>, MoveStack<Space, Bound, PrefersOrder && !HasKeys<Space>, Summary>,
    std::conditional_t<HasKeys<Space>, FrameStack<KeyedState<typename Space::State>, false, Summary>,
                       FrameStack<typename Space::State, PrefersOrder, Summary>>>;

template <typename Bag, typename Space>
Bag make_skeleton_root(const Space& space) {
  using Start = KeyedState<typename Space::State>;
  if constexpr (AppliesMoves<Space>) {
    return Bag::make_root();
  } else if constexpr (HasKeys<Space>) {
    return Bag(Start{space.make_root(), Start::Kind::start});
  } else {
    return Bag(space.make_root());
  }
}

/// Returns the visitor that `Bag` calls in place of the skeleton's `visitor`.
template <typename Bag, typename Space, typename Context, typename Visitor>
auto adapt_visitor(const Space& space, Context& context, Visitor visitor) {
  if constexpr (HasKeys<Space> && !AppliesMoves<Space>) {
    return KeyedVisitor<Bag, Space, Context, Visitor>{space, context, std::move(visitor)};
  } else {
    return visitor;
  }
}

}  // namespace lifeline::detail
