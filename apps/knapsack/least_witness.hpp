// The witness of `--deterministic`. The dynamic program discards ties, so the tree lacks most optima.
#pragma once

#include "knapsack/relaxation.hpp"

namespace solvers::knapsack {

/// Returns the lexicographically least item list with the profit of `witness`, which must be optimal and
/// ascending. It solves a smaller instance for each item that an optimum might hold and `witness` lacks.
std::vector<ItemIndex> find_least_witness(const Instance& instance, const std::vector<ItemIndex>& witness);

}  // namespace solvers::knapsack
