#include "ising/relaxation.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>
#include <random>
#include <utility>

// The loader selects a clone for the processor before the thread sanitizer is initialized.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define FOR_EACH_INSTRUCTION_SET __attribute__((target_clones("avx512f", "fma", "default")))
#else
#define FOR_EACH_INSTRUCTION_SET
#endif

namespace solvers::ising {
namespace {

using Lanes = float __attribute__((vector_size(sizeof(SpinVector))));

/// Adds `factor` * `vector` to `sum`.
[[gnu::always_inline]] inline void add_multiple(Lanes& sum, float factor, const SpinVector& vector) {
  Lanes lanes;
  std::memcpy(&lanes, vector.data(), sizeof(lanes));
  sum += factor * lanes;
}

[[gnu::always_inline]] inline float sum_lanes(const Lanes& lanes) {
  const auto half = __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3, 4, 5, 6, 7) +
                    __builtin_shufflevector(lanes, lanes, 8, 9, 10, 11, 12, 13, 14, 15);
  const auto quarter =
      __builtin_shufflevector(half, half, 0, 1, 2, 3) + __builtin_shufflevector(half, half, 4, 5, 6, 7);
  return (quarter[0] + quarter[2]) + (quarter[1] + quarter[3]);
}

float get_inner_product(const SpinVector& left, const SpinVector& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0F);
}

// journal/ising.md has the measurements behind these values.
constexpr float overrelaxation = 0.8F;
constexpr int max_sweep_count = 64;
/// A proof is attempted once the energy's distance to the threshold is this multiple of its last change.
constexpr double proof_distance_factor = 4;

/// Turns each vector against its local field. Stores the fields' magnitudes, which converge to the dual
/// solution.
FOR_EACH_INSTRUCTION_SET
void sweep_vectors(const float* matrix, SpinVector* vectors, std::size_t size, double* field_norms) {
  for (std::size_t row = 0; row < size; ++row) {
    const float* const strengths = matrix + row * size;
    Lanes sums[4] = {};  // Independent sums hide the latency of the additions.
    std::size_t column = 0;
    for (; column + 4 <= size; column += 4) {
      for (std::size_t index = 0; index < 4; ++index) {
        add_multiple(sums[index], strengths[column + index], vectors[column + index]);
      }
    }
    for (; column < size; ++column) {
      add_multiple(sums[0], strengths[column], vectors[column]);
    }
    const Lanes field = (sums[0] + sums[1]) + (sums[2] + sums[3]);
    const float norm = std::sqrt(sum_lanes(field * field));
    field_norms[row] = norm;
    if (norm > 1e-15F) {
      Lanes vector = -(1 + overrelaxation) * field;
      add_multiple(vector, -overrelaxation * norm, vectors[row]);
      vector *= 1 / std::sqrt(sum_lanes(vector * vector));
      std::memcpy(vectors[row].data(), &vector, sizeof(vector));
    }
  }
}

/// Runs a Cholesky factorization on the upper triangle, and returns true if every pivot is positive.
FOR_EACH_INSTRUCTION_SET
bool is_positive_definite(double* matrix, std::size_t size) {
  for (std::size_t pivot = 0; pivot < size; ++pivot) {
    const double* __restrict const pivot_row = matrix + pivot * size;
    if (!(pivot_row[pivot] > 0)) {
      return false;
    }
    const double inverse = 1 / pivot_row[pivot];
    for (std::size_t row = pivot + 1; row < size; ++row) {
      double* __restrict const target_row = matrix + row * size;
      const double factor = pivot_row[row] * inverse;
      for (std::size_t column = row; column < size; ++column) {
        target_row[column] -= factor * pivot_row[column];
      }
    }
  }
  return true;
}

/// If matrix + diag(y) is positive semidefinite, s' * matrix * s >= -sum(y) for all spins s. Tests the y that
/// adds one constant to all `field_norms` so that this bound just exceeds 2 * `threshold`.
bool prove_bound(std::span<const double> matrix, std::span<const double> field_norms, double threshold) {
  const std::size_t size = field_norms.size();
  const auto dimension = static_cast<double>(size);
  const double norm_sum = std::reduce(field_norms.begin(), field_norms.end());
  // A successful factorization shows that no eigenvalue is below about -size * 2^-53 * trace. The margin is a
  // multiple of that, and also covers the rounding of the matrix, of `threshold` and of these sums.
  const double margin = (dimension + 16) * 0x1p-49 * (std::abs(2 * threshold) + norm_sum);
  const double shift = (-2 * threshold - norm_sum) / dimension - margin;
  thread_local std::vector<double> shifted_matrix;
  shifted_matrix.assign(matrix.begin(), matrix.end());
  for (std::size_t index = 0; index < size; ++index) {
    shifted_matrix[index * size + index] = field_norms[index] + shift;
  }
  return is_positive_definite(shifted_matrix.data(), size);
}

}  // namespace

std::vector<SpinVector> make_spin_vectors(std::size_t count) {
  std::minstd_rand random;
  std::vector<SpinVector> vectors(count);
  for (SpinVector& vector : vectors) {
    std::ranges::generate(vector, [&] { return random() % 2 == 0 ? 0.25F : -0.25F; });
  }
  return vectors;
}

RelaxationOutcome solve_relaxation(std::span<const double> matrix, std::span<SpinVector> vectors,
                                   double threshold) {
  const std::size_t size = vectors.size();
  thread_local std::vector<float> single_matrix;
  single_matrix.assign(matrix.begin(), matrix.end());
  std::vector<double> field_norms(size);
  double previous_energy = std::numeric_limits<double>::infinity();
  int next_proof_index = 2;
  for (int sweep_index = 0; sweep_index < max_sweep_count; ++sweep_index) {
    sweep_vectors(single_matrix.data(), vectors.data(), size, field_norms.data());
    const double energy = -std::reduce(field_norms.begin(), field_norms.end()) / 2;
    if (energy <= threshold && sweep_index >= 2) {
      break;
    }
    if (sweep_index >= next_proof_index &&
        proof_distance_factor * std::abs(previous_energy - energy) < energy - threshold) {
      if (prove_bound(matrix, field_norms, threshold)) {
        return {.exceeds_threshold = true};
      }
      next_proof_index = sweep_index + 2 + sweep_index / 2;
    }
    previous_energy = energy;
  }

  const std::size_t index =
      std::max_element(field_norms.begin() + 1, field_norms.end()) - field_norms.begin();
  return {.branch_index = index, .is_aligned = get_inner_product(vectors[0], vectors[index]) >= 0};
}

double compute_relaxed_bound(std::span<const double> matrix, std::span<SpinVector> vectors) {
  constexpr double precision = 1e-4;
  const std::vector<float> single_matrix(matrix.begin(), matrix.end());
  std::vector<double> field_norms(vectors.size());
  double energy = 0;
  for (int sweep_index = 0; sweep_index < max_sweep_count; ++sweep_index) {
    sweep_vectors(single_matrix.data(), vectors.data(), vectors.size(), field_norms.data());
    const double previous_energy =
        std::exchange(energy, -std::reduce(field_norms.begin(), field_norms.end()) / 2);
    if (std::abs(energy - previous_energy) <= precision * -energy) {
      break;
    }
  }
  // The loop ends at the latest when the shift makes the matrix diagonally dominant.
  double margin = std::max(16 * precision * -energy, 0x1p-40);
  while (!prove_bound(matrix, field_norms, energy - margin)) {
    margin *= 2;
  }
  return energy - margin;
}

}  // namespace solvers::ising
