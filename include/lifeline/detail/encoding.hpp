// Decides at compile time how the codec represents each type.
#pragma once

#include <algorithm>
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
#include "lifeline/detail/class_traits.hpp"
#include "lifeline/detail/fields.hpp"
#include "lifeline/detail/members.hpp"
#include "lifeline/detail/numbers.hpp"
#include "lifeline/detail/padding.hpp"

namespace lifeline {

/// Specialize this for a type whose definition you cannot change, with the members
/// `static void encode(Encoder&, const T&)` and `static void decode(Decoder&, T&)`.
template <typename T>
struct Serializer {
  using Unspecialized = void;
};

/// Declares that a class holds no address, so that its bytes are valid on another node. A class of 8 bytes or
/// more that is copied as bytes needs this. Write `using PointerFreeType = Board;` in the public part of
/// `Board`, or specialize this variable. A derived class, which may add a pointer, inherits neither.
template <typename T>
inline constexpr bool is_pointer_free = requires { requires std::is_same_v<typename T::PointerFreeType, T>; };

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
concept TupleLike = is_specialization<T, std::pair> || is_specialization<T, std::tuple>;

template <typename T>
inline constexpr bool is_std_array = false;
template <typename Element, std::size_t Size>
inline constexpr bool is_std_array<std::array<Element, Size>> = true;

template <typename T>
concept FixedArray = std::is_bounded_array_v<T> || is_std_array<T>;

template <typename T>
concept MapLike = std::ranges::range<T> && requires { typename T::mapped_type; };

/// A type whose value is an address in this process.
template <typename T>
concept PointerLike =
    std::is_pointer_v<T> || std::is_member_pointer_v<T> || std::ranges::borrowed_range<T> ||
    std::ranges::view<T> || std::input_iterator<T> || is_specialization<T, std::reference_wrapper> ||
    is_specialization<T, std::unique_ptr> || is_specialization<T, std::shared_ptr> ||
    is_specialization<T, std::weak_ptr> || is_specialization<T, std::function>;

/// Requires a trivially copyable T. No compiler shows every private pointer, so nothing is inferred from the
/// fields (journal/declared-pointer-freedom.md).
template <typename T>
concept PointerFree = sizeof(T) < sizeof(void*) || is_pointer_free<T> || StandardRandomClass<T> ||
                      is_specialization<T, std::complex> || is_specialization<T, std::chrono::time_point> ||
                      is_specialization<T, std::chrono::hh_mm_ss>;

/// A `decode` that returns the value, or takes it by value, would leave its target unchanged.
template <typename T>
concept DecodesCopy = requires(Decoder& decoder, T& value) {
  { value.decode(decoder) } -> std::same_as<T>;
};

template <typename T>
concept HasValidSerializer = requires(Encoder& encoder, const T& value) {
  Serializer<T>::encode(encoder, value);
} && !requires(Decoder& decoder) { Serializer<T>::decode(decoder, {}); };

/// Values often have an `encode` or `decode` of another purpose, so the parameter identifies these members.
template <typename T>
concept HasCodecMember = requires(Encoder& encoder, T& value) { value.encode(encoder); } ||
                         requires(Decoder& decoder, T& value) { value.decode(decoder); };

template <typename T>
concept InheritsPartialEncode =
    AddsFields<T, std::remove_pointer_t<decltype(detail::find_class_with_parameter<Encoder&>(&T::encode))>> ||
    AddsFields<T,
               std::remove_pointer_t<decltype(detail::find_declaring_class(&T::template encode<Encoder>))>>;

/// Snapshots store hashes of these numbers.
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
  // The causes for which a type is not serializable.
  pointer,
  undeclared_bytes,
  misdeclared_codec,
  added_fields,
  stateful_function,
  unsupported,
};

constexpr bool is_user_encoding(Encoding encoding) {
  return encoding == Encoding::serializer || encoding == Encoding::member;
}

