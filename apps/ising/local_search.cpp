#include "ising/local_search.hpp"

#include <algorithm>
#include <limits>
#include <random>

namespace solvers::ising {

Spins find_low_energy_state(const std::vector<Energy>& matrix, SpinIndex spin_count) {
  Spins spins(spin_count, 1);
  std::vector<Energy> fields(spin_count);
  for (std::size_t index = 0; index < matrix.size(); ++index) {
    fields[index / spin_count] += matrix[index];
  }
  Energy energy = 0;  // Relative to the initial state.
  Energy best_energy = 0;
  Spins best_spins = spins;
  std::vector<unsigned> tabu_ends(spin_count);
  std::minstd_rand random;
  const unsigned step_count = std::min(10 * spin_count * spin_count, 200'000U);
  for (unsigned step = 0; step < step_count; ++step) {
    auto spin = static_cast<SpinIndex>(random() % spin_count);
    // A few random flips at regular intervals leave the current local minimum.
    if (step % (20 * spin_count) >= spin_count / 4) {
      Energy best_gain = std::numeric_limits<Energy>::min();
      for (SpinIndex index = 0; index < spin_count; ++index) {
        const Energy gain = fields[index] * spins[index];
        if (gain > best_gain && (tabu_ends[index] <= step || energy - 2 * gain < best_energy)) {
          best_gain = gain;
          spin = index;
        }
      }
    }
    energy -= 2 * fields[spin] * spins[spin];
    spins[spin] = static_cast<std::int8_t>(-spins[spin]);
    const Energy change = 2 * spins[spin];
    for (SpinIndex index = 0; index < spin_count; ++index) {
      fields[index] += change * matrix[spin * spin_count + index];
    }
    tabu_ends[spin] = step + 2 + static_cast<unsigned>(random() % (spin_count / 5 + 1));
    if (energy < best_energy) {
      best_energy = energy;
      best_spins = spins;
    }
  }
  return best_spins;
}

}  // namespace solvers::ising
