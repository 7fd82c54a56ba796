// The linear relaxation of a knapsack instance, and the bounds that follow from it.
#pragma once

#include <cstdint>
#include <vector>

#include "common/line_reader.hpp"
#include "knapsack/instance.hpp"

namespace solvers::knapsack {

using ItemIndex = std::uint32_t;
using BundleIndex = std::uint32_t;

/// Equal items that are packed together or not at all.
struct Bundle {
  Item total;
  ItemIndex first_index = 0;  ///< Into Relaxation::item_indices.
  ItemIndex item_count = 0;
};

/// The greedy solution packs the bundles before `break_index`. Every solution is described by its *flips*:
/// the bundles in which it differs from the greedy one.
struct Relaxation {
  /// With `merges_equal_items`, k equal items become O(log k) bundles that can form every count up to k.
  Relaxation(const Instance& instance, bool merges_equal_items);

  /// Returns the change of profit and weight from flipping a bundle.
  [[nodiscard]] Item get_flip(BundleIndex index) const {
    const Item total = bundles[index].total;
    return index < break_index ? Item{-total.profit, -total.weight} : total;
  }

  /// Returns the decrease of `scaled_bound` in every solution that has flips with the sum `change`.
  [[nodiscard]] Int128 get_reduced_cost(Item change) const {
    return Int128{change.weight} * price.profit - Int128{change.profit} * price.weight;
  }

  /// Returns false if no solution that has flips with the sum `change` reaches `profit`.
  [[nodiscard]] bool can_reach(Item change, std::int64_t profit) const {
    return scaled_bound - get_reduced_cost(change) >= Int128{profit} * price.weight;
  }

  /// Returns the ascending item indices of the solution with these flips.
  [[nodiscard]] std::vector<ItemIndex> get_packed_items(const std::vector<BundleIndex>& flips) const;

  /// Returns an upper bound on the optimum that also uses the least and the greatest number of items of a
  /// solution better than `known_profit`. It is tight for instances whose profits follow their weights.
  [[nodiscard]] std::int64_t compute_cardinality_bound(std::int64_t known_profit) const;

  std::vector<ItemIndex> item_indices;  ///< The items that fit, with equal ones adjacent.
  std::vector<Bundle> bundles;          ///< By descending profit per weight.
  std::int64_t capacity = 0;            ///< Rounded down to a multiple of the weights' common divisor.
  BundleIndex break_index = 0;
  Item greedy_total;
  Item price{0, 1};         ///< The profit per weight at `break_index`: the optimal dual value.
  Int128 scaled_bound = 0;  ///< The optimum of the relaxation, times `price.weight`.
  std::int64_t upper_bound = 0;
};

}  // namespace solvers::knapsack
