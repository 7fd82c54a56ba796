// Counts the states of a hard-core lattice gas: the sets of sites of a grid of which no two are neighbors.
//
// The count of a connected set of free sites is a sum: one site is empty or occupied. That of any other set
// is the product of the counts of its components.
#pragma once

#include <lifeline/skeletons.hpp>

struct LatticeGas {
  using Value = std::uint64_t;  // 64 sites have fewer than 2^64 states, since two of them are neighbors.
  using Sites = std::uint64_t;  // Bit `width * y + x` stands for the site (x, y).

  int width = 0;
  Sites all_sites = 0;
  Sites first_column = 0;

  static LatticeGas make_grid(int width, int height) {
    LatticeGas grid{.width = width, .all_sites = ~Sites{0} >> (64 - (width * height))};
    for (int y = 0; y < height; ++y) {
      grid.first_column |= Sites{1} << (width * y);
    }
    return grid;
  }

  struct State {
    Sites sites = 0;      // The free sites that the remaining children cover.
    Sites component = 0;  // That of the first of them.
    bool is_product = false;
    bool has_empty_child = false;  // Of a sum: the child in which the first site is empty has been made.
  };

  struct Operation {
    bool is_product = false;

    void combine(Value& total, Value value) const { total = is_product ? total * value : total + value; }
  };

  [[nodiscard]] State make_root() const { return make_state(all_sites); }

  static Operation get_operation(const State& state) { return {state.is_product}; }
  static Value get_initial_value(const State& state) { return state.is_product ? 1 : 0; }

  bool make_next_child(State& parent, State& child) const {
    if (parent.sites == 0) {
      return false;
    }
    const Sites first_site = parent.sites & -parent.sites;
    if (parent.is_product) {
      child = {.sites = parent.component, .component = parent.component};
      parent.sites ^= parent.component;
      parent.component = find_component(parent.sites);
    } else if (!std::exchange(parent.has_empty_child, true)) {
      child = make_state(parent.sites ^ first_site);
    } else {
      child = make_state(std::exchange(parent.sites, 0) & ~add_neighbors(first_site));
    }
    return true;
  }

  /// No site gives the empty product.
  [[nodiscard]] State make_state(Sites sites) const {
    const Sites component = find_component(sites);
    return {.sites = sites, .component = component, .is_product = sites == 0 || component != sites};
  }

  [[nodiscard]] Sites find_component(Sites sites) const {
    Sites component = 0;
    for (Sites larger = sites & -sites; larger != component; larger = add_neighbors(component) & sites) {
      component = larger;
    }
    return component;
  }

  [[nodiscard]] Sites add_neighbors(Sites sites) const {
    return sites | (sites << 1U & ~first_column) | (sites & ~first_column) >> 1U | sites << width |
           sites >> width;
  }
};
