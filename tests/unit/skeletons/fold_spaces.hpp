#pragma once

#include <chrono>
#include <lifeline/skeletons.hpp>
#include <thread>

namespace lifeline::testing {

/// A random expression modulo a prime. Each state has a `finish` that is not linear, so a value changes if a
/// part is lost, repeated, or given to another state.
struct RandomExpression {
  static constexpr std::uint64_t modulus = 4'294'967'291;

  std::uint64_t seed = 1;
  std::uint32_t depth = 0;
  std::uint32_t min_child_count = 0;
  std::uint32_t max_child_count = 3;
  std::uint64_t seed_count = UINT64_MAX;  ///< With few of them, many states are equal.
  std::uint32_t leaf_sleep_us = 0;

  using Value = std::uint64_t;

  struct State {
    std::uint64_t seed = 0;
    std::uint32_t depth = 0;
    std::uint32_t child_count = 0;
  };

  struct Operation {
    bool is_product = false;
    std::uint32_t offset = 0;

    void combine(Value& total, Value value) const {
      total = (is_product ? total * value : total + value) % modulus;
    }
    [[nodiscard]] Value finish(Value total) const { return 1 + (((total * total) + offset) % (modulus - 1)); }
  };

  [[nodiscard]] State make_state(std::uint64_t state_seed, std::uint32_t state_depth) const {
    const auto child_count = static_cast<std::uint32_t>(
        min_child_count + (detail::mix_hash(state_seed, 0) >> 20U) % (max_child_count - min_child_count + 1));
    return {state_seed, state_depth,
            state_depth == depth ? 0
            : state_depth == 0   ? max_child_count
                                 : child_count};
  }

  [[nodiscard]] State make_root() const { return make_state(seed, 0); }

  bool make_next_child(State& parent, State& child) const {
    if (parent.child_count == 0) {
      return false;
    }
    child = make_state((detail::mix_hash(parent.seed, parent.child_count--) >> 8U) % seed_count,
                       parent.depth + 1);
    return true;
  }

  static Operation get_operation(const State& state) {
    return {state.seed % 2 == 0, static_cast<std::uint32_t>(state.seed % 1000)};
  }

  [[nodiscard]] Value get_initial_value(const State& state) const {
    if (leaf_sleep_us > 0 && state.child_count == 0) {
      std::this_thread::sleep_for(std::chrono::microseconds(leaf_sleep_us));
    }
    return 1 + (state.seed % (modulus - 1));
  }
};

/// Only the states of even depths have a key.
struct MemoizedExpression : RandomExpression {
  [[nodiscard]] RandomExpression get_derived_data() const { return {*this}; }

  static std::optional<std::pair<std::uint64_t, std::uint32_t>> get_key(const State& state) {
    return state.depth % 2 == 0 ? std::optional(std::pair(state.seed, state.depth)) : std::nullopt;
  }
};

inline std::uint64_t evaluate_recursively(const RandomExpression& space, RandomExpression::State state,
                                          std::uint64_t& state_count) {
  ++state_count;
  const RandomExpression::Operation operation = RandomExpression::get_operation(state);
  std::uint64_t total = space.get_initial_value(state);
  for (RandomExpression::State child; space.make_next_child(state, child);) {
    operation.combine(total, evaluate_recursively(space, child, state_count));
  }
  return operation.finish(total);
}

}  // namespace lifeline::testing
