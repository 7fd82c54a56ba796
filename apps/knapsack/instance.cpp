#include "knapsack/instance.hpp"

#include <fmt/format.h>

#include "common/line_reader.hpp"

namespace solvers::knapsack {

Instance parse_instance(std::string_view text) {
  constexpr std::int64_t max_value = std::numeric_limits<std::int64_t>::max();
  LineReader reader(text);
  reader.read_header("item_count capacity");
  const std::int64_t item_count = reader.parse_integer(0, "item_count", 0, max_item_count);
  Instance instance{reader.parse_integer(1, "capacity", 0, max_value), {}};
  Item total;
  for (std::int64_t index = 0; index < item_count; ++index) {
    reader.read_record("profit weight", index, item_count);
    const Item item{reader.parse_integer(0, "profit", 0, max_value),
                    reader.parse_integer(1, "weight", 0, max_value)};
    if (item.weight <= instance.capacity) {
      if (__builtin_add_overflow(total.profit, item.profit, &total.profit)) {
        reader.throw_error(fmt::format("the sum of the profits exceeds the limit of {}", max_value));
      }
      if (__builtin_add_overflow(total.weight, item.weight, &total.weight)) {
        reader.throw_error(fmt::format("the sum of the weights exceeds the limit of {}", max_value));
      }
    }
    instance.items.push_back(item);
  }
  reader.require_end(item_count);
  return instance;
}

}  // namespace solvers::knapsack
