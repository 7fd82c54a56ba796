#include "lifeline/detail/json.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cmath>
#include <cstdint>
#include <nlohmann/json.hpp>

#include "lifeline/detail/parallel_loop.hpp"
#include "os/json_text.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t part_count = 64;

/// Compares like `text`, which it reads only if the first 8 bytes are equal.
struct SortItem {
  std::uint64_t prefix = 0;
  std::string_view text;

  explicit SortItem(std::string_view item_text) : text(item_text) {
    for (std::size_t index = 0; index < sizeof(prefix); ++index) {
      prefix = (prefix << 8U) | (index < text.size() ? static_cast<unsigned char>(text[index]) : 0U);
    }
  }

  friend bool operator<(const SortItem& left, const SortItem& right) {
    return left.prefix != right.prefix ? left.prefix < right.prefix : left.text < right.text;
  }
};

void append_in_order(std::string& output, std::span<SortItem> items) {
  std::sort(items.begin(), items.end());
  for (const SortItem& item : items) {
    (&item != items.data() ? output += ',' : output) += item.text;
  }
}

/// Returns the index at which part `index` of `count` equal parts of `item_count` items begins.
std::size_t get_part_offset(std::size_t item_count, std::size_t index, std::size_t count) {
  return item_count * index / count;
}

/// Halves `items` at the median until each of `part_count` parts holds its share of the sorted order.
void partition_items(std::span<SortItem> items) {
  for (std::size_t count = 1; count < part_count; count *= 2) {
    run_parallel_loop(count, [&](std::size_t index) {
      const auto get_half = [&](std::size_t half) {
        return items.data() + get_part_offset(items.size(), (2 * index) + half, 2 * count);
      };
      std::nth_element(get_half(0), get_half(1), get_half(2));
    });
  }
}

/// Strict parsers refuse every other way to keep such bytes, such as a lone surrogate.
std::string escape_invalid_bytes(std::string_view text) {
  namespace utf = boost::locale::utf;
  constexpr utf::code_point replacement_character = 0xFFFD;
  std::string escaped;
  while (!text.empty()) {
    const char* end = text.data();
    const utf::code_point code = utf::utf_traits<char>::decode(end, text.data() + text.size());
    if (utf::is_valid_codepoint(code) && code != replacement_character) {
      escaped.append(text.data(), end);
    } else {
      end = text.data() + 1;
      escaped += fmt::format("\xEF\xBF\xBD{:02x}", static_cast<unsigned char>(text.front()));
    }
    text.remove_prefix(static_cast<std::size_t>(end - text.data()));
  }
  return escaped;
}

template <typename T>
void append_special_number(std::string& output, T number) {
  output += is_nan(number) ? R"("NaN")" : (number < 0 ? R"("-Infinity")" : R"("Infinity")");
}

}  // namespace

void append_json_string(std::string& output, std::string_view text) {
  if (std::ranges::all_of(text, is_plain_json_character)) {
    ((output += '"') += text) += '"';
  } else {
    output += dump_json(escape_invalid_bytes(text));
  }
}

void append_json_number(std::string& output, double number) {
  if (!is_finite(number)) {
    return append_special_number(output, number);
  }
  output += dump_json(number);
}

void append_json_number(std::string& output, long double number) {
  if (!is_finite(number)) {
    return append_special_number(output, number);
  }
  const std::size_t offset = output.size();
  append_decimal(output, number);
  // Parsers round a number with a fraction to a double, and many keep an integer of 64 bits.
  if ((std::abs(number) < 0x1p53L || std::abs(number) >= 0x1p64L) &&
      output.find_first_of(".e", offset) == std::string::npos) {
    output += ".0";
  }
}

void append_sorted_items(std::string& output, std::string_view text, std::span<const std::size_t> item_ends) {
  std::vector<SortItem> items;
  items.reserve(item_ends.size());
  std::size_t begin = 0;
  for (const std::size_t end : item_ends) {
    items.emplace_back(text.substr(begin, end - begin));
    begin = end;
  }
  if (items.size() < min_parallel_element_count) {
    return append_in_order(output, items);
  }
  partition_items(items);
  append_items_in_parallel(output, items.size(), [&](std::size_t part_begin, std::size_t part_end) {
    std::string part_text;
    append_in_order(part_text, std::span(items).first(part_end).subspan(part_begin));
    return part_text;
  });
}

void append_items_in_parallel(
    std::string& output, std::size_t item_count,
    const std::function<std::string(std::size_t begin, std::size_t end)>& format_items) {
  std::vector<std::string> parts(part_count);
  run_parallel_loop(part_count, [&](std::size_t index) {
    parts[index] = format_items(get_part_offset(item_count, index, part_count),
                                get_part_offset(item_count, index + 1, part_count));
  });
  std::size_t size = 0;
  for (const std::string& part : parts) {
    size += part.size() + 1;
  }
  reserve_more_bytes(output, size);
  for (const std::string& part : parts) {
    (&part != parts.data() ? output += ',' : output) += part;
  }
}

}  // namespace lifeline::detail
