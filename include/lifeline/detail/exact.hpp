// Conversions and additions that are exact, or else fail with the value (journal/exact-numbers.md).
#pragma once

#include <concepts>
#include <stdexcept>
#include <string>
#include <tuple>
#include <utility>

#include "lifeline/detail/encoding.hpp"
#include "lifeline/detail/numbers.hpp"

namespace lifeline::detail {

template <Number T>
std::string describe_number_type() {
  const char* const kind =
      !Integer<T> ? "floating-point number" : (is_signed_number<T> ? "signed integer" : "unsigned integer");
  return std::string(kind) + " of " + std::to_string(ExtendedFloat<T> ? 80 : 8 * sizeof(T)) + " bits";
}

template <Number T, Number Source>
[[noreturn, gnu::noinline, gnu::cold]] void throw_conversion_error(Source value) {
  throw std::range_error("the value " + format_decimal(value) + " does not fit its type, which is the " +
                         describe_number_type<T>() + "; use a type that holds it");
}

template <Number T>
[[noreturn, gnu::noinline, gnu::cold]] void throw_overflow_error(T sum, T addend) {
  throw std::overflow_error(
      "the sum of " + format_decimal(sum) + " and " + format_decimal(addend) + " overflows the " +
      describe_number_type<T>() + "; use a wider type" +
      (Integer<T> ? " such as lifeline::Sum128, or lifeline::WrappingSum for a checksum" : ""));
}

/// Throws std::overflow_error, and then leaves `sum` unchanged.
template <Number T>
[[gnu::always_inline]] inline void add_exactly(T& sum, T addend) {
  T total{};
  bool is_overflow = false;
  if constexpr (Integer<T>) {
    is_overflow = __builtin_add_overflow(sum, addend, &total);
  } else {
    total = sum + addend;
    is_overflow = !is_finite(total) && is_finite(sum) && is_finite(addend);
  }
  if (is_overflow) [[unlikely]] {
    throw_overflow_error(sum, addend);
  }
  sum = total;
}

/// Whether the floating-point type T represents `value`.
template <typename T, Integer Source>
bool is_representable(Source value) {
  constexpr int digit_count = FloatBits<T>::digit_count;
  if constexpr (8 * sizeof(Source) <= digit_count) {
    return true;
  } else {
    const UInt128 magnitude = get_absolute_value(value);
    return magnitude >> digit_count == 0 || (magnitude / (magnitude & -magnitude)) >> digit_count == 0;
  }
}

template <Number T, Number Source>
[[noreturn, gnu::noinline, gnu::cold]] void throw_addend_error(Source addend) {
  throw std::overflow_error("the addend " + format_decimal(addend) + " overflows the " +
                            describe_number_type<T>() + "; use a wider type");
}

/// `round` is for the addend of a floating-point sum, and throws std::overflow_error if it becomes infinite.
enum class Narrowing : std::uint8_t { fail, wrap, round };

template <Number T, Narrowing Mode, Number Source>
[[gnu::always_inline]] inline T convert_number(Source value) {
  static_assert(Integer<Source> || Mode == Narrowing::round || (!Integer<T> && sizeof(T) >= sizeof(Source)),
                "lifeline: this floating-point value would be rounded to an integer or to a narrower type; "
                "declare the receiving type as `double`, or round with an explicit cast");
  T converted = static_cast<T>(value);  // NOLINT(bugprone-signed-char-misuse): an int8_t is a number.
  if constexpr (Integer<Source> && Mode == Narrowing::fail && !std::is_same_v<T, Source>) {
    bool is_exact = false;
    if constexpr (Integer<T>) {
      is_exact = !__builtin_add_overflow(value, 0, &converted);
    } else {
      is_exact = is_representable<T>(value);
    }
    if (!is_exact) [[unlikely]] {
      throw_conversion_error<T>(value);
    }
  } else if constexpr (Mode == Narrowing::round && sizeof(Source) > sizeof(T)) {
    if (!is_finite(converted) && is_finite(value)) [[unlikely]] {
      throw_addend_error<T>(value);
    }
  }
  return converted;
}

/// The implicit conversion to T, except that it throws std::range_error if a number would change.
template <typename T, Narrowing Mode = Narrowing::fail, typename Source>
[[gnu::always_inline]] inline T convert_exactly(Source&& source) {
  using Plain = std::remove_cvref_t<Source>;
  if constexpr (Number<T> && Number<Plain>) {
    return convert_number<T, Mode, Plain>(source);
  } else if constexpr (Number<T> && std::is_enum_v<Plain>) {
    return convert_exactly<T, Mode>(+source);
  } else if constexpr (is_specialization<T, std::optional> && is_specialization<Plain, std::optional>) {
    return source ? T(convert_exactly<typename T::value_type>(*std::forward<Source>(source))) : T();
  } else if constexpr (is_specialization<T, std::optional> && (Number<Plain> || TupleLike<Plain>)) {
    return convert_exactly<typename T::value_type>(source);
  } else if constexpr (TupleLike<T> && TupleLike<Plain> && !std::is_same_v<T, Plain>) {
    return [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      return T(convert_exactly<std::tuple_element_t<Index, T>>(std::get<Index>(source))...);
    }(std::make_index_sequence<std::tuple_size_v<T>>());
  } else {
    return std::forward<Source>(source);
  }
}

// NOLINTBEGIN(google-explicit-constructor, hicpp-explicit-conversions, *-forwarding-reference-overload)

/// A parameter that applies convert_exactly() to its argument.
template <typename T, Narrowing Mode = Narrowing::fail>
class Exact {
 public:
  Exact() = default;

  template <typename Source>
    requires std::is_convertible_v<const Source&, T>
  [[gnu::always_inline]] Exact(const Source& source) : value_(convert_exactly<T, Mode>(source)) {}

  operator const T&() const { return value_; }

 private:
  T value_{};
};

template <typename T>
inline constexpr bool has_exact_parameter = Number<T>;
template <typename First, typename Second>
inline constexpr bool has_exact_parameter<std::pair<First, Second>> = true;
template <typename First, typename Second, typename... Others>
inline constexpr bool has_exact_parameter<std::tuple<First, Second, Others...>> = true;

/// These replace parameters of the types `T` and `const T&`.
template <typename T>
using ExactValue = std::conditional_t<has_exact_parameter<T>, Exact<T>, T>;
template <typename T>
using ExactParameter = const ExactValue<T>&;

/// The converting constructors of pairs and tuples narrow silently, also from a braced list.
template <template <typename...> typename Tuple, typename... Elements>
class Exact<Tuple<Elements...>> {
  using T = Tuple<Elements...>;

 public:
  Exact() = default;
  Exact(ExactValue<Elements>... elements) : value_(Elements(std::move(elements))...) {}

  template <std::convertible_to<T> Source>
    requires(!std::is_same_v<std::remove_cvref_t<Source>, Exact>)
  Exact(Source&& source) : value_(convert_exactly<T>(std::forward<Source>(source))) {}

  operator const T&() const { return value_; }

 private:
  T value_{};
};

// NOLINTEND(google-explicit-constructor, hicpp-explicit-conversions, *-forwarding-reference-overload)

/// A floating-point sum rounds in any case, so it accepts every addend within its range.
template <typename T, typename Plain = const T&, Narrowing Mode = Narrowing::fail>
using Addend = std::conditional_t<Number<T>, Exact<T, Integer<T> ? Mode : Narrowing::round>, Plain>;

}  // namespace lifeline::detail
