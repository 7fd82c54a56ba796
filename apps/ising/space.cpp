#include "ising/space.hpp"

#include <numeric>

#include "ising/elimination.hpp"
#include "ising/local_search.hpp"

namespace solvers::ising {

Space::Space(const Instance& instance, std::optional<std::vector<SpinIndex>> elimination_order,
             bool is_deterministic)
    : instance_(&instance),
      elimination_order_(std::move(elimination_order)),
      is_deterministic_(is_deterministic) {
  for (const Coupling& coupling : instance.couplings) {
    total_strength_ += std::abs(coupling.strength);
  }
  if (elimination_order_) {
    return;
  }
  const SpinIndex size = instance.spin_count;
  matrix_.resize(std::size_t{size} * size);
  for (const auto& [first, second, strength] : instance.couplings) {
    matrix_[first * size + second] = matrix_[second * size + first] = strength;
    energy_step_ = std::gcd(energy_step_, 2 * strength);
  }
  energy_step_ = std::max<Energy>(energy_step_, 1);
}

Space::State Space::make_root() const {
  if (elimination_order_ || instance_->spin_count == 0) {
    return {};
  }
  State root{.spins = Spins(instance_->spin_count), .vectors = make_spin_vectors(instance_->spin_count)};
  root.spins[0] = 1;
  return root;
}

bool Space::make_next_child(State& parent, State& child, Value threshold) const {
  if (parent.vectors.size() <= 1 || parent.child_count == 2 ||
      (parent.child_count == 0 && !choose_branch(parent, threshold))) {
    return false;
  }
  child.spins = parent.spins;
  child.spins[parent.branch_spin] = parent.next_value;
  child.vectors = parent.vectors;
  child.vectors.erase(child.vectors.begin() + parent.branch_vector_index);
  child.child_count = 0;
  parent.next_value = static_cast<std::int8_t>(-parent.next_value);
  if (++parent.child_count == 2) {
    parent.vectors.clear();
  }
  return true;
}

Space::Subproblem Space::make_subproblem(const State& state) const {
  const SpinIndex spin_count = instance_->spin_count;
  std::vector<SpinIndex> row_spins{0};
  std::vector<Energy> fields(spin_count);
  Energy assigned_energy = 0;
  for (SpinIndex spin = 0; spin < spin_count; ++spin) {
    const std::int8_t value = state.spins[spin];
    if (value == 0) {
      row_spins.push_back(spin);
      continue;
    }
    assigned_energy += value * fields[spin];
    for (SpinIndex other = 0; other < spin_count; ++other) {
      fields[other] += value * matrix_[spin * spin_count + other];
    }
  }

  const std::size_t size = row_spins.size();
  const double scale = 1 / static_cast<double>(std::max<Energy>(total_strength_, 1));
  thread_local std::vector<double> matrix;
  matrix.resize(size * size);
  matrix[0] = 0;
  Energy doubled_free_strength = 0;
  for (std::size_t row = 1; row < size; ++row) {
    const Energy field = fields[row_spins[row]];
    matrix[row] = matrix[row * size] = static_cast<double>(field) * scale;
    doubled_free_strength += 2 * std::abs(field);
    const Energy* const strengths = &matrix_[row_spins[row] * spin_count];
    for (std::size_t column = 1; column < size; ++column) {
      const Energy strength = strengths[row_spins[column]];
      matrix[row * size + column] = static_cast<double>(strength) * scale;
      doubled_free_strength += std::abs(strength);
    }
  }
  return {std::move(row_spins), matrix, scale, assigned_energy, assigned_energy - doubled_free_strength / 2};
}

bool Space::choose_branch(State& state, Value threshold) const {
  const auto [row_spins, matrix, scale, assigned_energy, min_energy] = make_subproblem(state);
  if (min_energy > threshold) {
    return false;
  }

  threshold = std::min(threshold, total_strength_);
  threshold -= (threshold + total_strength_) % energy_step_;
  const RelaxationOutcome outcome =
      solve_relaxation(matrix, state.vectors, static_cast<double>(threshold - assigned_energy) * scale);
  state.branch_vector_index = static_cast<std::uint32_t>(outcome.branch_index);
  state.branch_spin = row_spins[outcome.branch_index];
  state.next_value = outcome.is_aligned ? 1 : -1;
  return !outcome.exceeds_threshold;
}

Space::Value Space::get_proven_bound(const State& state) const {
  if (state.spins.empty()) {
    return -total_strength_;  // The only solution is the initial one.
  }
  State remainder = state;
  if (state.child_count == 1) {
    State parent = state;
    make_next_child(parent, remainder, max_total_strength);
  }
  if (remainder.vectors.size() <= 1) {
    return get_value(remainder).value_or(total_strength_);
  }
  const Subproblem subproblem = make_subproblem(remainder);
  // The factor covers the rounding of the division.
  const double free_energy =
      compute_relaxed_bound(subproblem.matrix, remainder.vectors) / subproblem.scale * (1 + 0x1p-48);
  if (free_energy <= static_cast<double>(subproblem.min_energy - subproblem.assigned_energy)) {
    return subproblem.min_energy;
  }
  const Energy bound = subproblem.assigned_energy + static_cast<Energy>(free_energy);
  return bound + (total_strength_ - bound) % energy_step_;
}

std::optional<Space::Value> Space::evaluate_witness(const Witness& witness) const {
  if (!witness.empty() && witness[0] == -1) {
    throw lifeline::InputError(
        "the first spin of the witness must be 1; flip all spins, which keeps the energy");
  }
  const bool is_state = witness.size() == instance_->spin_count &&
                        std::ranges::all_of(witness, [](std::int8_t spin) { return std::abs(spin) == 1; });
  return is_state ? std::optional(instance_->compute_energy(witness)) : std::nullopt;
}

std::optional<Space::Value> Space::get_value(const State& state) const {
  return state.vectors.size() == 1 ? std::optional(instance_->compute_energy(state.spins)) : std::nullopt;
}

lifeline::Solution<Space::Value, Space::Witness> Space::find_initial_solution(std::int8_t first_value) const {
  Spins spins;
  if (!elimination_order_) {
    spins = find_low_energy_state(matrix_, instance_->spin_count);
  } else if (is_deterministic_) {
    spins = find_least_ground_state(*instance_, *elimination_order_, first_value);
  } else {
    spins = eliminate_spins(*instance_, *elimination_order_);
  }
  if (!spins.empty() && spins[0] != first_value) {
    std::ranges::transform(spins, spins.begin(), std::negate());
  }
  return {instance_->compute_energy(spins), spins};
}

}  // namespace solvers::ising
