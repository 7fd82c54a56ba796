#include "ising/elimination.hpp"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

namespace solvers::ising {
namespace {

/// A table over this many spins takes 128 MiB.
constexpr std::size_t max_scope_size = 24;

using Neighbors = std::vector<std::set<SpinIndex>>;

struct Plan {
  std::vector<SpinIndex> order;
  std::uint64_t entry_count = 0;
};

/// Repeatedly eliminates the spin with the least `get_priority(spin, degree)`, and connects its neighbors.
std::optional<Plan> make_plan(Neighbors neighbors, std::uint64_t max_entry_count, auto get_priority) {
  const auto get_key = [&](SpinIndex spin) {
    return std::pair(get_priority(spin, neighbors[spin].size()), spin);
  };
  std::set<std::pair<std::size_t, SpinIndex>> queue;
  for (SpinIndex spin = 0; spin < neighbors.size(); ++spin) {
    queue.insert(get_key(spin));
  }
  Plan plan;
  while (!queue.empty()) {
    const SpinIndex spin = queue.extract(queue.begin()).value().second;
    const std::set<SpinIndex> scope = std::move(neighbors[spin]);
    plan.entry_count += 1ULL << std::min(scope.size(), max_scope_size);
    if (scope.size() > max_scope_size || plan.entry_count > max_entry_count) {
      return std::nullopt;
    }
    plan.order.push_back(spin);
    for (const SpinIndex neighbor : scope) {
      queue.erase(get_key(neighbor));
      neighbors[neighbor].insert(scope.begin(), scope.end());
      neighbors[neighbor].erase(neighbor);
      neighbors[neighbor].erase(spin);
      queue.insert(get_key(neighbor));
    }
  }
  return plan;
}

/// The least energy of some eliminated spins, as a function of the spins in `scope`.
struct Table {
  std::vector<SpinIndex>
      scope;  ///< Ranks in the order, ascending. Bit b of an index is set if scope[b] is -1.
  std::vector<Energy> energies;
};

/// The best value of an eliminated spin, indexed like a Table.
struct Choice {
  std::vector<SpinIndex> scope;
  std::vector<bool> is_down;
};

/// Minimizes the sum of `inputs` over the spin that is first in all of their scopes.
Table eliminate_first_spin(const std::vector<Table>& inputs, Choice& choice) {
  std::vector<SpinIndex>& scope = choice.scope;
  for (const Table& input : inputs) {
    scope.insert(scope.end(), input.scope.begin() + 1, input.scope.end());
  }
  std::ranges::sort(scope);
  scope.erase(std::ranges::unique(scope).begin(), scope.end());

  // An increment that sets bit b of the output's index changes the index of input i by steps[b][i].
  std::vector<std::ptrdiff_t> steps((scope.size() + 1) * inputs.size());
  std::vector<const Energy*> cursors;
  for (const Table& input : inputs) {
    std::ptrdiff_t next_bit_value = 2;
    for (std::size_t bit = 0; bit < scope.size(); ++bit) {
      const bool is_in_input = std::ranges::binary_search(input.scope, scope[bit]);
      steps[bit * inputs.size() + cursors.size()] = is_in_input ? 2 : 2 - next_bit_value;
      next_bit_value *= is_in_input ? 2 : 1;
    }
    cursors.push_back(input.energies.data());
  }

  Table output{scope, std::vector<Energy>(std::size_t{1} << scope.size())};
  choice.is_down.resize(output.energies.size());
  for (std::size_t index = 0; index < output.energies.size(); ++index) {
    const std::ptrdiff_t* step = steps.data() + std::countr_one(index) * inputs.size();
    Energy up_energy = 0;
    Energy down_energy = 0;
    for (const Energy*& cursor : cursors) {
      up_energy += cursor[0];
      down_energy += cursor[1];
      cursor += *step++;
    }
    output.energies[index] = std::min(up_energy, down_energy);
    choice.is_down[index] = down_energy < up_energy;
  }
  return output;
}

}  // namespace

std::optional<std::vector<SpinIndex>> find_elimination_order(const Instance& instance,
                                                             std::uint64_t max_entry_count) {
  if (instance.couplings.size() > max_scope_size * instance.spin_count) {
    return std::nullopt;
  }
  Neighbors neighbors(instance.spin_count);
  for (const Coupling& coupling : instance.couplings) {
    neighbors[coupling.first].insert(coupling.second);
    neighbors[coupling.second].insert(coupling.first);
  }
  // The least degree suits irregular graphs, and the file's numbering suits lattices.
  std::optional<Plan> plan =
      make_plan(neighbors, max_entry_count, [](SpinIndex, std::size_t degree) { return degree; });
  if (auto better_plan = make_plan(std::move(neighbors), plan ? plan->entry_count : max_entry_count,
                                   [](SpinIndex spin, std::size_t) { return std::size_t{spin}; })) {
    plan = std::move(better_plan);
  }
  return plan ? std::optional(std::move(plan->order)) : std::nullopt;
}

Spins eliminate_spins(const Instance& instance, const std::vector<SpinIndex>& order) {
  std::vector<SpinIndex> ranks(order.size());
  for (SpinIndex rank = 0; rank < order.size(); ++rank) {
    ranks[order[rank]] = rank;
  }
  std::vector<std::vector<Table>> buckets(order.size());
  for (const auto& [first, second, strength] : instance.couplings) {
    const auto [low, high] = std::minmax(ranks[first], ranks[second]);
    buckets[low].push_back({{low, high}, {strength, -strength, -strength, strength}});
  }
  std::vector<Choice> choices(order.size());
  for (SpinIndex rank = 0; rank < order.size(); ++rank) {
    Table table = eliminate_first_spin(std::exchange(buckets[rank], {}), choices[rank]);
    if (!table.scope.empty()) {
      buckets[table.scope.front()].push_back(std::move(table));
    }
  }

  Spins spins(order.size());
  for (std::size_t rank = order.size(); rank-- > 0;) {
    std::size_t index = 0;
    for (std::size_t bit = 0; bit < choices[rank].scope.size(); ++bit) {
      index |= std::size_t{spins[order[choices[rank].scope[bit]]] < 0} << bit;
    }
    spins[order[rank]] = choices[rank].is_down[index] ? -1 : 1;
  }
  return spins;
}

}  // namespace solvers::ising
