// What can be proved about a class whose fields cannot be listed (journal/exact-codec.md).
#pragma once

#include <array>
#include <concepts>
#include <cstddef>
#include <deque>
#include <list>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <type_traits>
#include <unordered_map>
#include <unordered_set>
#include <vector>

namespace lifeline::detail {

/// A member that follows `value` starts where its fields end, also inside its tail padding.
template <typename T>
struct FollowedByByte {
  [[no_unique_address]] T value;
  char next_byte;
};

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
template <typename T>
inline constexpr std::size_t data_size = offsetof(FollowedByByte<T>, next_byte);
#pragma GCC diagnostic pop

/// T has fields that a member function of `Base` cannot reach. An empty base can only serve by casting
/// itself.
template <typename T, typename Base>
concept AddsFields = !std::is_same_v<T, Base> && !std::is_empty_v<Base> &&
                     (std::is_abstract_v<Base> || data_size<T> != data_size<Base>);

/// Returns the class that declares the member.
template <typename Member, typename Class>
Class* find_declaring_class(Member Class::*);

/// These select one member of an overload set.
template <typename Parameter, typename Result, typename Class>
Class* find_class_with_parameter(Result (Class::*)(Parameter) const);
template <typename Result, typename Class>
Class* find_class_with_operand(Result (Class::*)(const Class&));

#define LIFELINE_DECLARE_CONTAINER(name) \
  template <typename... Arguments>       \
  std::name<Arguments...>* find_container_base(const std::name<Arguments...>*);
LIFELINE_DECLARE_CONTAINER(basic_string)
LIFELINE_DECLARE_CONTAINER(deque)
LIFELINE_DECLARE_CONTAINER(list)
LIFELINE_DECLARE_CONTAINER(map)
LIFELINE_DECLARE_CONTAINER(multimap)
LIFELINE_DECLARE_CONTAINER(multiset)
LIFELINE_DECLARE_CONTAINER(set)
LIFELINE_DECLARE_CONTAINER(unordered_map)
LIFELINE_DECLARE_CONTAINER(unordered_multimap)
LIFELINE_DECLARE_CONTAINER(unordered_multiset)
LIFELINE_DECLARE_CONTAINER(unordered_set)
LIFELINE_DECLARE_CONTAINER(vector)
#undef LIFELINE_DECLARE_CONTAINER

template <typename Element, std::size_t Size>
std::array<Element, Size>* find_container_base(const std::array<Element, Size>*);

template <typename T>
using ContainerBase = std::remove_pointer_t<decltype(detail::find_container_base(std::declval<T*>()))>;

/// A standard container, or a class that derives from one.
template <typename T>
concept HasContainerBase = std::is_class_v<T> && requires { typename ContainerBase<T>; };

/// A class whose elements are only a part of its value.
template <typename T>
concept ExtendedContainer = HasContainerBase<T> && AddsFields<T, ContainerBase<T>>;

template <typename T>
concept KeyedContainer = requires { typename T::key_type; };

template <typename T>
concept UnorderedContainer = requires { typename T::hasher; };

template <typename T>
concept Stateless = std::is_empty_v<T> && std::is_default_constructible_v<T>;

/// A default-constructed container of this type compares keys as every other one does.
template <typename T>
concept HasStatelessFunctions = !KeyedContainer<T> || Stateless<typename T::key_compare> ||
                                (Stateless<typename T::hasher> && Stateless<typename T::key_equal>);

template <std::size_t Size>
struct ZeroBytes {
  unsigned char bytes[Size];  // NOLINT(*-avoid-c-arrays)
};

/// A bit cast is a constant expression only for a literal type without pointers, references and unions.
template <typename T>
concept ConstantFromBytes = requires {
  typename std::bool_constant<(static_cast<void>(__builtin_bit_cast(T, ZeroBytes<sizeof(T)>{})), true)>;
};

template <typename T>
consteval bool is_in_namespace_std() {
  return std::string_view(__PRETTY_FUNCTION__).find("T = std::") != std::string_view::npos;
}

/// An engine or a distribution. It is recognized without <random>, which is slow to compile.
template <typename T>
concept StandardRandomClass = requires(const T& generator) {
  { generator.min() } -> std::same_as<typename T::result_type>;
} && is_in_namespace_std<T>();

}  // namespace lifeline::detail
