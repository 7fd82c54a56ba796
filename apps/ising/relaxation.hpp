// The semidefinite lower bound: each spin becomes a unit vector, and each product of spins an inner product.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

namespace solvers::ising {

using SpinVector = std::array<float, 16>;

/// Returns `count` pseudo-random unit vectors.
std::vector<SpinVector> make_spin_vectors(std::size_t count);

struct RelaxationOutcome {
  /// Proves that s' * matrix * s / 2 > threshold for every vector s of spins.
  bool exceeds_threshold = false;
  /// Otherwise: the spin, other than spin 0, whose alignment with spin 0 should be decided next.
  std::size_t branch_index = 0;
  bool is_aligned = false;  ///< The more promising decision.
};

/// Lowers the relaxed energy by coordinate descent on `vectors`, until it is at most `threshold` or a dual
/// solution shows that it cannot be. `matrix` is symmetric with a zero diagonal and has one row for each of
/// at least two vectors. The descent only affects the running time: the proof accounts for rounding errors.
RelaxationOutcome solve_relaxation(std::span<const double> matrix, std::span<SpinVector> vectors,
                                   double threshold);

/// Returns a number <= 0 that is proven to be below s' * matrix * s / 2 for every vector s of spins. The
/// arguments are as above, and the absolute values in `matrix` must have a sum of at most 2.
double compute_relaxed_bound(std::span<const double> matrix, std::span<SpinVector> vectors);

}  // namespace solvers::ising
