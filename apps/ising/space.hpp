#pragma once

#include "ising/instance.hpp"
#include "ising/relaxation.hpp"
#include "lifeline/skeletons.hpp"

namespace solvers::ising {

/// The most spins for branch-and-bound, which holds the couplings as a dense matrix.
inline constexpr SpinIndex max_dense_spin_count = 1024;

/// The tree of partial assignments. The first spin is 1, since flipping all spins keeps the energy.
class Space {
 public:
  using Value = Energy;
  using Witness = Spins;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;

  struct State {
    Spins spins;  ///< 0 for a free spin.
    /// The start of the descent: one vector for all assigned spins, then one for each free spin.
    std::vector<SpinVector> vectors;
    SpinIndex branch_spin = 0;
    std::uint32_t branch_vector_index = 0;
    std::int8_t next_value = 0;  ///< Of `branch_spin` in the next child.
    std::uint8_t child_count = 0;
  };

  /// `instance` must outlive the space. With an `elimination_order`, the initial solution is a ground state
  /// and the tree has only a root. If `is_deterministic`, it is the least ground state.
  Space(const Instance& instance, std::optional<std::vector<SpinIndex>> elimination_order,
        bool is_deterministic = false);

  [[nodiscard]] const Instance& get_instance() const { return *instance_; }

  [[nodiscard]] State make_root() const;
  bool make_next_child(State& parent, State& child, Value threshold) const;
  [[nodiscard]] static Value get_bound(const State& /*state*/) { return -max_total_strength; }
  [[nodiscard]] Value get_proven_bound(const State& state) const;
  [[nodiscard]] std::optional<Value> evaluate_witness(const Witness& witness) const;
  [[nodiscard]] std::optional<Value> get_value(const State& state) const;
  [[nodiscard]] static const Witness& get_witness(const State& state) { return state.spins; }
  [[nodiscard]] lifeline::Solution<Value, Witness> find_initial_solution(std::int8_t first_value = 1) const;

  [[nodiscard]] ReportedEnergy get_display_value(Energy energy) const {
    return instance_->get_reported_energy(energy);
  }

  [[nodiscard]] auto get_derived_data() const { return std::tie(matrix_, total_strength_, energy_step_); }

 private:
  /// The energy of a state as a function of its free spins. Row 0 stands for all assigned spins.
  struct Subproblem {
    std::vector<SpinIndex> row_spins;
    std::span<const double> matrix;  ///< Multiplied by `scale`. Valid until the thread makes the next one.
    double scale = 0;
    Energy assigned_energy = 0;
    Energy min_energy = 0;  ///< If every coupling with a free spin were satisfied.
  };

  [[nodiscard]] Subproblem make_subproblem(const State& state) const;

  /// Returns false if no completion of `state` has an energy of at most `threshold`.
  bool choose_branch(State& state, Value threshold) const;

  const Instance* instance_;
  std::optional<std::vector<SpinIndex>> elimination_order_;
  bool is_deterministic_;
  std::vector<Energy> matrix_;
  Energy total_strength_ = 0;  ///< The sum of the couplings' absolute values.
  Energy energy_step_ = 0;     ///< Every energy differs from `total_strength_` by a multiple of this.
};

}  // namespace solvers::ising