template <typename T>
consteval Encoding get_encoding() {  // NOLINT(readability-function-cognitive-complexity): a flat table.
  if constexpr (!requires { typename Serializer<T>::Unspecialized; }) {
    return HasValidSerializer<T> ? Encoding::serializer : Encoding::misdeclared_codec;
  } else if constexpr (requires(Encoder& encoder, const T& value) { value.encode(encoder); } &&
                       !DecodesCopy<T>) {
    return InheritsPartialEncode<T> ? Encoding::added_fields : Encoding::member;
  } else if constexpr (HasCodecMember<T>) {
    return Encoding::misdeclared_codec;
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
  } else if constexpr (requires { requires HasContainerBase<T> && !is_std_array<ContainerBase<T>>; }) {
    return ExtendedContainer<T>
               ? Encoding::added_fields
               : (HasStatelessFunctions<T> ? Encoding::container : Encoding::stateful_function);
  } else if constexpr (Aggregate<T>) {
    return Encoding::aggregate;
  } else if constexpr (std::is_trivially_copyable_v<T> && std::is_default_constructible_v<T> &&
                       (can_clear_padding || std::has_unique_object_representations_v<T>)) {
    return PointerFree<std::remove_cv_t<T>> ? Encoding::opaque : Encoding::undeclared_bytes;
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

/// True if `is_match` holds for T or for a type inside it. `Ancestors` ends the descent into a recursive
/// type.
template <typename T, typename... Ancestors, typename Predicate>
constexpr bool contains_type(Predicate is_match) {
  if constexpr ((std::is_same_v<T, Ancestors> || ...)) {
    return false;
  } else {
    return is_match.template operator()<T>() || [&]<typename... Parts>(TypeList<Parts...>) {
      return (contains_type<Parts, T, Ancestors...>(is_match) || ...);
    }(list_parts<T>());
  }
}

/// The cause for which a type is not serializable, and the type inside it that has this cause.
template <typename Part, Encoding Cause>
struct Refusal {
  static constexpr std::optional<Encoding> cause = Cause;
  /// Selects the first refusal of a fold.
  constexpr Refusal operator|(auto /*later*/) const { return {}; }
};

struct NoRefusal {
  static constexpr std::optional<Encoding> cause{};
  constexpr auto operator|(auto later) const { return later; }
};

/// `Ancestors` ends the descent into a recursive type.
template <typename T, typename... Ancestors>
constexpr auto find_refusal() {
  constexpr Encoding encoding = get_encoding<T>();
  if constexpr (encoding >= Encoding::pointer || encoding == Encoding::bytes_view) {
    return Refusal<T, std::max(encoding, Encoding::pointer)>();
  } else if constexpr ((std::is_same_v<T, Ancestors> || ...)) {
    return NoRefusal();
  } else {
    using OwnRefusal = std::conditional_t<sizeof...(Ancestors) == 0 && !std::is_default_constructible_v<T>,
                                          Refusal<T, Encoding::unsupported>, NoRefusal>;
    return []<typename... Parts>(TypeList<Parts...>) {
      return (find_refusal<Parts, T, Ancestors...>() | ... | OwnRefusal());
    }(list_parts<T>());
  }
}

template <typename T>
inline constexpr std::optional<Encoding> refusal = decltype(find_refusal<T>())::cause;

/// The compiler prints the arguments of this variable, and with them the class that was refused.
template <typename Found, Encoding Cause>
inline constexpr bool has_other_cause = Found::cause != Cause;

}  // namespace detail

template <typename T>
concept Serializable = !detail::refusal<T>.has_value();

}  // namespace lifeline

/// Fails with the cause and the remedy unless the type is serializable. `name` is a string literal.
#define LIFELINE_ASSERT_SERIALIZABLE(name, ...)                                                              \
  LIFELINE_REFUSE(                                                                                           \
      pointer,                                                                                               \
      name " contains a pointer or a view, which is invalid on another node; store a value or an index",     \
      __VA_ARGS__);                                                                                          \
  LIFELINE_REFUSE(undeclared_bytes,                                                                          \
                  name                                                                                       \
                  " contains a class that is copied as bytes and may hide a pointer; if that class T holds " \
                  "no address, add a public "                                                                \
                  "`using PointerFreeType = T;` to it, or write `template <> inline constexpr bool "         \
                  "lifeline::is_pointer_free<T> = true;` after it; otherwise store an index",                \
                  __VA_ARGS__);                                                                              \
  LIFELINE_REFUSE(                                                                                           \
      misdeclared_codec,                                                                                     \
      name " contains a class with a misdeclared `encode` or `decode`; it needs " LIFELINE_CODEC_MEMBERS     \
           ", or a Serializer with `static void encode(lifeline::Encoder&, const T&)` and `static void "     \
           "decode(lifeline::Decoder&, T&)`",                                                                \
      __VA_ARGS__);                                                                                          \
  LIFELINE_REFUSE(added_fields,                                                                              \
                  name                                                                                       \
                  " contains a class that adds fields to a container or to a class with `encode`; make the " \
                  "base class a field, or give the class " LIFELINE_CODEC_MEMBERS,                           \
                  __VA_ARGS__);                                                                              \
  LIFELINE_REFUSE(                                                                                           \
      stateful_function,                                                                                     \
      name                                                                                                   \
      " contains a map or set whose comparator or hasher has state, which another node would lack; use an "  \
      "empty struct, or wrap the container in a class with " LIFELINE_CODEC_MEMBERS,                         \
      __VA_ARGS__);                                                                                          \
  LIFELINE_REFUSE(unsupported,                                                                               \
                  name                                                                                       \
                  " is not serializable; each class in it needs a default constructor, and public fields "   \
                  "without a base class or " LIFELINE_CODEC_MEMBERS,                                         \
                  __VA_ARGS__)

#define LIFELINE_REFUSE(cause, message, ...)                                                         \
  static_assert(                                                                                     \
      ::lifeline::detail::has_other_cause<decltype(::lifeline::detail::find_refusal<__VA_ARGS__>()), \
                                          ::lifeline::detail::Encoding::cause>,                      \
      "lifeline: " message)

#define LIFELINE_CODEC_MEMBERS \
  "the members `void encode(lifeline::Encoder&) const` and `void decode(lifeline::Decoder&)`"
