// Converts a result to JSON text. An aggregate becomes an object with the names of its fields, a map with
// string or integer keys an object, and any other container an array. A type with a member `report()` is
// replaced by the value that it returns.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/encoding.hpp"

namespace lifeline::detail {

/// Replaces invalid UTF-8 by U+FFFD.
std::string format_json_string(std::string_view text);

/// Returns "null" if `number` is not finite.
std::string format_json_number(double number);

template <typename T>
std::string format_json(const T& value);

inline std::string join_json(char opening, const std::vector<std::string>& items, char closing) {
  std::string text(1, opening);
  for (const std::string& item : items) {
    text.append(text.size() > 1 ? "," : "").append(item);
  }
  return text + closing;
}

template <typename T>
concept JsonObjectMap = MapLike<T> && requires(T map) { map[map.begin()->first]; } &&
                        (std::is_integral_v<typename T::key_type> ||
                         std::is_convertible_v<typename T::key_type, std::string_view>);

template <typename Range>
std::string format_json_range(const Range& range) {
  std::vector<std::string> items;
  for (const std::ranges::range_value_t<Range>& element : range) {
    if constexpr (JsonObjectMap<Range>) {
      const std::string key = format_json(element.first);
      items.push_back((key.starts_with('"') ? key : format_json_string(key)) + ':' +
                      format_json(element.second));
    } else {
      items.push_back(format_json(element));
    }
  }
  if constexpr (requires { typename Range::hasher; }) {
    std::ranges::sort(items);  // The iteration order of a hash table differs between runs.
  }
  return JsonObjectMap<Range> ? join_json('{', items, '}') : join_json('[', items, ']');
}

template <typename T, std::size_t... Index>
std::string format_json_fields(const T& value, std::index_sequence<Index...> /*indices*/) {
  return join_json('{',
                   {(format_json_string(get_field_name<T, Index>()) + ':' +
                     format_json(std::get<Index>(tie_fields(value))))...},
                   '}');
}

template <typename T>
std::string format_json(const T& value) {  // NOLINT(readability-function-cognitive-complexity): a flat table.
  if constexpr (requires { value.report(); }) {
    return format_json(value.report());
  } else if constexpr (std::is_same_v<T, bool>) {
    return value ? "true" : "false";
  } else if constexpr (std::is_integral_v<T>) {
    return format_number(+value);
  } else if constexpr (std::is_floating_point_v<T>) {
    return format_json_number(static_cast<double>(value));
  } else if constexpr (std::is_enum_v<T>) {
    return format_json(static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    return format_json_string(value);
  } else if constexpr (is_bitset<T>) {
    return format_json_string(value.to_string());
  } else if constexpr (is_specialization<T, std::optional>) {
    return value ? format_json(*value) : "null";
  } else if constexpr (is_specialization<T, std::variant>) {
    return std::visit([](const auto& alternative) { return format_json(alternative); }, value);
  } else if constexpr (std::ranges::range<T>) {
    return format_json_range(value);
  } else if constexpr (TupleLike<T>) {
    return std::apply([](const auto&... elements) { return join_json('[', {format_json(elements)...}, ']'); },
                      value);
  } else if constexpr (Aggregate<T>) {
    return format_json_fields(value, std::make_index_sequence<count_fields<T>()>());
  } else {
    static_assert(
        Aggregate<T>,
        "lifeline: a class in the Result needs a member `report() const` that returns a printable value");
    return {};
  }
}

}  // namespace lifeline::detail
