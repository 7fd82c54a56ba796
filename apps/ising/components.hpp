#pragma once

#include <vector>

#include "ising/instance.hpp"

namespace solvers::ising {

/// A maximal set of spins that couplings connect.
struct Component {
  std::vector<SpinIndex> spins;  ///< Ascending. Spin i of `instance` is spins[i] of the whole instance.
  Instance instance;

  /// Returns the values of this component's spins in `all_values`.
  [[nodiscard]] Spins extract_values(const Spins& all_values) const;
  void assign_values(const Spins& values, Spins& all_values) const;
};

/// Returns the components in the order of their first spins.
std::vector<Component> find_components(const Instance& instance);

}  // namespace solvers::ising
