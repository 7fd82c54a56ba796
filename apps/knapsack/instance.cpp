#include "knapsack/instance.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "common/line_reader.hpp"

namespace solvers::knapsack {
namespace {

constexpr std::int64_t max_value = std::numeric_limits<std::int64_t>::max();

/// Reads `item_count` lines of `format`, whose profit is field `profit_index` and is followed by the weight.
Instance read_items(LineReader& reader, std::int64_t item_count, std::int64_t capacity,
                    std::string_view format, std::size_t profit_index) {
  Instance instance{capacity, {}};
  Item total;
  for (std::int64_t index = 0; index < item_count; ++index) {
    reader.read_record(format, index, item_count);
    const Item item{reader.parse_integer(profit_index, "profit", 0, max_value),
                    reader.parse_integer(profit_index + 1, "weight", 0, max_value)};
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
  return instance;
}

/// Skips a line with 0 or 1 for each item. With two items it could be a surplus item, so it stays.
void skip_solution_line(LineReader& reader, std::size_t item_count) {
  LineReader lookahead = reader;
  if (item_count == 2 || !lookahead.read_line() || lookahead.get_field_count() != item_count) {
    return;
  }
  for (std::size_t index = 0; index < item_count; ++index) {
    std::ignore = lookahead.parse_integer(index, "each field of the solution line", 0, 1);
  }
  reader = std::move(lookahead);
}

/// Starts at the first line, which holds `item_count capacity`, or `item_count` alone.
Instance read_plain_instance(LineReader& reader) {
  const std::int64_t item_count = reader.parse_integer(0, "item_count", 0, max_item_count);
  if (reader.get_field_count() == 1) {
    reader.read_header("capacity");
  } else {
    reader.require_format("item_count capacity");
  }
  const std::int64_t capacity = reader.parse_integer(reader.get_field_count() - 1, "capacity", 0, max_value);
  Instance instance = read_items(reader, item_count, capacity, "profit weight", 0);
  skip_solution_line(reader, instance.items.size());
  reader.require_end(item_count);
  return instance;
}

void read_labeled_line(LineReader& reader, std::string_view label, std::string_view value_name) {
  const std::string format = fmt::format("{} {}", label, value_name);
  reader.read_header(format);
  if (!reader.has_keyword(0, label)) {
    reader.throw_error(fmt::format("expected `{}`, found {}", format, reader.quote_field(0)));
  }
}

/// Starts at the line with the name of an instance in Pisinger's CSV format.
Instance read_csv_instance(LineReader& reader) {
  read_labeled_line(reader, "n", "item_count");
  const std::int64_t item_count = reader.parse_integer(1, "item_count", 0, max_item_count);
  read_labeled_line(reader, "c", "capacity");
  const std::int64_t capacity = reader.parse_integer(1, "capacity", 0, max_value);
  read_labeled_line(reader, "z", "optimum");
  read_labeled_line(reader, "time", "seconds");
  return read_items(reader, item_count, capacity, "index profit weight is_packed", 1);
}

/// Advances past the rule that ends an instance. Returns false at the end of the text.
bool find_next_csv_instance(LineReader& reader, std::size_t item_count) {
  const bool has_line = reader.read_line();
  if (has_line && !reader.get_field(0).starts_with("--")) {
    reader.throw_error(fmt::format("expected `-----` after the {} declared items", item_count));
  }
  return has_line && reader.read_line();
}

bool starts_csv_instance(LineReader reader) {
  return reader.get_field_count() == 1 && reader.read_line() && reader.has_keyword(0, "n");
}

}  // namespace

Instance parse_instance(std::string_view text, std::string_view selection) {
  LineReader reader(text);
  if (!reader.read_line()) {
    throw_line_error(reader.get_line_number() + 1, "the file ends before the header `item_count capacity`");
  }
  const bool is_csv = starts_csv_instance(reader);
  if (is_csv) {
    reader.disable_c_comments();
  }
  for (std::size_t number = 1;; ++number) {
    const bool is_selected =
        selection == std::to_string(number) || (is_csv && boost::iequals(selection, reader.get_field(0)));
    Instance instance = is_csv ? read_csv_instance(reader) : read_plain_instance(reader);
    const bool is_last = !is_csv || !find_next_csv_instance(reader, instance.items.size());
    if (is_selected || (selection.empty() && is_last)) {
      return instance;
    }
    if (selection.empty()) {
      reader.throw_error("the file has several instances; choose one with --select NAME_OR_NUMBER");
    }
    if (is_last) {
      reader.throw_error(
          fmt::format("--select is '{}', but none of the file's {} instances has that name or number",
                      selection, number));
    }
  }
}

}  // namespace solvers::knapsack
