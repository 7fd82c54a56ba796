#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace solvers::knapsack {

inline constexpr std::int64_t max_item_count = 10'000'000;

struct Item {
  std::int64_t profit = 0;
  std::int64_t weight = 0;

  friend Item operator+(Item left, Item right) {
    return {left.profit + right.profit, left.weight + right.weight};
  }
  friend auto operator<=>(const Item&, const Item&) = default;
};

/// No number is negative. Over the items that fit the capacity, the profits and the weights each have a sum
/// below 2^63.
struct Instance {
  std::int64_t capacity = 0;
  std::vector<Item> items;

  friend bool operator==(const Instance&, const Instance&) = default;
};

/// Parses a file in one of the formats of docs/solvers.md. `selection` is the name or the 1-based number of
/// an instance, and may be empty if the file has only one. Throws InputError.
Instance parse_instance(std::string_view text, std::string_view selection = {});

}  // namespace solvers::knapsack
