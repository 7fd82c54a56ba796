// The `value` of a Minimum, a Maximum or a record (journal/bugs/braced-result-narrows.md).
#pragma once

#include <compare>
#include <optional>
#include <type_traits>
#include <utility>

#include "lifeline/detail/exact.hpp"

namespace lifeline::detail {

/// A std::optional whose conversions throw std::range_error if a number would change. As the field of an
/// aggregate, it covers every form of initialization, and assignments.
template <typename T>
class ExactOptional : public std::optional<T> {
  using Base = std::optional<T>;

 public:
  ExactOptional() = default;

  // NOLINTBEGIN(google-explicit-constructor, hicpp-explicit-conversions, *-forwarding-reference-overload)
  template <typename Source = Exact<T>>
    requires(!std::is_same_v<std::remove_cvref_t<Source>, ExactOptional> &&
             std::is_convertible_v<Source, Base>)
  constexpr ExactOptional(Source&& source) : Base(convert_source(std::forward<Source>(source))) {}
  // NOLINTEND(google-explicit-constructor, hicpp-explicit-conversions, *-forwarding-reference-overload)

  /// For the elements of a pair or a tuple in braces.
  template <std::same_as<Exact<T>> Source = Exact<T>>
  ExactOptional& operator=(const Source& source) {
    this->emplace(static_cast<const T&>(source));
    return *this;
  }

  [[nodiscard]] constexpr const Base& get_base() const { return *this; }

 private:
  template <typename Source>
  static constexpr Base convert_source(Source&& source) {
    if (std::is_constant_evaluated()) {
      return std::forward<Source>(source);
    }
    return convert_exactly<Base>(std::forward<Source>(source));
  }
};

template <typename T>
inline constexpr bool is_specialization<ExactOptional<T>, std::optional> = true;

// The operators of std::optional would take a derived class for a value, so that two empty ones differ.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define LIFELINE_DEFINE_COMPARISON(symbol)                                                    \
  template <typename T, typename U>                                                           \
  constexpr auto operator symbol(const ExactOptional<T>& left, const ExactOptional<U>& right) \
      ->decltype(left.get_base() symbol right.get_base()) {                                   \
    return left.get_base() symbol right.get_base();                                           \
  }                                                                                           \
  template <typename T, typename U>                                                           \
  constexpr auto operator symbol(const ExactOptional<T>& left, const std::optional<U>& right) \
      ->decltype(left.get_base() symbol right) {                                              \
    return left.get_base() symbol right;                                                      \
  }                                                                                           \
  template <typename T, typename U>                                                           \
  constexpr auto operator symbol(const std::optional<T>& left, const ExactOptional<U>& right) \
      ->decltype(left symbol right.get_base()) {                                              \
    return left symbol right.get_base();                                                      \
  }
// NOLINTEND(bugprone-macro-parentheses)
LIFELINE_DEFINE_COMPARISON(==)
LIFELINE_DEFINE_COMPARISON(!=)
LIFELINE_DEFINE_COMPARISON(<)
LIFELINE_DEFINE_COMPARISON(<=)
LIFELINE_DEFINE_COMPARISON(>)
LIFELINE_DEFINE_COMPARISON(>=)
LIFELINE_DEFINE_COMPARISON(<=>)
#undef LIFELINE_DEFINE_COMPARISON

template <typename T>
using OptionalValue = std::conditional_t<has_exact_parameter<T>, ExactOptional<T>, std::optional<T>>;

}  // namespace lifeline::detail

template <typename T>
  requires std::is_default_constructible_v<std::hash<std::optional<T>>>
struct std::hash<lifeline::detail::ExactOptional<T>> : std::hash<std::optional<T>> {};

#ifdef __GLIBCXX__
namespace std {  // NOLINT(cert-dcl58-cpp)
/// Without this, `std::optional copy = value` would nest the optionals, and would never be empty.
template <typename T>
optional(lifeline::detail::ExactOptional<T>) -> optional<T>;
}  // namespace std

/// Without this, the constraint of libstdc++ 12's `optional <=> value` depends on itself for a derived class.
template <typename T>
inline constexpr bool std::__is_optional_v<lifeline::detail::ExactOptional<T>> = true;  // NOLINT
#endif
