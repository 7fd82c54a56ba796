// Converts JSON text to a value: the inverse of json.hpp.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/json_form.hpp"

namespace lifeline::detail {

/// A parsed JSON value. Each accessor throws InputError if the value has another kind or size.
struct JsonValue {
  unsigned kind = json_kind::null;
  std::string text{};  ///< Of a boolean, a number or a string. A number keeps all of its digits.
  std::vector<JsonValue> elements{};
  std::vector<std::string> keys{};  ///< In an object, one for each element.

  /// `kinds` is a set of json_kind bits.
  [[nodiscard]] const std::string& get_text(unsigned kinds) const;
  [[nodiscard]] const std::vector<JsonValue>& get_elements(unsigned kinds,
                                                           std::optional<std::size_t> count = {}) const;
  [[nodiscard]] const JsonValue& get_member(std::string_view key) const;

  /// Returns null unless this is an object with `key`.
  [[nodiscard]] const JsonValue* find_member(std::string_view key) const;
};

/// Throws InputError.
JsonValue parse_json(std::string_view text);

/// Throws InputError unless `json` has the form in which append_json() prints a T.
template <typename T>
void read_json(const JsonValue& json, T& value);

template <typename T>
T read_json(const JsonValue& json) {
  T value{};
  read_json(json, value);
  return value;
}

template <typename T>
T read_json_float(const JsonValue& json) {
  if (json.kind == json_kind::string && (json.text == "Infinity" || json.text == "-Infinity")) {
    return get_extreme_value<T>(json.text == "Infinity");
  }
  return parse_number<T>(json.get_text(json_kind::integer | json_kind::fraction));
}

template <typename T>
T read_json_integer(const JsonValue& json) {
  const std::string& text = json.get_text(json_kind::integer | json_kind::fraction);
  if constexpr (sizeof(T) <= sizeof(std::uint64_t)) {
    using Wide = std::conditional_t<std::is_signed_v<T>, std::int64_t, std::uint64_t>;
    return static_cast<T>(
        parse_number<Wide>(text, std::numeric_limits<T>::lowest(), std::numeric_limits<T>::max()));
  } else {
    // std::from_chars accepts 128 bits only with -std=gnu++20.
    UInt128 magnitude = 0;
    for (const char digit : std::string_view(text).substr(text.starts_with('-') ? 1 : 0)) {
      magnitude = (10 * magnitude) + static_cast<unsigned>(digit - '0');
    }
    const auto value = static_cast<T>(text.starts_with('-') ? -magnitude : magnitude);
    if (format_decimal(value) != text) {
      throw InputError("expected an integer of 128 bits, got '" + text + "'");
    }
    return value;
  }
}

template <typename T>
void read_json_text(const JsonValue& json, T& value) {
  const std::string& text = json.get_text(json_kind::string);
  if constexpr (is_bitset<T>) {
    if (text.size() != value.size() || text.find_first_not_of("01") != std::string::npos) {
      throw InputError("expected a string of " + std::to_string(value.size()) + " binary digits");
    }
    value = T(text);
  } else if constexpr (CharacterArray<T>) {
    if (text.size() > std::size(value)) {
      throw InputError("expected a string of at most " + std::to_string(std::size(value)) + " bytes");
    }
    std::fill(std::ranges::copy(text, std::begin(value)).out, std::end(value), '\0');
  } else {
    value = text;
  }
}

template <typename T>
void read_json_container(const JsonValue& json, T& container) {
  const auto& elements = json.get_elements(JsonObjectMap<T> ? json_kind::object : json_kind::array);
  container.clear();
  for (std::size_t index = 0; index < elements.size(); ++index) {
    if constexpr (JsonObjectMap<T>) {
      using Key = typename T::key_type;
      read_json(elements[index], container[read_json<Key>({get_json_kinds<Key>(), json.keys[index]})]);
    } else if constexpr (MapLike<T>) {
      container.insert(read_json<std::pair<typename T::key_type, typename T::mapped_type>>(elements[index]));
    } else {
      container.insert(container.end(), read_json<std::ranges::range_value_t<T>>(elements[index]));
    }
  }
}

/// Without a wrapper, no two alternatives print alike, so at most one can be read.
template <std::size_t Index = 0, typename T>
void read_json_variant(const JsonValue& json, T& value) {
  if constexpr (Index == std::variant_size_v<T>) {
    throw InputError("the value matches no alternative of a variant");
  } else {
    if constexpr (needs_json_wrapper<T>()) {
      if (read_json<std::size_t>(json.get_member("index")) == Index) {
        return read_json(json.get_member("value"), value.template emplace<Index>());
      }
    } else if ((json.kind & get_json_kinds<std::variant_alternative_t<Index, T>>()) != 0) {
      try {
        return read_json(json, value.template emplace<Index>());
      } catch (const InputError&) {
        return read_json_variant<Index + 1>(json, value);
      }
    }
    read_json_variant<Index + 1>(json, value);
  }
}

template <typename T, std::size_t... Index>
void read_json_fields(const JsonValue& json, T& value, std::index_sequence<Index...> /*indices*/) {
  static_cast<void>(json.get_elements(json_kind::object, sizeof...(Index)));
  (read_json(json.get_member(get_field_name<T, Index>()), std::get<Index>(tie_fields(value))), ...);
}

template <typename T>
// NOLINTNEXTLINE(readability-function-cognitive-complexity): one case per JsonForm.
void read_json(const JsonValue& json, T& value) {
  constexpr JsonForm form = get_json_form<T>();
  if constexpr (form == JsonForm::boolean) {
    value = json.get_text(json_kind::boolean) == "true";
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(read_json<std::underlying_type_t<T>>(json));
  } else if constexpr (form == JsonForm::integer) {
    value = read_json_integer<T>(json);
  } else if constexpr (form == JsonForm::floating) {
    value = read_json_float<T>(json);
  } else if constexpr (is_bitset<T> || CharacterArray<T> || std::is_same_v<T, std::string>) {
    read_json_text(json, value);
  } else if constexpr (form == JsonForm::complex) {
    value = std::make_from_tuple<T>(read_json<std::array<typename T::value_type, 2>>(json));
  } else if constexpr (form == JsonForm::optional) {
    value.reset();
    if (json.kind != json_kind::null) {
      value.emplace(read_json<std::remove_const_t<typename T::value_type>>(
          needs_json_wrapper<T>() ? json.get_elements(json_kind::array, 1).front() : json));
    }
  } else if constexpr (form == JsonForm::variant) {
    read_json_variant(json, value);
  } else if constexpr (FixedArray<T>) {
    const JsonValue* element = json.get_elements(json_kind::array, std::size(value)).data();
    std::ranges::for_each(value, [&](auto& target) { read_json(*element++, target); });
  } else if constexpr (form == JsonForm::range && get_encoding<T>() == Encoding::container) {
    read_json_container(json, value);
  } else if constexpr (form == JsonForm::tuple) {
    const JsonValue* element = json.get_elements(json_kind::array, std::tuple_size_v<T>).data();
    std::apply([&](auto&... targets) { (read_json(*element++, targets), ...); }, value);
  } else if constexpr (form == JsonForm::fields) {
    read_json_fields(json, value, std::make_index_sequence<count_fields<T>()>());
  } else {
    throw InputError(
        "a class that prints through `report`, a conversion or iterators cannot be read from JSON");
  }
}

}  // namespace lifeline::detail
