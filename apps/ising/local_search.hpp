#pragma once

#include "ising/instance.hpp"

namespace solvers::ising {

/// Returns a state of low energy, by a deterministic tabu search of some milliseconds. `matrix` is the
/// symmetric coupling matrix of `spin_count` rows.
Spins find_low_energy_state(const std::vector<Energy>& matrix, SpinIndex spin_count);

}  // namespace solvers::ising
