// Searches that change one state in place, of different shapes.
#pragma once

#include <array>
#include <bit>
#include <climits>
#include <lifeline/skeletons.hpp>
#include <numeric>
#include <vector>

#include "mix_bits.hpp"

/// Tiny state, shallow tree: the placements of 13 queens, with three bit masks.
struct QueenMoves {
  int size = 13;

  struct State {
    std::uint32_t columns, left_diagonals, right_diagonals;
    int row;
  };
  using Move = std::uint32_t;
  using Result = lifeline::Sum<>;

  static State make_root() { return {}; }
  [[nodiscard]] std::uint32_t make_cursor(const State& state) const {
    const std::uint32_t attacked =
        state.columns | state.left_diagonals >> state.row | state.right_diagonals >> (size - state.row);
    return ~attacked & ((1U << size) - 1);
  }
  static bool make_next_move(const State& /*state*/, std::uint32_t& free_columns, Move& move) {
    move = free_columns & -free_columns;
    free_columns ^= move;
    return move != 0;
  }
  void toggle_queen(State& state, Move move) const {
    state.columns ^= move;
    state.left_diagonals ^= move << state.row;
    state.right_diagonals ^= move << (size - state.row);
  }
  void apply_move(State& state, Move move) const {
    toggle_queen(state, move);
    ++state.row;
  }
  void undo_move(State& state, Move move) const {
    --state.row;
    toggle_queen(state, move);
  }
  void visit(const State& state, Result& result) const { result.add(state.row == size ? 1 : 0); }
};

/// The cheapest tasks, with predictable branches: the subsets of 24 items that have half of the total weight.
struct SubsetMoves {
  int item_count = 24;

  struct State {
    int index, weight;
  };
  using Move = int;
  using Result = lifeline::Sum<>;

  static State make_root() { return {}; }
  [[nodiscard]] int make_cursor(const State& state) const { return state.index < item_count ? 2 : 0; }
  static bool make_next_move(const State& state, int& remaining_count, Move& move) {
    move = remaining_count == 2 ? state.index : -state.index;
    return remaining_count-- > 0;
  }
  static void apply_move(State& state, Move move) { state = {state.index + 1, state.weight + move}; }
  static void undo_move(State& state, Move move) { state = {state.index - 1, state.weight - move}; }
  static void visit(const State& state, Result& result) { result.add(state.weight == 0 ? 1 : 0); }
};

/// A state of 1 MB: the self-avoiding walks of 11 steps on the cubic lattice.
struct WalkMoves {
  int length = 11;
  int side = 101;

  struct State {
    std::vector<char> is_occupied;
    int site, step_count;
  };
  using Move = int;
  using Result = lifeline::Sum<>;

  [[nodiscard]] State make_root() const {
    const int site_count = side * side * side;
    State state{std::vector<char>(site_count), site_count / 2, 0};
    state.is_occupied[state.site] = 1;
    return state;
  }
  [[nodiscard]] int make_cursor(const State& state) const { return state.step_count < length ? 6 : 0; }
  bool make_next_move(const State& state, int& remaining_count, Move& move) const {
    while (remaining_count > 0) {
      --remaining_count;
      move = (remaining_count % 2 == 0 ? 1 : -1) * (remaining_count < 2   ? 1
                                                    : remaining_count < 4 ? side
                                                                          : side * side);
      if (state.is_occupied[state.site + move] == 0) {
        return true;
      }
    }
    return false;
  }
  static void apply_move(State& state, Move move) {
    state.is_occupied[state.site += move] = 1;
    ++state.step_count;
  }
  static void undo_move(State& state, Move move) {
    state.is_occupied[state.site] = 0;
    state.site -= move;
    --state.step_count;
  }
  void visit(const State& state, Result& result) const { result.add(state.step_count == length ? 1 : 0); }
};

/// A deep tree: a random binary tree of `state_count` states, whose depth is about 3.5 times the root of
/// that.
struct DeepMoves {
  std::uint64_t state_count = 10'000'000;

  struct State {
    std::uint64_t first_index, size;
  };
  using Move = State;
  using Result = lifeline::Sum<>;

  [[nodiscard]] State make_root() const { return {0, state_count}; }
  static State make_cursor(const State& state) { return {state.first_index + 1, state.size - 1}; }

  /// The smaller of two subtrees exceeds n states with probability n^(-1/2).
  static bool make_next_move(const State& state, State& rest, Move& move) {
    std::uint64_t size = rest.size;
    if (size > 1 && size == state.size - 1) {
      const std::uint64_t hash = mix_bits(rest.first_index);
      const std::uint64_t smaller_size =
          std::min(std::uint64_t{1} << (2 * std::countr_zero(hash | 1U << 30U)), size / 2);
      size = hash >> 63U == 0 ? smaller_size : size - smaller_size;
    }
    move = {rest.first_index, size};
    rest = {rest.first_index + size, rest.size - size};
    return size > 0;
  }
  static State apply_move(State& state, const Move& move) { return std::exchange(state, move); }
  static void undo_move(State& state, const Move& /*move*/, const State& previous_state) {
    state = previous_state;
  }
  static void visit(const State& state, Result& result) { result.add(state.first_index % 3); }
};

