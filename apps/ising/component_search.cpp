#include "ising/component_search.hpp"

#include "ising/elimination.hpp"

namespace solvers::ising {
namespace {

using Solution = lifeline::Solution<Energy, Spins>;
using Energies = lifeline::detail::ObjectiveOf<ComponentSpace>;

Spins flip_spins(Spins spins) {
  std::ranges::transform(spins, spins.begin(), std::negate());
  return spins;
}

/// A target and an objective limit apply to the sum over all components, so a round ignores them. Each round
/// gets at least an equal part of a gap, unless that could hide a state within the objective limit. The parts
/// of a relative gap add up, because no energy of an incumbent is positive. The incumbent of an earlier round
/// can take one entry of a list.
Options make_round_options(const Options& options, std::ptrdiff_t round_count) {
  const auto divide_gap = [&]<typename Gap>(std::optional<Gap> gap) {
    const auto divisor = static_cast<Gap>(std::max<std::ptrdiff_t>(round_count, 1));
    return gap ? std::optional<Gap>(options.objective_limit ? 0 : *gap / divisor) : std::nullopt;
  };
  const auto add_entry = [](std::uint32_t count) { return std::max(count, count + 1); };
  return {.window = options.window,
          .max_solution_count = add_entry(options.max_solution_count),
          .is_deterministic = options.is_deterministic,
          .best_count = options.best_count ? std::optional(add_entry(*options.best_count)) : std::nullopt,
          .gap = divide_gap(options.gap),
          .absolute_gap = divide_gap(options.absolute_gap),
          .order = options.order,
          .queue_memory_mib = options.queue_memory_mib};
}

/// Returns how far the ground state of a completed round can be below its best solution.
Energy compute_slack(const ComponentSearch::Result& result) {
  return result.solutions.begin()->value -
         Energies::get_value(result.get_proven_bound({lifeline::detail::BoundRank::infeasible}));
}

}  // namespace

ComponentSpace::ComponentSpace(const Instance& instance, const Options& options)
    : instance_(&instance),
      target_(options.target),
      seeks_least_witnesses_(options.has_list() || options.is_deterministic),
      components_(find_components(instance)) {
  for (const Component& component : components_) {
    auto order = options.has_list() ? std::nullopt : find_elimination_order(component.instance);
    needs_search_.push_back(!order);
    spaces_.emplace_back(component.instance, std::move(order), options.is_deterministic);
  }
}

Solution ComponentSpace::make_base_solution(const std::optional<Solution>& given) const {
  Solution base{0, Spins(instance_->spin_count)};
  for (std::size_t index = 0; index < components_.size(); ++index) {
    auto [energy, values] = spaces_[index].find_initial_solution(get_first_value(index));
    if (given) {
      const Spins given_values = components_[index].extract_values(given->witness);
      if (const Energy given_energy = components_[index].instance.compute_energy(given_values);
          given_energy < energy) {
        energy = given_energy;
        values = given_values.front() == get_first_value(index) ? given_values : flip_spins(given_values);
      }
    }
    base.value += energy;
    components_[index].assign_values(values, base.witness);
  }
  return base;
}

std::shared_future<std::vector<Energy>> ComponentSpace::defer_component_bounds() const {
  return std::async(std::launch::deferred, [spaces = std::span(spaces_)] {
    std::vector<Energy> bounds;
    for (const Space& space : spaces) {
      bounds.push_back(space.get_proven_bound(space.make_root()));
    }
    return bounds;
  });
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
    // That is get_first_value(), unless release 0.4.0 has begun the job with its own choice.
    root.assignment.spins.front() = component.extract_values(base.witness).front();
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

Energy ComponentSpace::get_proven_bound(const State& state) const {
  return state.other_energy + spaces_[state.component_index].get_proven_bound(state.assignment);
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
    : ComponentSearch(
          instance,
          [&] {
            ComponentSpace space(instance, options);
            Options round_options = make_round_options(options, space.count_searched_components());
            return BranchAndBound(std::move(space), std::move(round_options));
          }(),
          options, convention) {}

ComponentSearch::ComponentSearch(const Instance& instance, BranchAndBound round_search,
                                 const Options& options, Convention convention)
    : BranchAndBound(std::move(round_search)),
      options_(options),
      reporter_(Space(instance, std::vector<SpinIndex>()), options, convention) {}

void ComponentSearch::Round::encode(lifeline::Encoder& encoder) const {
  encoder.write(std::tie(component_index, solutions));
  if (slack != 0 || allowed_slack != 0) {
    encoder.write(slack);
  }
  if (allowed_slack != 0) {
    encoder.write(allowed_slack);
  }
}

void ComponentSearch::Round::decode(lifeline::Decoder& decoder) {
  decoder.read_into(component_index);
  decoder.read_into(solutions);
  slack = decoder.get_remainder().empty() ? 0 : decoder.read<Energy>();
  allowed_slack = decoder.get_remainder().empty() ? 0 : decoder.read<Energy>();
}

std::optional<std::uint32_t> ComponentSearch::find_searched_component(std::size_t index) const {
  for (; index < get_space().get_components().size(); ++index) {
    if (get_space().needs_search(index)) {
      return static_cast<std::uint32_t>(index);
    }
  }
  return std::nullopt;
}

Energy ComponentSearch::compute_later_slack(const Round& round) const {
  Energy slack = 0;
  const Spins& base_spins = round.solutions.front().witness;
  for (auto index = find_searched_component(round.component_index + 1); index;
       index = find_searched_component(*index + 1)) {
    const Component& component = get_space().get_components()[*index];
    slack += component.instance.compute_energy(component.extract_values(base_spins)) -
             component_bounds_.get()[*index];
  }
  return slack;
}

// No later round leaves more slack than its root has, and a lower energy only widens a relative gap.
ComponentSearch::Round ComponentSearch::allot_gap(Round round) const {
  const Energy energy = round.solutions.front().value;
  if (options_.has_gap() && energy <= options_.objective_limit.value_or(energy)) {
    const Options gaps{.gap = options_.gap, .absolute_gap = options_.absolute_gap};
    const auto threshold =
        lifeline::detail::PruningRule<Energy, ComponentSpace::goal>{gaps}.get_threshold(energy, {});
    const Energy gap_end = std::max(threshold ? *threshold + 1 : -max_total_strength, -max_total_strength);
    round.allowed_slack = std::max<Energy>(0, energy - gap_end - round.slack - compute_later_slack(round));
  }
  return round;
}

ComponentSearch::Round ComponentSearch::make_first_round() const {
  return allot_gap({find_searched_component(0).value_or(0),
                    {get_space().make_base_solution(reporter_.get_given_solution())}});
}

std::optional<ComponentSearch::Round> ComponentSearch::make_next_round(const Round& round,
                                                                       const Result& result) const {
  const std::optional<std::uint32_t> component_index = find_searched_component(round.component_index + 1);
  const auto solutions = merge_solutions(round, result).solutions;
  if (!component_index || (options_.target && solutions.begin()->value <= *options_.target)) {
    return std::nullopt;
  }
  return allot_gap(
      {*component_index, {solutions.begin(), solutions.end()}, round.slack + compute_slack(result)});
}

ComponentSearch::Bag ComponentSearch::make_root_bag(const Round& round) const {
  return Bag(get_space().make_root(round.component_index, round.solutions.front()));
}

ComponentSearch::Result ComponentSearch::merge_solutions(const Round& round, const Result& result) const {
  const Component& component = get_space().get_components()[round.component_index];
  const Energy base_energy = round.solutions.front().value;
  const Energy best_energy = result.solutions.begin()->value;
  Result merged{{}, options_.get_list_capacity()};
  Result changes{{}, merged.capacity};  // The component's values, by their effect on the energy.
  for (const auto& [energy, spins] : result.solutions) {
    const Spins values = component.extract_values(spins);
    changes.solutions.insert({energy - base_energy, values});
    if (options_.has_list() && round.component_index > 0) {
      changes.solutions.insert({energy - base_energy, flip_spins(values)});
    }
  }
  // Both lists are sorted, so (i + 1) * (j + 1) - 1 combinations precede that of the entries i and j.
  std::uint64_t change_count = 0;
  for (const auto& [energy_change, values] : changes.solutions) {
    const std::size_t count =
        std::min<std::uint64_t>(round.solutions.size(), merged.capacity / ++change_count);
    for (const Solution& solution : std::span(round.solutions).first(count)) {
      Solution combination{solution.value + energy_change, solution.witness};
      if (!options_.best_count && combination.value - best_energy > options_.window.value_or(0)) {
        break;
      }
      component.assign_values(values, combination.witness);
      merged.add_solution(combination);
    }
  }
  return merged;
}

ComponentSearch::Result ComponentSearch::select_reported_solutions(const Round& round,
                                                                   const Result& result) const {
  Result selection = result.solutions.empty() ? Result{{round.solutions.begin(), round.solutions.end()}}
                                              : merge_solutions(round, result);
  selection.omitted_value = result.omitted_value;
  const Energy max_energy = std::min(options_.target.value_or(max_total_strength),
                                     options_.objective_limit.value_or(max_total_strength));
  std::erase_if(selection.solutions, [&](const Solution& solution) { return solution.value > max_energy; });
  return selection;
}

EnergyReport ComponentSearch::report(const Round& round, const Result& result) const {
  Result selection = select_reported_solutions(round, result);
  if (!selection.solutions.empty()) {
    selection.pruned_bound =
        Energies::get_rank(selection.solutions.begin()->value - round.slack - compute_slack(result));
  }
  return reporter_.report(selection);
}

lifeline::detail::SearchProgress ComponentSearch::report_progress(
    const Round& round, const Result& result, lifeline::detail::ProgressBounds bounds) const {
  // ComponentSpace prunes by a target without the skeleton's knowledge, so only the root's bound holds then.
  const auto round_bound = result.get_proven_bound(
      {options_.target ? lifeline::detail::BoundRank::unbounded : bounds.pending_bound});
  if (round_bound != lifeline::detail::BoundRank::unbounded && !result.solutions.empty()) {
    const Energy bound = Energies::get_value(round_bound) - round.slack - compute_later_slack(round);
    bounds.known_bound = std::max(bounds.known_bound, Energies::get_rank(bound));
  }
  return reporter_.format_progress(select_reported_solutions(round, result), bounds.known_bound);
}

}  // namespace solvers::ising
