// Converts a result to JSON text. An aggregate becomes an object with the names of its fields, a map with
// string or integer keys an object, and any other container an array. A type with a member `report()` is
// replaced by the value that it returns. Different values of one type have different texts.
#pragma once

#include <array>
#include <charconv>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/json_form.hpp"
#include "lifeline/detail/parallel_loop.hpp"

namespace lifeline::detail {

/// A byte that is not valid UTF-8, or is part of a U+FFFD, becomes U+FFFD and two hexadecimal digits.
void append_json_string(std::string& output, std::string_view text);

/// A `number` that is not finite becomes the string "Infinity", "-Infinity" or "NaN".
void append_json_number(std::string& output, double number);
void append_json_number(std::string& output, long double number);

/// Appends the items in `text`, which end at `item_ends`, in lexicographic order and separated by commas.
void append_sorted_items(std::string& output, std::string_view text, std::span<const std::size_t> item_ends);

/// Divides `item_count` items into ranges, formats those in parallel, and appends them with commas in
/// between.
void append_items_in_parallel(
    std::string& output, std::size_t item_count,
    const std::function<std::string(std::size_t begin, std::size_t end)>& format_items);

template <typename T>
void append_json(std::string& output, const T& value);

template <typename T>
std::string format_json(const T& value) {
  std::string text;
  append_json(text, value);
  return text;
}

/// Appends a whole line, or nothing if a `report()` throws.
template <typename T>
void append_json_line(std::string& output, const T& value) {
  const std::size_t size = output.size();
  try {
    append_json(output, value);
    output += '\n';
  } catch (...) {
    output.resize(size);
    throw;
  }
}

inline std::string format_json_string(std::string_view text) {
  return format_json(text);
}

template <typename Range>
void append_json_element(std::string& output, const std::ranges::range_value_t<Range>& element) {
  if constexpr (!JsonObjectMap<Range>) {
    append_json(output, element);
  } else {
    if constexpr (!std::is_convertible_v<typename Range::key_type, std::string_view>) {
      append_json(output += '"', element.first);
      output += '"';
    } else {
      const std::size_t key_offset = output.size();
      append_json(output, element.first);
      if (output[key_offset] != '"') {  // The key has a report() that is not a string.
        const std::string key = output.substr(key_offset);
        append_json_string(output.erase(key_offset), key);
      }
    }
    append_json(output += ':', element.second);
  }
}

template <typename Range>
void append_json_elements(std::string& output, const Range& range) {
  const std::size_t offset = output.size();
  for (const std::ranges::range_value_t<Range>& element : range) {
    append_json_element<Range>(output.size() > offset ? output += ',' : output, element);
  }
}

/// Formats in a local buffer, because an append for each number would take several times as long as its
/// digits.
template <typename T>
  requires(Integer<T> && sizeof(T) <= sizeof(std::uint64_t))
void append_json_elements(std::string& output, const std::span<const T>& numbers) {
  constexpr std::size_t max_element_size = 21;
  std::array<char, 512>
      text;  // NOLINT(cppcoreguidelines-pro-type-member-init): only the written part is read.
  std::size_t size = 0;
  for (const T number : numbers) {
    if (size + max_element_size > text.size()) {
      output.append(text.data(), size);
      size = 0;
    }
    char* const end = std::to_chars(text.data() + size, text.data() + size + max_element_size, +number).ptr;
    *end = ',';
    size = static_cast<std::size_t>(end + 1 - text.data());
  }
  output.append(text.data(), numbers.empty() ? 0 : size - 1);
}

template <typename T>
void append_json_numbers(std::string& output, std::span<const T> numbers) {
  if (numbers.size() < min_parallel_element_count) {
    return append_json_elements(output, numbers);
  }
  append_items_in_parallel(output, numbers.size(), [numbers](std::size_t begin, std::size_t end) {
    std::string text;
    append_json_elements(text, numbers.first(end).subspan(begin));
    return text;
  });
}

template <typename Range>
void append_json_range(std::string& output, const Range& range) {
  output += JsonObjectMap<Range> ? '{' : '[';
  if constexpr (UnorderedContainer<Range>) {
    // The iteration order of a hash table differs between runs.
    std::string items;
    std::vector<std::size_t> item_ends;
    for (const std::ranges::range_value_t<Range>& element : range) {
      append_json_element<Range>(items, element);
      item_ends.push_back(items.size());
    }
    append_sorted_items(output, items, item_ends);
  } else if constexpr (std::ranges::contiguous_range<const Range> && std::ranges::sized_range<const Range> &&
                       std::is_arithmetic_v<std::ranges::range_value_t<Range>>) {
    append_json_numbers<std::ranges::range_value_t<Range>>(
        output, {std::ranges::data(range), std::ranges::size(range)});
  } else {
    append_json_elements(output, range);
  }
  output += JsonObjectMap<Range> ? '}' : ']';
}

/// A field that its struct's JSON object has only while `value` is present.
template <typename T>
struct OmittableField {
  std::optional<T> value{};
};

/// `output` ends with the opening brace or with the previous member.
template <typename T>
void append_json_member(std::string& output, std::string_view name, const T& field) {
  if constexpr (!is_specialization<T, OmittableField>) {
    append_json_string(output += output.back() == '{' ? "" : ",", name);
    append_json(output += ':', field);
  } else if (field.value) {
    append_json_member(output, name, *field.value);
  }
}

template <typename T, std::size_t... Index>
void append_json_fields(std::string& output, const T& value, std::index_sequence<Index...> /*indices*/) {
  output += '{';
  (append_json_member(output, get_field_name<T, Index>(), std::get<Index>(tie_fields(value))), ...);
  output += '}';
}

template <typename T>
void append_json_tuple(std::string& output, const T& tuple) {
  const std::size_t offset = (output += '[').size();
  std::apply(
      [&](const auto&... elements) {
        (append_json(output.size() > offset ? output += ',' : output, elements), ...);
      },
      tuple);
  output += ']';
}

/// Returns `characters` without the null characters at its end.
inline std::string_view trim_null_characters(std::span<const char> characters) {
  const std::string_view text(characters.data(), characters.size());
  return text.substr(0, text.find_last_not_of('\0') + 1);
}

template <typename T>
void append_json_optional(std::string& output, const T& value) {
  if (!value) {
    output += "null";
  } else if constexpr (needs_json_wrapper<T>()) {
    append_json(output += '[', *value);
    output += ']';
  } else {
    append_json(output, *value);
  }
}

template <typename T>
void append_json_variant(std::string& output, const T& value) {
  if constexpr (needs_json_wrapper<T>()) {
    append_decimal(output += R"({"index":)", value.index());
    output += R"(,"value":)";
  }
  std::visit([&](const auto& alternative) { append_json(output, alternative); }, value);
  output += needs_json_wrapper<T>() ? "}" : "";
}

template <typename T>
// NOLINTNEXTLINE(readability-function-cognitive-complexity): one case per JsonForm.
void append_json(std::string& output, const T& value) {
  static_assert(check_value_report<T>());
  constexpr JsonForm form = get_json_form<T>();
  if constexpr (form == JsonForm::report) {
    append_json(output, value.report());
  } else if constexpr (form == JsonForm::boolean) {
    output += value ? "true" : "false";
  } else if constexpr (std::is_enum_v<T>) {
    append_json(output, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (form == JsonForm::integer) {
    append_decimal(output, value);
  } else if constexpr (form == JsonForm::floating) {
    append_json_number(output, static_cast<std::common_type_t<T, double>>(value));
  } else if constexpr (form == JsonForm::characters) {
    append_json_string(output, trim_null_characters(value));
  } else if constexpr (form == JsonForm::string) {
    append_json_string(output, value);
  } else if constexpr (form == JsonForm::bitset) {
    append_json_string(output, value.to_string());
  } else if constexpr (form == JsonForm::complex) {
    append_json_tuple(output, std::pair(value.real(), value.imag()));
  } else if constexpr (form == JsonForm::optional) {
    append_json_optional(output, value);
  } else if constexpr (form == JsonForm::variant) {
    append_json_variant(output, value);
  } else if constexpr (form == JsonForm::range) {
    append_json_range(output, value);
  } else if constexpr (form == JsonForm::tuple) {
    append_json_tuple(output, value);
  } else if constexpr (form == JsonForm::fields) {
    append_json_fields(output, value, std::make_index_sequence<count_fields<T>()>());
  } else {
    static_assert(form != JsonForm::unsupported,
                  "lifeline: a class in the Result needs its own member `report() const` that returns a "
                  "printable value");
  }
}

}  // namespace lifeline::detail
