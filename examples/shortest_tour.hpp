// A shortest round trip through cities with pseudo-random distances. Of the paths that have passed the same
// cities and end in the same one, only the shortest matters, as in the algorithm of Held and Karp.
#pragma once

#include <lifeline/skeletons.hpp>

struct ShortestTour {
  using Value = int;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;
  static constexpr int max_city_count = 24;

  int city_count = 0;

  struct State {
    std::array<std::uint8_t, max_city_count> cities;  // The path, which starts in city 0.
    int size;
    int length;
    std::uint32_t free_cities;
    std::uint32_t choices;  // The free cities to which no child has gone yet.
  };

  static int get_distance(int from, int to) {
    return 1 + ((from + 7) * (to + 7) * (from + to + 13) * 31 % 997);
  }

  [[nodiscard]] State make_root() const { return {{}, 1, 0, (1U << city_count) - 2, (1U << city_count) - 2}; }

  static void append_city(State& state, int city) {
    state.length += get_distance(state.cities[state.size - 1], city);
    state.cities[state.size++] = static_cast<std::uint8_t>(city);
    state.choices = state.free_cities ^= 1U << city;
  }

  static bool make_next_child(State& parent, State& child) {
    if (parent.choices == 0) {
      return false;
    }
    child = parent;
    append_city(child, std::countr_zero(parent.choices));
    parent.choices &= parent.choices - 1;
    return true;
  }

  static std::uint32_t get_key(const State& state) {
    return (state.free_cities * 32) + state.cities[state.size - 1];
  }
  static int get_cost(const State& state) { return state.length; }

  static Value get_bound(const State& state) { return state.length; }
  static std::optional<Value> get_value(const State& state) {
    const Value length = state.length + get_distance(state.cities[state.size - 1], 0);
    return state.free_cities == 0 ? std::optional(length) : std::nullopt;
  }
  static std::vector<int> get_witness(const State& state) {
    return {state.cities.begin(), state.cities.begin() + state.size};
  }
};
