// The form in which equal values have equal bytes, for keys (journal/exact-codec.md).
#pragma once

#include <concepts>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string>

#include "lifeline/detail/encoding.hpp"

namespace lifeline::detail {

/// `role` is what the value was given as, such as "the key of a Table".
[[noreturn, gnu::noinline, gnu::cold]] inline void throw_nan_error(const char* role) {
  throw std::domain_error(
      std::string(role) +
      " is or contains NaN, which has no order and equals no value; skip such a value, or "
      "represent it by an empty std::optional");
}

/// Returns 0.0 for -0.0. Throws std::domain_error for NaN.
template <typename T>
T normalize_float(T value, const char* role) {
  if (is_nan(value)) [[unlikely]] {
    throw_nan_error(role);
  }
  return FloatBits<T>::get_magnitude(value) == 0 ? FloatBits<T>::make_value(0) : value;
}

template <typename T>
struct ScalarComponent {
  using Type = T;
};
template <typename T>
struct ScalarComponent<std::complex<T>> {
  using Type = T;
};
template <typename T, typename Period>
struct ScalarComponent<std::chrono::duration<T, Period>> {
  using Type = T;
};

/// A type that the codec copies as bytes, and whose equal values may have different bytes.
template <typename T>
inline constexpr bool is_float_leaf =
    get_encoding<T>() == Encoding::opaque
        ? !std::has_unique_object_representations_v<T> && !std::is_empty_v<T>
        : std::is_floating_point_v<typename ScalarComponent<T>::Type> && !is_user_encoding(get_encoding<T>());

template <typename T>
inline constexpr bool contains_float = contains_type<T>([]<typename Part>() { return is_float_leaf<Part>; });

template <typename T>
inline constexpr bool may_contain_float = contains_type<T>(
    []<typename Part>() { return is_float_leaf<Part> || is_user_encoding(get_encoding<Part>()); });

/// Only `operator==` can show where such a class has floating-point fields, and nothing shows a union's.
template <typename T>
concept ComparableBytes = ConstantFromBytes<T> && std::equality_comparable<T>;

template <typename T>
inline constexpr bool has_key_form = !contains_type<T>([]<typename Part>() {
  if constexpr (get_encoding<Part>() == Encoding::opaque && is_float_leaf<Part>) {
    return !ComparableBytes<Part>;
  } else {
    return false;
  }
});

/// With -ffinite-math-only, `operator==` can take a NaN for equal to itself. So this looks for the 32-bit
/// word with the sign of a NaN that arithmetic produces, and asks `operator==` whether it is the sign of a
/// number.
template <ComparableBytes T>
bool has_default_nan(const T& value) {
  for (std::size_t offset = 0; offset + 4 <= sizeof(T); offset += 4) {
    std::uint32_t word = 0;
    std::memcpy(&word, reinterpret_cast<const char*>(std::addressof(value)) + offset, 4);
    if ((word & 0x7FFFFFFFU) == 0x7FF80000U || (word & 0x7FFFFFFFU) == 0x7FC00000U) [[unlikely]] {
      const auto replace_word = [&](std::uint32_t new_word) {
        T copy = value;
        new_word = hide_from_optimizer(new_word);
        std::memcpy(reinterpret_cast<char*>(std::addressof(copy)) + offset, &new_word, 4);
        return copy;
      };
      if (replace_word(0) == replace_word(0x80000000U) && !(replace_word(0) == replace_word(0x40000000U))) {
        return true;
      }
    }
  }
  return false;
}

/// Clears each 32-bit word of `value` that can be the sign of a zero, unless the value then compares unequal.
template <ComparableBytes T>
void normalize_class(T& value, const char* role) {
  const T original = value;
  if (!(value == original) || (__FINITE_MATH_ONLY__ && has_default_nan(value))) {
    throw_nan_error(role);
  }
  std::byte* const bytes = std::as_writable_bytes(std::span(&value, 1)).data();
  clear_padding<T>(bytes);
  for (std::size_t offset = 0; offset + 4 <= sizeof(T); offset += 4) {
    std::uint32_t word = 0;
    std::memcpy(&word, bytes + offset, 4);
    if (word == 0x80000000U || (word == 0x8000U && offset % 16 == 8 && alignof(T) >= 16)) {
      std::memset(bytes + offset, 0, 4);
      if (!(value == original)) {
        std::memcpy(bytes + offset, &word, 4);
      }
    }
  }
}

/// Makes every -0.0 in `value` positive. Throws std::domain_error for a NaN.
template <typename T>
  requires is_float_leaf<T>
void normalize_leaf(T& value, const char* role) {
  if constexpr (std::is_floating_point_v<T>) {
    value = normalize_float(value, role);
  } else if constexpr (is_specialization<T, std::complex>) {
    value = {normalize_float(value.real(), role), normalize_float(value.imag(), role)};
  } else if constexpr (is_specialization<T, std::chrono::duration>) {
    value = T(normalize_float(value.count(), role));
  } else if constexpr (ComparableBytes<T>) {
    normalize_class(value, role);
  }
}

/// The size of the encoding of a type that has no parts.
template <typename T>
inline constexpr std::size_t leaf_size = ExtendedFloat<T> ? extended_float_size : sizeof(T);

/// Writes the `leaf_size` bytes of the encoding of `value`, or of its key form unless `key_role` is null.
template <typename T>
[[gnu::always_inline]] inline void copy_leaf(char* output, const T& value,
                                             [[maybe_unused]] const char* key_role) {
  if constexpr (is_float_leaf<T>) {
    if (key_role != nullptr) {
      T copy = value;
      normalize_leaf(copy, key_role);
      std::memcpy(output, std::addressof(copy), leaf_size<T>);
    } else {
      std::memcpy(output, std::addressof(value), leaf_size<T>);
    }
  } else if constexpr (std::is_empty_v<T>) {
    *output = 0;  // Its address can be that of another field.
  } else {
    std::memcpy(output, std::addressof(value), leaf_size<T>);
  }
  if constexpr (get_encoding<T>() == Encoding::opaque && !std::is_empty_v<T>) {
    clear_padding<T>(output);
  }
}

}  // namespace lifeline::detail
