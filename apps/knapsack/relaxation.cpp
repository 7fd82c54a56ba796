#include "knapsack/relaxation.hpp"

#include <algorithm>
#include <numeric>
#include <span>

namespace solvers::knapsack {
namespace {

/// Orders by descending profit per weight, with weightless items first.
template <typename AnyItem>
bool is_more_efficient(const AnyItem& left, const AnyItem& right) {
  if (left.weight == 0 || right.weight == 0) {
    return right.weight != 0;
  }
  return Int128{left.profit} * right.weight > Int128{right.profit} * left.weight;
}

struct PenalizedItem {
  Int128 profit;
  std::int64_t weight;
};

struct PenalizedOptimum {
  Int128 profit = 0;            ///< Rounded down.
  std::int64_t item_count = 0;  ///< Of whole items.
  bool has_fraction = false;
};

/// Solves the linear relaxation with `penalty` subtracted from each profit, in linear time.
PenalizedOptimum solve_with_penalty(const std::vector<Item>& items, std::int64_t capacity,
                                    std::int64_t penalty) {
  std::vector<PenalizedItem> profitable_items;
  for (const Item item : items) {
    if (item.profit > penalty) {
      profitable_items.push_back({Int128{item.profit} - penalty, item.weight});
    }
  }
  PenalizedOptimum optimum;
  for (std::span undecided(profitable_items); !undecided.empty();) {
    const std::span half = undecided.first((undecided.size() + 1) / 2);
    std::ranges::nth_element(undecided, half.end() - 1, is_more_efficient<PenalizedItem>);
    PenalizedItem total{0, 0};
    for (const PenalizedItem& item : half) {
      total = {total.profit + item.profit, total.weight + item.weight};
    }
    if (total.weight <= capacity) {
      capacity -= total.weight;
      optimum.profit += total.profit;
      optimum.item_count += std::ssize(half);
      undecided = undecided.subspan(half.size());
    } else if (half.size() > 1) {
      undecided = half;
    } else {
      optimum.profit += total.profit * capacity / total.weight;
      optimum.has_fraction = capacity > 0;
      break;
    }
  }
  return optimum;
}

/// Returns the least Lagrangian bound over the penalties in [low, high] for the constraint on `item_count`:
/// at most that many items if the penalties are positive, and at least that many if they are negative.
Int128 minimize_over_penalties(const std::vector<Item>& items, std::int64_t capacity, std::int64_t item_count,
                               std::int64_t low, std::int64_t high) {
  Int128 bound = std::numeric_limits<std::int64_t>::max();
  while (true) {
    const std::int64_t penalty = std::midpoint(low, high);
    const PenalizedOptimum optimum = solve_with_penalty(items, capacity, penalty);
    bound = std::min(bound, optimum.profit + Int128{penalty} * item_count);
    const bool has_too_many_items = optimum.item_count + (optimum.has_fraction ? 1 : 0) > item_count;
    if (penalty == (has_too_many_items ? high : low)) {
      return bound;
    }
    (has_too_many_items ? low : high) = penalty + (has_too_many_items ? 1 : -1);
  }
}

}  // namespace

Relaxation::Relaxation(const Instance& instance, bool merges_equal_items) {
  std::int64_t weight_divisor = 0;
  std::int64_t profit_divisor = 0;
  for (ItemIndex index = 0; index < instance.items.size(); ++index) {
    if (const Item item = instance.items[index]; item.weight <= instance.capacity) {
      item_indices.push_back(index);
      weight_divisor = std::gcd(item.weight, weight_divisor);
      profit_divisor = std::gcd(item.profit, profit_divisor);
    }
  }
  capacity = instance.capacity - instance.capacity % std::max<std::int64_t>(weight_divisor, 1);

  const auto get_item = [&](ItemIndex index) { return instance.items[index]; };
  std::ranges::stable_sort(item_indices, {}, get_item);
  for (ItemIndex first_index = 0; first_index < item_indices.size();) {
    const Item item = get_item(item_indices[first_index]);
    ItemIndex end_index = first_index + 1;
    while (merges_equal_items && end_index < item_indices.size() &&
           get_item(item_indices[end_index]) == item) {
      ++end_index;
    }
    for (ItemIndex count = 1; first_index < end_index; first_index += count, count *= 2) {
      count = std::min(count, end_index - first_index);
      bundles.push_back({{item.profit * count, item.weight * count}, first_index, count});
    }
  }
  // Among bundles of equal efficiency, the input order mixes light and heavy ones, which fills a knapsack in
  // fewer flips than an order by weight does.
  std::ranges::sort(bundles, {}, [&](const Bundle& bundle) { return item_indices[bundle.first_index]; });
  std::ranges::stable_sort(bundles, is_more_efficient<Item>, &Bundle::total);

  for (; break_index < bundles.size(); ++break_index) {
    const Item total = bundles[break_index].total;
    if (total.weight > capacity - greedy_total.weight) {
      price = total;
      break;
    }
    greedy_total = greedy_total + total;
  }
  scaled_bound =
      Int128{greedy_total.profit} * price.weight + Int128{capacity - greedy_total.weight} * price.profit;
  upper_bound = static_cast<std::int64_t>(scaled_bound / price.weight);
  upper_bound -= upper_bound % std::max<std::int64_t>(profit_divisor, 1);
}

std::vector<ItemIndex> Relaxation::get_packed_items(const std::vector<BundleIndex>& flips) const {
  std::vector<bool> is_flipped(bundles.size());
  for (const BundleIndex index : flips) {
    is_flipped[index] = true;
  }
  std::vector<ItemIndex> packed_items;
  for (BundleIndex index = 0; index < bundles.size(); ++index) {
    if ((index < break_index) != is_flipped[index]) {
      const auto first = item_indices.begin() + bundles[index].first_index;
      packed_items.insert(packed_items.end(), first, first + bundles[index].item_count);
    }
  }
  std::ranges::sort(packed_items);
  return packed_items;
}

std::int64_t Relaxation::compute_cardinality_bound(std::int64_t known_profit) const {
  std::vector<Item> items;
  std::int64_t max_penalty = 0;
  for (const auto& [total, first_index, item_count] : bundles) {
    items.insert(items.end(), item_count, {total.profit / item_count, total.weight / item_count});
    max_penalty = std::max({max_penalty, items.back().profit, items.back().weight});
  }
  // Returns the number of leading items whose `field` sums to at most `limit`.
  const auto count_leading_items = [&](auto order, std::int64_t Item::* field, std::int64_t limit) {
    std::ranges::sort(items, order, field);
    return std::ranges::find_if(items, [&](const Item& item) { return (limit -= item.*field) < 0; }) -
           items.begin();
  };
  const std::int64_t max_count = count_leading_items(std::less(), &Item::weight, capacity);
  const std::int64_t min_count = count_leading_items(std::greater(), &Item::profit, known_profit) + 1;
  const Int128 bound =
      std::min({Int128{upper_bound}, minimize_over_penalties(items, capacity, max_count, 0, max_penalty),
                minimize_over_penalties(items, capacity, min_count, -max_penalty, 0)});
  return static_cast<std::int64_t>(std::max<Int128>(bound, known_profit));
}

}  // namespace solvers::knapsack
