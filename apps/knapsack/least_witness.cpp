#include "knapsack/least_witness.hpp"

#include <set>

#include "knapsack/search.hpp"

namespace solvers::knapsack {
namespace {

/// Returns the indices of items that fit and have at least `min_profit`, if there are any.
std::optional<std::vector<ItemIndex>> find_packing(const Instance& instance, std::int64_t min_profit) {
  if (Relaxation(instance, true).upper_bound < min_profit) {
    return std::nullopt;
  }
  const Space space(instance, false);
  if (auto [profit, witness] = space.find_initial_solution(); profit >= min_profit) {
    return std::move(witness);
  }
  std::vector<Space::State> path(space.get_bound({}) >= min_profit ? 1 : 0);
  for (Space::State child; !path.empty();) {
    if (!space.make_next_child(path.back(), child, min_profit)) {
      path.pop_back();
    } else if (space.get_value(child) >= min_profit) {
      return space.get_witness(child);
    } else {
      path.push_back(child);
    }
  }
  return std::nullopt;
}

/// Returns, in ascending order, the items in which the optima can differ.
std::vector<ItemIndex> list_free_items(const Instance& instance, std::int64_t optimum) {
  const Relaxation relaxation(instance, false);
  std::vector<ItemIndex> indices;
  for (BundleIndex index = 0; index < relaxation.bundles.size(); ++index) {
    if (relaxation.can_reach(relaxation.get_flip(index), optimum)) {
      indices.push_back(relaxation.item_indices[relaxation.bundles[index].first_index]);
    }
  }
  std::ranges::sort(indices);
  return indices;
}

}  // namespace

std::vector<ItemIndex> find_least_witness(const Instance& instance, const std::vector<ItemIndex>& witness) {
  std::vector<bool> is_packed(instance.items.size());
  Item total;
  for (const ItemIndex index : witness) {
    is_packed[index] = true;
    total = total + instance.items[index];
  }
  const std::vector<ItemIndex> free_indices = list_free_items(instance, total.profit);
  // The profit that the undecided items must supply, and the capacity that is left for them.
  Item remainder{0, instance.capacity - total.weight};
  for (const ItemIndex index : free_indices) {
    remainder = remainder + (is_packed[index] ? instance.items[index] : Item{});
  }
  std::set<Item> rejected_items;
  for (auto position = free_indices.begin(); position != free_indices.end(); ++position) {
    const Item item = instance.items[*position];
    const Item next_remainder{remainder.profit - item.profit, remainder.weight - item.weight};
    if (!is_packed[*position] && next_remainder.weight >= 0 && rejected_items.insert(item).second) {
      const std::span later_indices(position + 1, free_indices.end());
      Instance later_items{next_remainder.weight, {}};
      for (const ItemIndex index : later_indices) {
        later_items.items.push_back(instance.items[index]);
      }
      if (const auto packing = find_packing(later_items, next_remainder.profit)) {
        rejected_items.erase(item);
        is_packed[*position] = true;
        std::ranges::for_each(later_indices, [&](ItemIndex index) { is_packed[index] = false; });
        std::ranges::for_each(*packing, [&](ItemIndex rank) { is_packed[later_indices[rank]] = true; });
      }
    }
    remainder = is_packed[*position] ? next_remainder : remainder;
  }
  // A list precedes its extensions, so it ends as soon as it has the profit.
  std::vector<ItemIndex> least_witness;
  for (ItemIndex index = 0; total.profit > 0; ++index) {
    if (is_packed[index]) {
      least_witness.push_back(index);
      total.profit -= instance.items[index].profit;
    }
  }
  return least_witness;
}

}  // namespace solvers::knapsack
