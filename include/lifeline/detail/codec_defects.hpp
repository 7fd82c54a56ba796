// Recognizes the types whose values the codec changed before format version 3, so that a job which began then
// is not resumed.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "lifeline/detail/encoding.hpp"
#include "lifeline/detail/key_version.hpp"

namespace lifeline::detail {

/// A class that can contain an array whose padding GCC clears in a loop.
template <typename T>
inline constexpr bool is_large_padded_class =
    get_encoding<T>() == Encoding::opaque && !std::has_unique_object_representations_v<T> && sizeof(T) > 64;

/// A value was wrong if the loop cleared a field. A key was also wrong if it left padding.
template <typename T, bool IsKey>
std::string find_padding_defect() {
#if __has_builtin(__builtin_clear_padding)
  const auto old_mask = std::make_unique<FieldMask<T>>();
  clear_padding_bits<T>(old_mask->bytes.data());
  const auto& mask = get_field_mask<T>().bytes;
  for (std::size_t index = 0; index < sizeof(T); ++index) {
    if ((mask[index] & ~old_mask->bytes[index]) != 0) {
      return "zeroed field bytes of the class " + describe_type<T>();
    }
  }
  if (IsKey && mask != old_mask->bytes) {
    return "compared the padding of the key " + describe_type<T>();
  }
#endif
  return {};
}

template <typename T>
consteval bool is_empty_opaque_value() {
  if constexpr (std::is_empty_v<T>) {
    return contains_type<T>([]<typename Part>() { return get_encoding<Part>() == Encoding::opaque; });
  } else {
    return false;
  }
}

/// Decoding an empty class zeroed the byte at its address. T is a tuple or an aggregate.
template <typename T>
std::string find_empty_class_defect() {
  const auto value = std::make_unique<T>();
  bool is_overwritten = false;
  std::vector<std::pair<const void*, const void*>> decoded_ranges;
  const auto visit_part = [&]<typename Part>(const Part& part) {
    const void* const address = std::addressof(part);
    if constexpr (is_empty_opaque_value<Part>()) {
      for (const auto& [begin, end] : decoded_ranges) {
        is_overwritten = is_overwritten || (!std::less()(address, begin) && std::less()(address, end));
      }
    } else if constexpr (!std::is_empty_v<Part>) {
      decoded_ranges.emplace_back(address, std::addressof(part) + 1);
    }
  };
  const auto visit_parts = [&](const auto&... parts) { (visit_part(parts), ...); };
  if constexpr (get_encoding<T>() == Encoding::tuple) {
    std::apply(visit_parts, *value);
  } else {
    std::apply(visit_parts, tie_fields(*value));
  }
  return is_overwritten ? "zeroed the byte under an empty class in " + describe_type<T>() : "";
}

template <typename... Parts>
constexpr bool has_empty_class(TypeList<Parts...> /*parts*/) {
  return (is_empty_opaque_value<Parts>() || ...);
}

/// Registers the defects of T itself, and not those of its parts.
template <typename T>
void register_value_defects() {
  constexpr Encoding encoding = get_encoding<T>();
  if constexpr (is_large_padded_class<T>) {
    static_cast<void>(&defect_finder_registration<&find_padding_defect<T, false>>);
  } else if constexpr (encoding == Encoding::tuple || encoding == Encoding::aggregate) {
    if constexpr (has_empty_class(decltype(list_parts<T>())())) {
      if constexpr (std::is_default_constructible_v<T>) {
        static_cast<void>(&defect_finder_registration<&find_empty_class_defect<T>>);
      }
    }
  }
}

template <typename Key>
std::string find_key_padding_defect() {
  std::string defect;
  contains_type<Key>([&]<typename Part>() {
    if constexpr (is_large_padded_class<Part>) {
      defect = find_padding_defect<Part, true>();
    }
    return !defect.empty();
  });
  return defect;
}

template <typename Key>
void register_key_defects() {
  if constexpr (contains_type<Key>([]<typename Part>() { return is_large_padded_class<Part>; })) {
    static_cast<void>(&defect_finder_registration<&find_key_padding_defect<Key>>);
  }
}

}  // namespace lifeline::detail
