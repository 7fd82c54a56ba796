#include "ising/component_search.hpp"

#include "ising/elimination.hpp"

namespace solvers::ising {
namespace {

using Solution = lifeline::Solution<Energy, Spins>;

Spins flip_spins(Spins spins) {
  std::ranges::transform(spins, spins.begin(), std::negate());
  return spins;
}

/// A target applies to the sum over all components, so only ComponentSpace can prune by it. The incumbent of
/// an earlier round can take one entry of a window's list.
Options make_round_options(Options options) {
  options.target.reset();
  options.max_solution_count += options.max_solution_count < UINT32_MAX ? 1 : 0;
  return options;
}

}  // namespace

ComponentSpace::ComponentSpace(const Instance& instance, const Options& options)
    : instance_(&instance),
      target_(options.target),
      has_window_(options.window.has_value()),
      components_(find_components(instance)) {
  for (const Component& component : components_) {
    auto order = has_window_ ? std::nullopt : find_elimination_order(component.instance);
    needs_search_.push_back(!order);
    spaces_.emplace_back(component.instance, std::move(order));
  }
}

Solution ComponentSpace::make_base_solution() const {
  Solution base{0, Spins(instance_->spin_count)};
  for (std::size_t index = 0; index < components_.size(); ++index) {
    const auto [energy, values] = spaces_[index].find_initial_solution();
    base.value += energy;
    components_[index].assign_values(get_first_value(index) > 0 ? values : flip_spins(values), base.witness);
  }
  return base;
}

ComponentSpace::State ComponentSpace::make_root(std::uint32_t component_index, const Solution& base) const {
  const Component& component = components_[component_index];
  State root{
      .component_index = component_index,
      .base_spins = base.witness,
      .other_energy = base.value - component.instance.compute_energy(component.extract_values(base.witness)),
      .assignment = spaces_[component_index].make_root(),
      .is_root = true};
  if (!root.assignment.spins.empty()) {
    root.assignment.spins.front() = get_first_value(component_index);
  }
  return root;
}

bool ComponentSpace::make_next_child(State& parent, State& child, Value threshold) const {
  if (target_ && threshold < *target_) {
    return false;  // The incumbent has reached the target.
  }
  const Space& space = spaces_[parent.component_index];
  threshold = std::min(threshold, max_total_strength) - parent.other_energy;
  if (!space.make_next_child(parent.assignment, child.assignment, threshold)) {
    return false;
  }
  child.component_index = parent.component_index;
  child.base_spins = parent.base_spins;
  child.other_energy = parent.other_energy;
  child.is_root = false;
  return true;
}

Energy ComponentSpace::get_bound(const State& state) const {
  return state.other_energy + spaces_[state.component_index].get_bound(state.assignment);
}

std::optional<Energy> ComponentSpace::get_value(const State& state) const {
  if (state.is_root) {
    const Component& component = components_[state.component_index];
    return state.other_energy + component.instance.compute_energy(component.extract_values(state.base_spins));
  }
  const std::optional<Energy> energy = spaces_[state.component_index].get_value(state.assignment);
  return energy ? std::optional(state.other_energy + *energy) : std::nullopt;
}

Spins ComponentSpace::get_witness(const State& state) const {
  Spins spins = state.base_spins;
  if (!state.is_root) {
    components_[state.component_index].assign_values(state.assignment.spins, spins);
  }
  return spins;
}

ComponentSearch::ComponentSearch(const Instance& instance, const Options& options, Convention convention)
    : BranchAndBound(ComponentSpace(instance, options), make_round_options(options)),
      options_(options),
      reporter_(Space(instance, std::vector<SpinIndex>()), options, convention) {}

std::optional<std::uint32_t> ComponentSearch::find_searched_component(std::size_t index) const {
  for (; index < get_space().get_components().size(); ++index) {
    if (get_space().needs_search(index)) {
      return static_cast<std::uint32_t>(index);
    }
  }
  return std::nullopt;
}

ComponentSearch::Round ComponentSearch::make_first_round() const {
  return {find_searched_component(0).value_or(0), {get_space().make_base_solution()}};
}

std::optional<ComponentSearch::Round> ComponentSearch::make_next_round(const Round& round,
                                                                       const Result& result) const {
  const std::optional<std::uint32_t> component_index = find_searched_component(round.component_index + 1);
  const auto solutions = merge_solutions(round, result).solutions;
  if (!component_index || (options_.target && solutions.begin()->value <= *options_.target)) {
    return std::nullopt;
  }
  return Round{*component_index, {solutions.begin(), solutions.end()}};
}

ComponentSearch::Bag ComponentSearch::make_root_bag(const Round& round) const {
  return Bag(get_space().make_root(round.component_index, round.solutions.front()));
}

ComponentSearch::Result ComponentSearch::merge_solutions(const Round& round, const Result& result) const {
  const Component& component = get_space().get_components()[round.component_index];
  const Energy base_energy = round.solutions.front().value;
  const Energy best_energy = result.solutions.begin()->value;
  // One solution more than is listed shows whether the list is truncated.
  Result merged{{}, options_.window ? options_.max_solution_count + 1ULL : 1};
  Result changes{{}, merged.capacity};  // The component's values, by their effect on the energy.
  for (const auto& [energy, spins] : result.solutions) {
    const Spins values = component.extract_values(spins);
    changes.solutions.insert({energy - base_energy, values});
    if (options_.window && round.component_index > 0) {
      changes.solutions.insert({energy - base_energy, flip_spins(values)});
    }
  }
  // Both lists are sorted, so (i + 1) * (j + 1) - 1 combinations precede that of the entries i and j.
  std::uint64_t change_count = 0;
  for (const auto& [energy_change, values] : changes.solutions) {
    const std::size_t count =
        std::min<std::uint64_t>(round.solutions.size(), merged.capacity / ++change_count);
    for (const Solution& solution : std::span(round.solutions).first(count)) {
      Result addition{{}, merged.capacity};
      Solution combination{solution.value + energy_change, solution.witness};
      if (combination.value - best_energy > options_.window.value_or(0)) {
        break;
      }
      component.assign_values(values, combination.witness);
      addition.solutions.insert(std::move(combination));
      merged.combine(std::move(addition));
    }
  }
  return merged;
}

EnergyReport ComponentSearch::report(const Round& round, const Result& result) const {
  const Result merged = merge_solutions(round, result);
  const bool misses_target = options_.target && merged.solutions.begin()->value > *options_.target;
  return reporter_.report(misses_target ? Result{} : merged);
}

}  // namespace solvers::ising
