// Reflection of aggregates: their fields and the names of those fields. Boost.PFR 1.81 offers no names, and
// miscounts the fields of an aggregate that contains a C array.
#pragma once

#include <boost/preprocessor/repetition/enum.hpp>
#include <boost/preprocessor/repetition/enum_params.hpp>
#include <boost/preprocessor/repetition/repeat_from_to.hpp>
#include <cstddef>
#include <string_view>
#include <tuple>
#include <type_traits>

namespace lifeline::detail {

inline constexpr std::size_t max_field_count = 64;

template <std::size_t Count>
struct FieldAccess;

template <>
struct FieldAccess<0> {
  template <typename T, typename Initializer>
  static constexpr bool has_further_field = false;
  static constexpr std::tuple<> tie_fields(auto& /*value*/) { return {}; }
  static void visit_fields(auto& /*value*/, const auto& /*visit*/) {}
};

// Each `{}` initializes exactly one field, also if that field is an array.
#define LIFELINE_EMPTY_BRACES(z, index, unused) \
  {                                             \
  }
#define LIFELINE_DEFINE_FIELD_ACCESS(z, count, unused)                                                \
  template <>                                                                                         \
  struct FieldAccess<count> {                                                                         \
    template <typename T>                                                                             \
    static constexpr bool fits = requires { T{BOOST_PP_ENUM_##z(count, LIFELINE_EMPTY_BRACES, ~)}; }; \
    template <typename T, typename Initializer>                                                       \
    static constexpr bool has_further_field =                                                         \
        requires { T{BOOST_PP_ENUM_##z(count, LIFELINE_EMPTY_BRACES, ~), Initializer()}; };           \
    /* Unlike a tuple of references, this works for bit-fields. */                                    \
    static void visit_fields(auto& value, const auto& visit) {                                        \
      auto& [BOOST_PP_ENUM_PARAMS_Z(z, count, field)] = value;                                        \
      visit(BOOST_PP_ENUM_PARAMS_Z(z, count, field));                                                 \
    }                                                                                                 \
    static constexpr auto tie_fields(auto& value) {                                                   \
      auto& [BOOST_PP_ENUM_PARAMS_Z(z, count, field)] = value;                                        \
      return std::tie(BOOST_PP_ENUM_PARAMS_Z(z, count, field));                                       \
    }                                                                                                 \
  };
BOOST_PP_REPEAT_FROM_TO(1, 65, LIFELINE_DEFINE_FIELD_ACCESS, ~)
#undef LIFELINE_DEFINE_FIELD_ACCESS
#undef LIFELINE_EMPTY_BRACES

template <typename T, std::size_t Count = 0>
consteval std::size_t count_fields() {
  if constexpr (Count == max_field_count || std::is_empty_v<T>) {
    return Count;
  } else if constexpr (FieldAccess<Count + 1>::template fits<T>) {
    return count_fields<T, Count + 1>();
  } else {
    return Count;
  }
}

template <typename T>
struct AnyBase {
  template <typename Base>
    requires(std::is_base_of_v<Base, T> && !std::is_same_v<Base, T>)
  operator Base() const;  // NOLINT(google-explicit-constructor, hicpp-explicit-conversions)
};

/// Converts to a field only through a constructor that accepts any type.
struct Unrelated {};

/// The fields of a class and of its base cannot be bound together.
template <typename T>
concept HasBaseAndFields =
    count_fields<T>() > 1 && requires { T{AnyBase<T>()}; } && !requires { T{Unrelated()}; };

/// A struct with public fields, no constructor, and no field that is a reference.
template <typename T>
concept Aggregate = std::is_class_v<T> && std::is_aggregate_v<T> && std::is_default_constructible_v<T> &&
                    (std::is_empty_v<T> || (count_fields<T>() > 0 && !HasBaseAndFields<T>));

/// Returns a tuple of references to the fields of `value`.
template <typename T>
constexpr auto tie_fields(T& value) {
  return FieldAccess<count_fields<std::remove_const_t<T>>()>::tie_fields(value);
}

template <typename T>
using FieldReferences = decltype(tie_fields(std::declval<T&>()));

/// Gives the fields of a T constant addresses without constructing a T.
template <typename T>
union FieldStorage {
  constexpr FieldStorage() : unused() {}
  constexpr ~FieldStorage() {}  // NOLINT(modernize-use-equals-default): the default one is deleted.

  char unused;
  T value;
};

template <typename T>
inline constexpr FieldStorage<T> field_storage;

/// Clang before version 18 accepts the address of a field as a template argument only inside a struct.
template <typename Field>
struct FieldAddress {
  const Field* address;
};

template <typename T, auto Address>
consteval auto get_signature() {
  return std::string_view(__PRETTY_FUNCTION__);
}

/// The field's name is the last identifier in the compiler's spelling of its address.
template <typename T, std::size_t Index>
consteval std::string_view get_field_name() {
  using Field = std::remove_reference_t<std::tuple_element_t<Index, FieldReferences<T>>>;
  const std::string_view signature =
      get_signature<T, FieldAddress<Field>{&std::get<Index>(tie_fields(field_storage<T>.value))}>();
  const std::size_t end = signature.find_last_not_of(")}] ") + 1;
  const std::size_t begin = signature.find_last_of(".:", end - 1) + 1;
  return signature.substr(begin, end - begin);
}

}  // namespace lifeline::detail
