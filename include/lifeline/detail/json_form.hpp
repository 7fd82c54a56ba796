// Decides at compile time how each type prints as JSON, and which types can print alike.
#pragma once

#include <cstdint>
#include <string_view>

#include "lifeline/detail/encoding.hpp"

namespace lifeline::detail {

enum class JsonForm : std::uint8_t {
  report,       ///< The value that the member `report` returns.
  boolean,      ///< `true` or `false`.
  integer,      ///< Also an enum.
  floating,     ///< A number with a fraction or an exponent, or a string if it is not finite.
  characters,   ///< A C array of `char`, as a string.
  string,       ///< A string.
  bitset,       ///< A string of digits.
  complex,      ///< An array of two numbers.
  optional,     ///< `null` or the value.
  variant,      ///< The alternative.
  range,        ///< An array, or an object for a JsonObjectMap.
  tuple,        ///< An array.
  fields,       ///< An object.
  unsupported,  ///< Every form would omit a part of the value.
};

template <typename T>
concept CharacterArray = std::is_bounded_array_v<T> && std::is_same_v<std::remove_extent_t<T>, char>;

template <typename T>
using ReportOf = std::remove_cvref_t<decltype(std::declval<const T&>().report())>;

template <typename T>
concept InheritsPartialReport =
    AddsFields<T, std::remove_pointer_t<decltype(detail::find_declaring_class(&T::report))>>;

/// A field `report` is printed like any other.
template <typename T>
consteval bool check_value_report() {
  LIFELINE_ASSERT_OPTIONAL(
      T, report, "Report report() const",
      requires { requires NonVoid<ReportOf<T>>; } ||
          requires { requires std::is_member_object_pointer_v<decltype(&T::report)>; });
  return true;
}

template <typename T>
consteval JsonForm get_json_form() {  // NOLINT(readability-function-cognitive-complexity): a flat table.
  if constexpr (requires(const T& value) { value.report(); }) {
    return InheritsPartialReport<T> ? JsonForm::unsupported : JsonForm::report;
  } else if constexpr (std::is_same_v<T, bool>) {
    return JsonForm::boolean;
  } else if constexpr (Integer<T> || std::is_enum_v<T>) {
    return JsonForm::integer;
  } else if constexpr (std::is_floating_point_v<T>) {
    return FloatBits<T>::digit_count <= FloatBits<long double>::digit_count ? JsonForm::floating
                                                                            : JsonForm::unsupported;
  } else if constexpr (CharacterArray<T>) {
    return JsonForm::characters;
  } else if constexpr (is_bitset<T>) {
    return JsonForm::bitset;
  } else if constexpr (is_specialization<T, std::complex>) {
    return JsonForm::complex;
  } else if constexpr (is_specialization<T, std::optional>) {
    return JsonForm::optional;
  } else if constexpr (is_specialization<T, std::variant>) {
    return JsonForm::variant;
  } else if constexpr (ExtendedContainer<T>) {
    return JsonForm::unsupported;
  } else if constexpr (requires { requires Aggregate<T> && count_fields<T>() > 1; }) {
    return JsonForm::fields;  // A conversion or a pair of iterators may expose only one of them.
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    return JsonForm::string;
  } else if constexpr (std::ranges::range<T>) {
    return JsonForm::range;
  } else if constexpr (TupleLike<T>) {
    return JsonForm::tuple;
  } else {
    return Aggregate<T> ? JsonForm::fields : JsonForm::unsupported;
  }
}

template <typename T>
concept JsonObjectMap = MapLike<T> && requires(T map) { map[map.begin()->first]; } &&
                        (Integer<typename T::key_type> || std::is_same_v<typename T::key_type, bool> ||
                         std::is_convertible_v<typename T::key_type, std::string_view>);

/// Bits of a set of the kinds of JSON values.
namespace json_kind {
inline constexpr unsigned null = 1;
inline constexpr unsigned boolean = 2;
inline constexpr unsigned integer = 4;
inline constexpr unsigned fraction = 8;
inline constexpr unsigned string = 16;
inline constexpr unsigned array = 32;
inline constexpr unsigned object = 64;
}  // namespace json_kind

template <typename T>
consteval unsigned get_json_kinds();

template <typename Left, typename Right>
consteval bool can_print_alike();

template <typename First, typename... Others>
consteval bool can_any_print_alike(TypeList<First, Others...> /*types*/) {
  if constexpr (sizeof...(Others) == 0) {
    return false;
  } else {
    return (can_print_alike<First, Others>() || ...) || can_any_print_alike(TypeList<Others...>());
  }
}

/// Whether the optional or variant T must print more than its content, to keep different values apart.
template <typename T>
consteval bool needs_json_wrapper() {
  if constexpr (is_specialization<T, std::optional>) {
    return (get_json_kinds<std::remove_const_t<typename T::value_type>>() & json_kind::null) != 0;
  } else {
    return can_any_print_alike(decltype(list_arguments(std::declval<T*>()))());
  }
}

template <typename T>
consteval unsigned get_json_kinds() {  // NOLINT(readability-function-cognitive-complexity): a flat table.
  constexpr JsonForm form = get_json_form<T>();
  if constexpr (form == JsonForm::report) {
    return get_json_kinds<ReportOf<T>>();
  } else if constexpr (form == JsonForm::optional) {
    return json_kind::null |
           (needs_json_wrapper<T>() ? json_kind::array
                                    : get_json_kinds<std::remove_const_t<typename T::value_type>>());
  } else if constexpr (form == JsonForm::variant) {
    return []<typename... Alternatives>(TypeList<Alternatives...>) {
      return needs_json_wrapper<T>() ? json_kind::object : (get_json_kinds<Alternatives>() | ...);
    }(decltype(list_arguments(std::declval<T*>()))());
  } else if constexpr (form == JsonForm::floating) {
    return json_kind::fraction | json_kind::string | (sizeof(T) > sizeof(double) ? json_kind::integer : 0);
  } else if constexpr (form == JsonForm::boolean || form == JsonForm::integer) {
    return form == JsonForm::boolean ? json_kind::boolean : json_kind::integer;
  } else if constexpr (form == JsonForm::characters || form == JsonForm::string || form == JsonForm::bitset) {
    return json_kind::string;
  } else {
    return form == JsonForm::fields || JsonObjectMap<T> ? json_kind::object : json_kind::array;
  }
}

template <typename T, std::size_t Index>
using FieldType = std::remove_cvref_t<std::tuple_element_t<Index, FieldReferences<T>>>;

/// False only if no value of `Left` has the text of a value of `Right`.
template <typename Left, typename Right>
consteval bool can_print_alike() {
  if constexpr (get_json_form<Left>() == JsonForm::report) {
    return can_print_alike<Right, ReportOf<Left>>();
  } else if constexpr (get_json_form<Right>() == JsonForm::report) {
    return can_print_alike<Left, ReportOf<Right>>();
  } else if constexpr (get_json_form<Left>() != JsonForm::fields ||
                       get_json_form<Right>() != JsonForm::fields) {
    return (get_json_kinds<Left>() & get_json_kinds<Right>()) != 0;
  } else if constexpr (count_fields<Left>() != count_fields<Right>()) {
    return false;
  } else {
    return []<std::size_t... Index>(std::index_sequence<Index...>) {
      return ((get_field_name<Left, Index>() == get_field_name<Right, Index>() &&
               can_print_alike<FieldType<Left, Index>, FieldType<Right, Index>>()) &&
              ...);
    }(std::make_index_sequence<count_fields<Left>()>());
  }
}

}  // namespace lifeline::detail
