// The number types, their special values and their text (journal/exact-numbers.md).
//
// The user's compiler options apply to this code. With -ffinite-math-only, which -Ofast implies, a compiler
// removes every comparison with a NaN or an infinity that it can see, so these values are handled as bits.
#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <string>
#include <type_traits>

namespace lifeline {

__extension__ using Int128 = __int128;
__extension__ using UInt128 = unsigned __int128;

namespace detail {

/// The standard traits include the 128-bit integers only with -std=gnu++20.
template <typename T>
concept Integer = (std::is_integral_v<T> && !std::is_same_v<T, bool>) || std::is_same_v<T, Int128> ||
                  std::is_same_v<T, UInt128>;

template <typename T>
concept Number = Integer<T> || std::is_floating_point_v<T>;

/// The x87 format, which has 10 value bytes.
template <typename T>
concept ExtendedFloat = std::is_same_v<T, long double> && std::numeric_limits<long double>::digits == 64;

inline constexpr std::size_t extended_float_size = 10;

/// Returns `value`, of which the optimizer then knows nothing.
template <typename T>
T hide_from_optimizer(T value) {
#if __FINITE_MATH_ONLY__
  asm("" : "+g"(value));
#endif
  return value;
}

/// The IEEE 754 representation of T.
template <typename T>
struct FloatBits {
  using Bits = std::conditional_t<sizeof(T) == 4, std::uint32_t,
                                  std::conditional_t<sizeof(T) == 8, std::uint64_t, UInt128>>;

  static constexpr std::size_t size = ExtendedFloat<T> ? extended_float_size : sizeof(T);
  static constexpr int exponent_width = sizeof(T) == 4 ? 8 : (sizeof(T) == 8 ? 11 : 15);
  static constexpr Bits sign_bit = Bits{1} << ((8 * size) - 1);
  /// The x87 format stores the leading bit of the significand.
  static constexpr int digit_count = static_cast<int>(8 * size) - exponent_width - (ExtendedFloat<T> ? 1 : 0);
  static constexpr Bits infinity = sign_bit - (Bits{1} << (digit_count - 1));

  static Bits get_magnitude(const T& value) {
    Bits bits = 0;
    std::memcpy(&bits, &value, size);
    return hide_from_optimizer(bits) & (sign_bit - 1);
  }

  static T make_value(Bits bits) {
    const Bits hidden_bits = hide_from_optimizer(bits);
    T value{};
    std::memcpy(&value, &hidden_bits, size);
    return value;
  }
};

template <Number T>
bool is_nan(const T& value) {
  if constexpr (Integer<T>) {
    return false;
  } else {
    return FloatBits<T>::get_magnitude(value) > FloatBits<T>::infinity;
  }
}

template <Number T>
bool is_finite(const T& value) {
  if constexpr (Integer<T>) {
    return true;
  } else {
    return FloatBits<T>::get_magnitude(value) < FloatBits<T>::infinity;
  }
}

/// Returns the greatest value of T if `is_upward`, and otherwise the least. It is infinite if T allows that.
template <typename T>
T get_extreme_value(bool is_upward) {
  if constexpr (std::is_floating_point_v<T>) {
    return FloatBits<T>::make_value(FloatBits<T>::infinity | (is_upward ? 0 : FloatBits<T>::sign_bit));
  } else {
    return is_upward ? std::numeric_limits<T>::max() : std::numeric_limits<T>::lowest();
  }
}

/// Returns the nearest value that compares greater than `value` if `is_upward`, and otherwise less.
template <typename T>
std::optional<T> get_adjacent_value(T value, bool is_upward) {
  const T extreme = get_extreme_value<T>(is_upward);
  if (value == extreme) {
    return std::nullopt;
  }
  if constexpr (std::is_floating_point_v<T>) {
    // A program that is linked with -Ofast makes the processor treat subnormal numbers as zero.
    const volatile T adjacent = std::nextafter(value, extreme);
    const T min_normal = std::numeric_limits<T>::min();
    return adjacent != value ? adjacent : (is_upward ? min_normal : -min_normal);
  } else {
    return static_cast<T>(is_upward ? value + 1 : value - 1);
  }
}

template <typename T>
inline constexpr bool is_signed_number = std::is_signed_v<T> || std::is_same_v<T, Int128>;

template <Integer T>
bool is_negative(T value) {
  return is_signed_number<T> && static_cast<Int128>(value) < 0;
}

template <Integer T>
UInt128 get_absolute_value(T value) {
  return is_negative(value) ? -static_cast<UInt128>(value) : static_cast<UInt128>(value);
}

/// Appends the shortest decimal text from which `value` can be parsed.
template <Number T>
void append_decimal(std::string& output, T value) {
  if constexpr (Integer<T> && sizeof(T) > sizeof(std::uint64_t)) {
    // std::to_chars accepts these only with -std=gnu++20.
    output += is_negative(value) ? "-" : "";
    const auto offset = static_cast<std::ptrdiff_t>(output.size());
    UInt128 magnitude = get_absolute_value(value);
    do {
      output += static_cast<char>('0' + static_cast<int>(magnitude % 10));
      magnitude /= 10;
    } while (magnitude > 0);
    std::reverse(output.begin() + offset, output.end());
  } else {
    using Printed = std::conditional_t<(sizeof(T) > sizeof(double)), long double, decltype(+value)>;
    std::array<char, 48> text{};
    const char* const end =
        std::to_chars(text.data(), text.data() + text.size(), static_cast<Printed>(value)).ptr;
    output.append(text.data(), static_cast<std::size_t>(end - text.data()));
  }
}

template <Number T>
std::string format_decimal(T value) {
  std::string text;
  append_decimal(text, value);
  return text;
}

}  // namespace detail
}  // namespace lifeline
