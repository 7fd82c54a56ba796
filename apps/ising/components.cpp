#include "ising/components.hpp"

#include <boost/pending/disjoint_sets.hpp>
#include <optional>

namespace solvers::ising {

Spins Component::extract_values(const Spins& all_values) const {
  Spins values;
  for (const SpinIndex spin : spins) {
    values.push_back(all_values[spin]);
  }
  return values;
}

void Component::assign_values(const Spins& values, Spins& all_values) const {
  for (std::size_t index = 0; index < spins.size(); ++index) {
    all_values[spins[index]] = values[index];
  }
}

std::vector<Component> find_components(const Instance& instance) {
  boost::disjoint_sets_with_storage<> sets(instance.spin_count);
  for (const Coupling& coupling : instance.couplings) {
    sets.union_set(std::size_t{coupling.first}, std::size_t{coupling.second});
  }
  std::vector<Component> components;
  std::vector<std::optional<std::size_t>> component_indices(instance.spin_count);
  const auto get_component = [&](std::size_t spin) -> Component& {
    std::optional<std::size_t>& index = component_indices[sets.find_set(spin)];
    if (!index) {
      index = components.size();
      components.emplace_back();
    }
    return components[*index];
  };
  std::vector<SpinIndex> local_indices;
  for (SpinIndex spin = 0; spin < instance.spin_count; ++spin) {
    Component& component = get_component(spin);
    component.spins.push_back(spin);
    local_indices.push_back(component.instance.spin_count++);
  }
  for (const auto& [first, second, strength] : instance.couplings) {
    get_component(first).instance.couplings.push_back(
        {local_indices[first], local_indices[second], strength});
  }
  return components;
}

}  // namespace solvers::ising
