// Decides at compile time how the codec represents each type.
#pragma once

#include <array>
#include <bitset>
#include <chrono>
#include <complex>
#include <cstdint>
#include <functional>
#include <iterator>
#include <limits>
#include <memory>
#include <optional>
#include <ranges>
#include <tuple>
#include <type_traits>
#include <variant>

#include "lifeline/detail/bytes.hpp"
#include "lifeline/detail/fields.hpp"
#include "lifeline/detail/numbers.hpp"

namespace lifeline {

/// Specialize this for a type whose definition you cannot change, with the members
/// `static void encode(Encoder&, const T&)` and `static void decode(Decoder&, T&)`.
template <typename T>
struct Serializer {};

namespace detail {

class Encoder;
class Decoder;

template <typename T, template <typename...> typename Template>
inline constexpr bool is_specialization = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool is_specialization<Template<Arguments...>, Template> = true;

template <typename T>
inline constexpr bool is_bitset = false;
template <std::size_t Size>
inline constexpr bool is_bitset<std::bitset<Size>> = true;

template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };

template <typename T>
concept FixedArray = std::is_bounded_array_v<T> || (TupleLike<T> && std::ranges::contiguous_range<T>);

template <typename T>
concept MapLike = std::ranges::range<T> && requires { typename T::mapped_type; };

/// A type whose value is an address in this process.
template <typename T>
concept PointerLike =
    std::is_pointer_v<T> || std::is_member_pointer_v<T> || std::ranges::borrowed_range<T> ||
    std::ranges::view<T> || std::input_iterator<T> || is_specialization<T, std::reference_wrapper> ||
    is_specialization<T, std::unique_ptr> || is_specialization<T, std::shared_ptr> ||
    is_specialization<T, std::weak_ptr> || is_specialization<T, std::function>;

#if __has_builtin(__builtin_clear_padding)
inline constexpr bool can_clear_padding = true;
#else
inline constexpr bool can_clear_padding = false;
#endif

enum class Encoding : std::uint8_t {
  serializer,    ///< A specialization of Serializer.
  member,        ///< The members `encode` and `decode`.
  boolean,       ///< One byte.
  scalar,        ///< The bytes of the value. Every bit pattern is a value.
  extended,      ///< The 10 value bytes of an x87 `long double`.
  bytes_view,    ///< A length and bytes. The decoded value points into the input.
  shared_bytes,  ///< A length and bytes.
  optional,      ///< A boolean, then the value if present.
  variant,       ///< An index, then that alternative.
  fixed_array,   ///< The elements.
  tuple,         ///< The elements.
  container,     ///< A length, then the elements.
  aggregate,     ///< The fields.
  opaque,        ///< The bytes of a trivially copyable class, with zeroed padding.
  pointer,       ///< Not serializable.
  unsupported,   ///< Not serializable.
};

template <typename T>
consteval Encoding get_encoding() {  // NOLINT(readability-function-cognitive-complexity): a flat table.
  if constexpr (requires(Encoder& encoder, const T& value) { Serializer<T>::encode(encoder, value); }) {
    return Encoding::serializer;
  } else if constexpr (requires(Encoder& encoder, const T& value) { value.encode(encoder); }) {
    return Encoding::member;
  } else if constexpr (std::is_same_v<T, bool>) {
    return Encoding::boolean;
  } else if constexpr (ExtendedFloat<T>) {
    return Encoding::extended;
  } else if constexpr (Number<T> || std::is_enum_v<T> || is_bitset<T> ||
                       is_specialization<T, std::chrono::duration> ||
                       std::is_same_v<T, std::complex<float>> || std::is_same_v<T, std::complex<double>>) {
    return Encoding::scalar;
  } else if constexpr (std::is_same_v<T, BytesView>) {
    return Encoding::bytes_view;
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    return Encoding::shared_bytes;
  } else if constexpr (is_specialization<T, std::optional>) {
    return Encoding::optional;
  } else if constexpr (is_specialization<T, std::variant>) {
    return Encoding::variant;
  } else if constexpr (FixedArray<T>) {
    return Encoding::fixed_array;
  } else if constexpr (TupleLike<T>) {
    return Encoding::tuple;
  } else if constexpr (PointerLike<T>) {
    return Encoding::pointer;
  } else if constexpr (std::ranges::sized_range<T> &&
                       requires(T value) { value.insert(value.end(), std::move(*value.begin())); }) {
    return Encoding::container;
  } else if constexpr (Aggregate<T>) {
    return Encoding::aggregate;
  } else if constexpr (std::is_trivially_copyable_v<T> && std::is_default_constructible_v<T> &&
                       (can_clear_padding || std::has_unique_object_representations_v<T>)) {
    return Encoding::opaque;
  } else {
    return Encoding::unsupported;
  }
}

template <typename... Types>
struct TypeList {};

template <template <typename...> typename Template, typename... Types>
TypeList<std::remove_cvref_t<Types>...> list_arguments(const Template<Types...>*);

/// Returns a TypeList of the types that the encoding of a T consists of.
template <typename T>
consteval auto list_parts() {
  constexpr Encoding encoding = get_encoding<T>();
  if constexpr (encoding == Encoding::fixed_array || encoding == Encoding::container) {
    return TypeList<std::ranges::range_value_t<T>>();
  } else if constexpr (encoding == Encoding::optional || encoding == Encoding::variant ||
                       encoding == Encoding::tuple) {
    return decltype(list_arguments(std::declval<T*>()))();
  } else if constexpr (encoding == Encoding::aggregate) {
    return decltype(list_arguments(std::declval<FieldReferences<T>*>()))();
  } else {
    return TypeList<>();
  }
}

/// True if the encoding of a T equals its object representation, so that arrays of T are copied at once.
template <typename T>
consteval bool is_raw() {
  constexpr Encoding encoding = get_encoding<T>();
  if constexpr (!std::is_trivially_copyable_v<T> || std::is_empty_v<T>) {
    return false;
  } else if constexpr (encoding == Encoding::fixed_array) {
    return sizeof(T) > 1 && is_raw<std::ranges::range_value_t<T>>();
  } else if constexpr (encoding == Encoding::aggregate) {
    return []<typename... Fields>(TypeList<Fields...>) {
      return (is_raw<Fields>() && ...) && (sizeof(Fields) + ... + 0) == sizeof(T);
    }(list_parts<T>());
  } else {
    return encoding == Encoding::scalar ||
           (encoding == Encoding::opaque && std::has_unique_object_representations_v<T>);
  }
}

/// True if T, or a type inside it, has the encoding `Target`. `Ancestors` ends the descent into a recursive
/// type.
template <Encoding Target, typename T, typename... Ancestors>
consteval bool contains_encoding() {
  if constexpr ((std::is_same_v<T, Ancestors> || ...)) {
    return false;
  } else {
    return get_encoding<T>() == Target || []<typename... Parts>(TypeList<Parts...>) {
      return (contains_encoding<Target, Parts, T, Ancestors...>() || ...);
    }(list_parts<T>());
  }
}

template <typename T>
inline constexpr bool contains_pointer =
    contains_encoding<Encoding::pointer, T>() || contains_encoding<Encoding::bytes_view, T>();

template <typename T>
inline constexpr bool contains_unsupported_type =
    !std::is_default_constructible_v<T> || contains_encoding<Encoding::unsupported, T>();

}  // namespace detail
}  // namespace lifeline
