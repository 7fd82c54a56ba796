// Encodes a value of constant encoded size into words, without a byte string.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {

/// Larger values count as variable in size.
inline constexpr std::size_t max_fixed_size = 256;

/// Returns the size of the encoding of every T, or more than `max_fixed_size`.
template <typename T>
constexpr std::size_t get_fixed_size() {
  constexpr Encoding encoding = get_encoding<T>();
  if constexpr (encoding == Encoding::boolean || encoding == Encoding::scalar ||
                encoding == Encoding::opaque) {
    return sizeof(T);
  } else if constexpr (encoding == Encoding::fixed_array) {
    using Element = std::ranges::range_value_t<T>;
    return sizeof(T) / sizeof(Element) * get_fixed_size<Element>();
  } else if constexpr (encoding == Encoding::tuple || encoding == Encoding::aggregate) {
    return []<typename... Parts>(TypeList<Parts...>) {
      return (get_fixed_size<Parts>() + ... + std::size_t{0});
    }(list_parts<T>());
  } else {
    return max_fixed_size + 1;
  }
}

template <typename T>
concept FixedSize = get_fixed_size<T>() <= max_fixed_size;

/// The encoding of a T, padded with zeros.
template <FixedSize T>
using WordsOf = std::array<std::uint64_t, (get_fixed_size<T>() + 7) / 8>;

/// Writes what an Encoder would, or a key encoder unless `key_role` is null. Returns the end of the output.
template <FixedSize T>
[[gnu::always_inline]] inline char* write_fixed(char* output, const T& value, const char* key_role) {
  constexpr Encoding encoding = get_encoding<T>();
  if constexpr (is_raw<T>() && !contains_float<T>) {
    std::memcpy(output, &value, sizeof(T));
    output += sizeof(T);
  } else if constexpr (encoding == Encoding::fixed_array) {
    for (const auto& element : value) {
      output = write_fixed(output, element, key_role);
    }
  } else if constexpr (encoding == Encoding::tuple) {
    std::apply([&](const auto&... elements) { ((output = write_fixed(output, elements, key_role)), ...); },
               value);
  } else if constexpr (encoding == Encoding::aggregate) {
    std::apply([&](const auto&... fields) { ((output = write_fixed(output, fields, key_role)), ...); },
               tie_fields(value));
  } else {
    copy_leaf(output, value, key_role);
    output += sizeof(T);
  }
  return output;
}

template <FixedSize T>
[[gnu::always_inline]] inline WordsOf<T> encode_words(const T& value, const char* key_role = nullptr) {
  WordsOf<T> words{};
  write_fixed(reinterpret_cast<char*>(words.data()), value, key_role);
  return words;
}

template <FixedSize T>
BytesView get_encoding_view(const WordsOf<T>& words) {
  return {reinterpret_cast<const char*>(words.data()), get_fixed_size<T>()};
}

}  // namespace lifeline::detail
