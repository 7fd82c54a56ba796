#include "ising/elimination.hpp"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "common/line_reader.hpp"

namespace solvers::ising {
namespace {

/// A table over this many spins takes 128 MiB.
constexpr std::size_t max_scope_size = 24;

using Neighbors = std::vector<std::set<SpinIndex>>;

Neighbors list_neighbors(const Instance& instance) {
  Neighbors neighbors(instance.spin_count);
  for (const Coupling& coupling : instance.couplings) {
    neighbors[coupling.first].insert(coupling.second);
    neighbors[coupling.second].insert(coupling.first);
  }
  return neighbors;
}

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
template <typename Cost>
struct Table {
  std::vector<SpinIndex>
      scope;  ///< Ranks in the order, ascending. Bit b of an index is set if scope[b] is -1.
  std::vector<Cost> energies;
};

/// The best value of an eliminated spin, indexed like a Table.
struct Choice {
  std::vector<SpinIndex> scope;
  std::vector<bool> is_down;  ///< True in a tie.
  std::vector<bool> is_tied;  ///< Only for the type Int128.
};

/// Minimizes the sum of `inputs` over the spin that is first in all of their scopes.
template <typename Cost>
Table<Cost> eliminate_first_spin(const std::vector<Table<Cost>>& inputs, Choice& choice) {
  std::vector<SpinIndex>& scope = choice.scope;
  for (const Table<Cost>& input : inputs) {
    scope.insert(scope.end(), input.scope.begin() + 1, input.scope.end());
  }
  std::ranges::sort(scope);
  scope.erase(std::ranges::unique(scope).begin(), scope.end());

  // An increment that sets bit b of the output's index changes the index of input i by steps[b][i].
  std::vector<std::ptrdiff_t> steps((scope.size() + 1) * inputs.size());
  std::vector<const Cost*> cursors;
  for (const Table<Cost>& input : inputs) {
    std::ptrdiff_t next_bit_value = 2;
    for (std::size_t bit = 0; bit < scope.size(); ++bit) {
      const bool is_in_input = std::ranges::binary_search(input.scope, scope[bit]);
      steps[bit * inputs.size() + cursors.size()] = is_in_input ? 2 : 2 - next_bit_value;
      next_bit_value *= is_in_input ? 2 : 1;
    }
    cursors.push_back(input.energies.data());
  }

  Table<Cost> output{scope, std::vector<Cost>(std::size_t{1} << scope.size())};
  choice.is_down.resize(output.energies.size());
  constexpr bool records_ties = std::is_same_v<Cost, Int128>;
  choice.is_tied.resize(records_ties ? output.energies.size() : 0);
  for (std::size_t index = 0; index < output.energies.size(); ++index) {
    const std::ptrdiff_t* step = steps.data() + std::countr_one(index) * inputs.size();
    Cost up_energy = 0;
    Cost down_energy = 0;
    for (const Cost*& cursor : cursors) {
      up_energy += cursor[0];
      down_energy += cursor[1];
      cursor += *step++;
    }
    output.energies[index] = std::min(up_energy, down_energy);
    choice.is_down[index] = down_energy <= up_energy;
    if constexpr (records_ties) {
      choice.is_tied[index] = down_energy == up_energy;
    }
  }
  return output;
}

struct GroundState {
  Spins spins;
  bool has_tie = false;  ///< Only for the type Int128: another state has the same cost.
};

/// Minimizes `scale` times the energy, plus the `penalties` of the spins that are 1. `fixed_values` holds the
/// values of the first spins, and `penalties` belongs to those that follow.
template <typename Cost>
GroundState minimize_cost(const Instance& instance, const std::vector<SpinIndex>& order,
                          const Spins& fixed_values, Cost scale, const std::vector<Cost>& penalties) {
  std::vector<SpinIndex> ranks(order.size());
  for (SpinIndex rank = 0; rank < order.size(); ++rank) {
    ranks[order[rank]] = rank;
  }
  std::vector<std::vector<Table<Cost>>> buckets(order.size());
  const auto add_field = [&](std::size_t spin, Cost up_cost, Cost down_cost) {
    buckets[ranks[spin]].push_back({{ranks[spin]}, {up_cost, down_cost}});
  };
  for (const auto& [first, second, strength] : instance.couplings) {
    const Cost cost = scale * strength;
    if (first >= fixed_values.size()) {
      const auto [low, high] = std::minmax(ranks[first], ranks[second]);
      buckets[low].push_back({{low, high}, {cost, -cost, -cost, cost}});
    } else if (second >= fixed_values.size()) {
      add_field(second, cost * fixed_values[first], -cost * fixed_values[first]);
    }
  }
  for (std::size_t index = 0; index < penalties.size(); ++index) {
    add_field(fixed_values.size() + index, penalties[index], 0);
  }
  std::vector<Choice> choices(order.size());
  for (SpinIndex rank = 0; rank < order.size(); ++rank) {
    Table<Cost> table = eliminate_first_spin(std::exchange(buckets[rank], {}), choices[rank]);
    if (!table.scope.empty()) {
      buckets[table.scope.front()].push_back(std::move(table));
    }
  }

  GroundState state{fixed_values};
  state.spins.resize(order.size());
  for (std::size_t rank = order.size(); rank-- > 0;) {
    const Choice& choice = choices[rank];
    std::size_t index = 0;
    for (std::size_t bit = 0; bit < choice.scope.size(); ++bit) {
      index |= std::size_t{state.spins[order[choice.scope[bit]]] < 0} << bit;
    }
    if (order[rank] >= fixed_values.size()) {
      state.spins[order[rank]] = choice.is_down[index] ? -1 : 1;
      state.has_tie |= !choice.is_tied.empty() && choice.is_tied[index];
    }
  }
  return state;
}

}  // namespace

std::optional<std::vector<SpinIndex>> find_elimination_order(const Instance& instance,
                                                             std::uint64_t max_entry_count) {
  if (instance.couplings.size() > max_scope_size * instance.spin_count) {
    return std::nullopt;
  }
  Neighbors neighbors = list_neighbors(instance);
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
  return minimize_cost<Energy>(instance, order, {}, 1, {}).spins;
}

Spins find_least_ground_state(const Instance& instance, const std::vector<SpinIndex>& order,
                              std::int8_t first_value) {
  Spins prefix(std::min<SpinIndex>(instance.spin_count, 1), first_value);
  // After a descending order, the spins get their values in ascending order, and each prefers -1.
  if (const std::optional<Plan> plan =
          make_plan(list_neighbors(instance), default_max_entry_count,
                    [](SpinIndex spin, std::size_t) { return std::size_t{~spin}; })) {
    return minimize_cost<Energy>(instance, plan->order, prefix, 1, {}).spins;
  }
  // Otherwise each pass fixes a block of spins, by penalties whose sum is below one unit of energy.
  constexpr std::size_t block_size = 64;
  while (true) {
    std::vector<Int128> penalties(std::min(block_size, instance.spin_count - prefix.size()));
    for (std::size_t index = 0; index < penalties.size(); ++index) {
      penalties[index] = Int128{1} << (block_size - 1 - index);
    }
    GroundState state = minimize_cost(instance, order, prefix, Int128{1} << block_size, penalties);
    if (!state.has_tie) {
      return std::move(state.spins);
    }
    state.spins.resize(prefix.size() + penalties.size());
    prefix = std::move(state.spins);
  }
}

}  // namespace solvers::ising