/// Branch-and-bound: a shortest tour. The bound adds the shortest edge of each city that is left, and
/// `bound_repeat_count` adds to its cost.
struct TourMoves {
  using Value = int;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;
  static constexpr int max_city_count = 32;

  int city_count = 19;
  int bound_repeat_count = 0;
  std::array<std::array<int, max_city_count>, max_city_count> distances{};
  std::array<int, max_city_count> min_distances{};

  struct State {
    std::uint32_t free_cities;
    int city, length, min_remaining_length;
  };
  using Move = int;

  static TourMoves make_instance(int city_count, int bound_repeat_count) {
    TourMoves space{city_count, bound_repeat_count};
    for (int from = 0; from < city_count; ++from) {
      space.min_distances[from] = INT_MAX;
      for (int to = 0; to < city_count; ++to) {
        space.distances[from][to] =
            100 + static_cast<int>(mix_bits(((from + 1) * (to + 1) * 64) + from + to) % 900);
        space.min_distances[from] =
            std::min(space.min_distances[from], from == to ? INT_MAX : space.distances[from][to]);
      }
    }
    return space;
  }

  [[nodiscard]] State make_root() const {
    return {(1U << city_count) - 2, 0, 0, std::accumulate(min_distances.begin(), min_distances.end(), 0)};
  }
  static std::uint32_t make_cursor(const State& state) { return state.free_cities; }
  static bool make_next_move(const State& /*state*/, std::uint32_t& cities, Move& city) {
    city = std::countr_zero(cities);
    return std::exchange(cities, cities & (cities - 1)) != 0;
  }
  int apply_move(State& state, Move city) const {
    state.free_cities ^= 1U << city;
    state.length += distances[state.city][city];
    state.min_remaining_length -= min_distances[state.city];
    return std::exchange(state.city, city);
  }
  void undo_move(State& state, Move city, int previous_city) const {
    state.city = previous_city;
    state.min_remaining_length += min_distances[previous_city];
    state.length -= distances[previous_city][city];
    state.free_cities ^= 1U << city;
  }
  [[nodiscard]] Value get_bound(const State& state) const {
    std::uint64_t hash = state.free_cities;
    for (int repeat = 0; repeat < bound_repeat_count; ++repeat) {
      hash = mix_bits(hash + 1);
    }
    return state.length + state.min_remaining_length - (hash == UINT64_MAX ? 1 : 0);
  }
  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    return state.free_cities == 0 ? std::optional(state.length + distances[state.city][0]) : std::nullopt;
  }
  static int get_witness(const State& state) { return state.city; }
};

/// Decision, with an undo record on the heap: the coloring of a random graph with forward checking. It has
/// none.
struct ColoringMoves {
  int color_count = 5;
  std::vector<std::vector<int>> later_neighbors;

  struct State {
    std::vector<std::uint32_t> free_colors;
    int vertex;
    int empty_count;
  };
  using Move = std::uint32_t;

  static ColoringMoves make_instance(int vertex_count) {
    ColoringMoves space{.later_neighbors = std::vector<std::vector<int>>(vertex_count)};
    for (int vertex = 0; vertex < vertex_count; ++vertex) {
      for (int other = vertex + 1; other < vertex_count; ++other) {
        if (mix_bits((vertex * vertex_count) + other) % 100 < 30) {
          space.later_neighbors[vertex].push_back(other);
        }
      }
    }
    return space;
  }

  [[nodiscard]] State make_root() const {
    return {std::vector<std::uint32_t>(later_neighbors.size() + 1, (1U << color_count) - 1), 0, 0};
  }
  [[nodiscard]] std::uint32_t make_cursor(const State& state) const {
    return state.empty_count > 0 || is_solution(state) ? 0 : state.free_colors[state.vertex];
  }
  static bool make_next_move(const State& /*state*/, std::uint32_t& colors, Move& color) {
    color = colors & -colors;
    colors ^= color;
    return color != 0;
  }
  std::vector<int> apply_move(State& state, Move color) const {
    std::vector<int> changed_vertices;
    changed_vertices.reserve(later_neighbors[state.vertex].size());
    for (const int neighbor : later_neighbors[state.vertex++]) {
      if ((state.free_colors[neighbor] & color) != 0) {
        state.empty_count += (state.free_colors[neighbor] ^= color) == 0 ? 1 : 0;
        changed_vertices.push_back(neighbor);
      }
    }
    return changed_vertices;
  }
  static void undo_move(State& state, Move color, const std::vector<int>& changed_vertices) {
    for (const int neighbor : changed_vertices) {
      state.free_colors[neighbor] |= color;
    }
    state.empty_count = 0;
    --state.vertex;
  }
  [[nodiscard]] bool is_solution(const State& state) const {
    return state.empty_count == 0 && state.vertex == std::ssize(later_neighbors);
  }
  static int get_witness(const State& state) { return state.vertex; }
};
