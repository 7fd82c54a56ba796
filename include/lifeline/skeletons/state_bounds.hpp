// The bounds of states and bags, for reports (journal/proven-bound.md).
#pragma once

#include <chrono>

#include "lifeline/detail/exact_optional.hpp"
#include "lifeline/skeletons/keyed_states.hpp"
#include "lifeline/skeletons/objective.hpp"

namespace lifeline::detail {

template <typename Space>
using ObjectiveOf = Objective<typename Space::Value, Space::goal>;

template <typename Space>
[[gnu::always_inline]] inline auto get_exact_value(const Space& space, const typename Space::State& state) {
  return convert_exactly<std::optional<typename Space::Value>>(space.get_value(state));
}

/// Returns the tightest known bound of the descendants that `state` has not produced yet.
template <typename Space>
BoundRank compute_descendant_bound(const Space& space, const typename Space::State& state) {
  const BoundRank bound = ObjectiveOf<Space>::get_rank(space.get_bound(state));
  if constexpr (requires { space.get_proven_bound(state); }) {
    return std::max(bound, ObjectiveOf<Space>::get_rank(space.get_proven_bound(state)));
  } else {
    return bound;
  }
}

/// Also covers the value of `state` itself.
template <typename Space>
BoundRank compute_subtree_bound(const Space& space, const typename Space::State& state) {
  const auto value = get_exact_value(space, state);
  return std::min(value ? ObjectiveOf<Space>::get_rank(*value) : BoundRank::infeasible,
                  compute_descendant_bound(space, state));
}

template <typename Space, typename Frame>
BoundRank compute_frame_bound(const Space& space, const Frame& frame) {
  if constexpr (AppliesMoves<Space>) {
    return frame.is_visited || frame.state.depth > 0 ? ObjectiveOf<Space>::get_rank(frame.state.bound)
                                                     : BoundRank::unbounded;
  } else {
    return frame.is_visited ? compute_descendant_bound(space, frame.state)
                            : compute_subtree_bound(space, frame.state);
  }
}

/// Limits the time that one thread spends on the bounds of its bags.
class BoundBudget {
 public:
  using Clock = std::chrono::steady_clock;

  static BoundBudget& get_thread_budget() {
    thread_local BoundBudget budget;
    return budget;
  }

  /// Frames near the root stay pending longest, and determine the job's bound. So deeper ones, which have a
  /// greater OrderKey::length, get only a part of the budget.
  [[nodiscard]] Clock::time_point get_deadline(Clock::time_point now, unsigned key_length) const {
    return now - used_time_ + ((now - start_time_) / (min_period_ratio + (16 * key_length)));
  }

  void charge_time(Clock::duration duration) { used_time_ += duration; }

 private:
  static constexpr unsigned min_period_ratio = 160;

  /// In the past, so that the first bags of a thread have a budget.
  Clock::time_point start_time_ = Clock::now() - std::chrono::milliseconds(200);
  Clock::duration used_time_{};
};

/// Returns a bound of `bag` that is at least as tight as `inherited_bound`, which must hold for it.
template <typename Space, typename Bag>
BoundRank tighten_bag_bound(const Space& space, const Bag& bag, BoundRank inherited_bound) {
  using Clock = BoundBudget::Clock;
  constexpr std::chrono::milliseconds max_delay{20};  // A thief or a leave may be waiting for the bag.
  BoundBudget& budget = BoundBudget::get_thread_budget();
  const Clock::time_point start_time = Clock::now();
  std::optional<Clock::time_point> deadline;
  BoundRank bound = BoundRank::infeasible;
  try {
    bag.visit_frames([&](const auto& frame) {
      if (!deadline) {
        deadline = std::min(budget.get_deadline(start_time, frame.key.length), start_time + max_delay);
      }
      const bool has_budget = AppliesMoves<Space> || Clock::now() < *deadline;
      bound = std::min(bound, has_budget ? compute_frame_bound(space, frame) : BoundRank::unbounded);
      return bound > inherited_bound;
    });
  } catch (const std::exception&) {
    bound = BoundRank::unbounded;  // The task that reaches the state reports the error.
  }
  budget.charge_time(Clock::now() - start_time);
  return std::max(bound, inherited_bound);
}

}  // namespace lifeline::detail
