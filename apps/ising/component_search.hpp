// Solves the connected components of an instance one after the other, in one round each.
//
// A round varies one component, while the earlier ones have their ground states and the later ones their
// initial solutions. Every value is thus the energy of a whole state, and one incumbent serves all rounds.
#pragma once

#include <future>

#include "ising/components.hpp"
#include "ising/search.hpp"

namespace solvers::ising {

/// The trees of all components.
class ComponentSpace {
 public:
  using Value = Energy;
  using Witness = Spins;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;

  struct State {
    std::uint32_t component_index = 0;
    Spins base_spins;         ///< The best whole state at the start of the round.
    Energy other_energy = 0;  ///< Of the other components in `base_spins`.
    Space::State assignment;  ///< Of this component. Its vectors are empty if it needs no search.
    bool is_root = false;     ///< The root stands for the solution `base_spins`.
  };

  /// `instance` must outlive the space.
  ComponentSpace(const Instance& instance, const Options& options);

  ComponentSpace(ComponentSpace&&) = default;  // A copy's spaces would point into the original.

  [[nodiscard]] const std::vector<Component>& get_components() const { return components_; }
  [[nodiscard]] bool needs_search(std::size_t component_index) const {
    return needs_search_[component_index];
  }
  [[nodiscard]] std::ptrdiff_t count_searched_components() const {
    return std::ranges::count(needs_search_, true);
  }
  /// Returns the ground states of the components that need no search, and low states of the others, which are
  /// at least as good as those in `given`.
  [[nodiscard]] lifeline::Solution<Value, Witness> make_base_solution(
      const std::optional<lifeline::Solution<Value, Witness>>& given) const;

  /// Returns the bound of each component's energy. The first thread that reads them computes them.
  [[nodiscard]] std::shared_future<std::vector<Energy>> defer_component_bounds() const;

  /// Without arguments, returns a root that has no solution and no child.
  [[nodiscard]] static State make_root() { return {}; }
  [[nodiscard]] State make_root(std::uint32_t component_index,
                                const lifeline::Solution<Value, Witness>& base) const;
  bool make_next_child(State& parent, State& child, Value threshold) const;
  [[nodiscard]] Value get_bound(const State& state) const;
  [[nodiscard]] Value get_proven_bound(const State& state) const;
  [[nodiscard]] std::optional<Value> get_value(const State& state) const;
  [[nodiscard]] Witness get_witness(const State& state) const;
  [[nodiscard]] ReportedEnergy get_display_value(Energy energy) const {
    return instance_->get_reported_energy(energy);
  }

  [[nodiscard]] auto get_derived_data() const { return std::tie(spaces_, needs_search_); }

 private:
  /// The value of a component's first spin. -1 precedes 1 where the choice is free.
  [[nodiscard]] std::int8_t get_first_value(std::size_t component_index) const {
    return seeks_least_witnesses_ && component_index > 0 ? -1 : 1;
  }

  const Instance* instance_;
  std::optional<Energy> target_;
  bool seeks_least_witnesses_;
  std::vector<Component> components_;
  std::vector<Space> spaces_;  ///< They point into the elements of `components_`.
  std::vector<bool> needs_search_;
};

class ComponentSearch : public lifeline::BranchAndBound<ComponentSpace> {
 public:
  struct Round {
    std::uint32_t component_index = 0;
    /// The best whole states that differ only in the components before `component_index`, best first.
    std::vector<lifeline::Solution<Energy, Spins>> solutions;
    /// The most by which those components can be above their ground states, because of a gap.
    Energy slack = 0;

    /// For the skeleton: with this slack of the round's component, the total bound meets the gap.
    Energy allowed_slack = 0;

    /// Stored rounds end before the slacks that are 0.
    void encode(lifeline::Encoder& encoder) const;
    void decode(lifeline::Decoder& decoder);
  };

  ComponentSearch(const Instance& instance, const Options& options, Convention convention);

  [[nodiscard]] Round set_up(lifeline::SetupContext& /*context*/) const { return make_first_round(); }
  [[nodiscard]] std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                                       lifeline::SetupContext& /*context*/) const {
    return make_next_round(round, result);
  }

  [[nodiscard]] bool stops_at_target() const { return options_.target || options_.has_gap(); }
  [[nodiscard]] Round make_first_round() const;
  [[nodiscard]] std::optional<Round> make_next_round(const Round& round, const Result& result) const;
  [[nodiscard]] Bag make_root_bag(const Round& round) const;
  [[nodiscard]] EnergyReport report(const Round& round, const Result& result) const;
  [[nodiscard]] lifeline::detail::SearchProgress report_progress(
      const Round& round, const Result& result, lifeline::detail::ProgressBounds bounds) const;

  [[nodiscard]] auto get_derived_data() const { return std::tie(get_space()); }

 private:
  ComponentSearch(const Instance& instance, BranchAndBound round_search, const Options& options,
                  Convention convention);

  /// Returns the first component from `index` on that needs a search.
  [[nodiscard]] std::optional<std::uint32_t> find_searched_component(std::size_t index) const;
  /// Returns the most by which the components after that of `round` are above their ground states.
  [[nodiscard]] Energy compute_later_slack(const Round& round) const;
  /// Returns `round` with its `allowed_slack`.
  [[nodiscard]] Round allot_gap(Round round) const;
  /// Returns the best combinations of the round's solutions with the component's states in `result`.
  [[nodiscard]] Result merge_solutions(const Round& round, const Result& result) const;

  /// Returns the solutions that the round knows and that reach the target and the objective limit.
  [[nodiscard]] Result select_reported_solutions(const Round& round, const Result& result) const;

  Options options_;
  Search reporter_;  ///< Has no tree.
  std::shared_future<std::vector<Energy>> component_bounds_ = get_space().defer_component_bounds();
};

}  // namespace solvers::ising
