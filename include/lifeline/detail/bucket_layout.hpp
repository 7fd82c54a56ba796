// The state of an unordered container, apart from its elements, on which its order of iteration depends: now,
// and after further insertions.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "lifeline/detail/bytes.hpp"
#include "lifeline/detail/class_traits.hpp"

namespace lifeline::detail {

/// Precedes the length of an unordered container, with the following BucketLayout. No length has this
/// encoding, so a container without a layout, as in a key or in a snapshot of version 1, is valid too.
inline constexpr BytesView bucket_layout_marker("\x80\x00", 2);

/// Inserting the elements in reverse order into the same buckets reproduces the order of iteration.
struct BucketLayout {
  std::uint32_t bucket_count = 0;
  float max_load_factor = 0;  ///< Negated unless has_rehash_threshold().
};

/// libstdc++ stores the size at which it next rehashes. That is 0 in a new container and from a call of
/// `max_load_factor` to the next insertion, which then follows another rule. No member function returns it,
/// but its offset is part of the ABI.
template <typename Container>
bool has_rehash_threshold([[maybe_unused]] const Container& container) {
#ifdef __GLIBCXX__
  using Base = ContainerBase<Container>;
  std::size_t threshold = 0;
  const auto* const end = reinterpret_cast<const char*>(&static_cast<const Base&>(container) + 1);
  std::memcpy(&threshold, end - sizeof(void*) - sizeof(threshold), sizeof(threshold));
  return threshold != 0;
#else
  return true;
#endif
}

/// Whether `container` is like a default-constructed one, and so needs no layout.
template <typename Container>
bool is_default_layout(const Container& container) {
  return container.empty() && container.bucket_count() <= 1 && container.max_load_factor() == 1.0F;
}

template <typename Container>
BucketLayout get_bucket_layout(const Container& container) {
  const float factor = container.max_load_factor();
  return {.bucket_count = static_cast<std::uint32_t>(container.bucket_count()),
          .max_load_factor = has_rehash_threshold(container) ? factor : -factor};
}

/// Gives `container`, which must be new, the `layout`. `insert_elements` inserts `element_count` elements.
template <typename Container>
void restore_bucket_layout(Container& container, const BucketLayout& layout, std::size_t element_count,
                           const auto& insert_elements) {
  const float factor = std::abs(layout.max_load_factor);
  // Lowering the factor does not rehash, so a container can hold more elements than its factor allows.
  const double capacity = layout.bucket_count * static_cast<double>(layout.max_load_factor);
  const bool has_threshold = capacity >= static_cast<double>(std::max<std::size_t>(element_count, 1));
  constexpr float unlimited_factor = 0x1p31F;
  container.max_load_factor(has_threshold ? factor : unlimited_factor);
  if (layout.bucket_count > 1) {
    container.rehash(layout.bucket_count);
  }
  insert_elements();
  if (!has_threshold) {
    container.max_load_factor(factor);
  }
}

}  // namespace lifeline::detail
