// Zeroes the padding of a class whose fields cannot be listed (journal/bugs/class-padding-corruption.md).
#pragma once

#include <array>
#include <cstddef>
#include <type_traits>

namespace lifeline::detail {

#if __has_builtin(__builtin_clear_padding)

inline constexpr bool can_clear_padding = true;

/// GCC clears the padding of an array of over 64 bytes in a loop, and GCC 12 then computes wrong offsets for
/// all later padding (PR 115527). Inside a union it emits no loop.
template <typename T>
union UnionOf {
  T value;
};

/// After clear_padding_bits(), the set bits are those that belong to a field of T.
template <typename T>
struct FieldMask {
  FieldMask() { bytes.fill(0xFF); }

  alignas(T) std::array<unsigned char, sizeof(T)> bytes{};
};

/// For a union, this has one store for each gap between fields, which would take the optimizer quadratic
/// time.
template <typename Layout>
[[gnu::noinline, gnu::optimize("O0")]] void clear_padding_bits(void* bytes) {
  __builtin_clear_padding(static_cast<Layout*>(bytes));
}

/// The mask is never destroyed, since detached threads use it.
template <typename T>
const FieldMask<T>& get_field_mask() {
  static const FieldMask<T>* const mask = [] {
    auto* const new_mask = new FieldMask<T>();  // NOLINT(*-owning-memory)
    clear_padding_bits<UnionOf<T>>(new_mask->bytes.data());
    return new_mask;
  }();
  return *mask;
}

/// `object` points to the bytes of a T, at any alignment.
template <typename T>
void clear_padding(void* object) {
  if constexpr (!std::has_unique_object_representations_v<T>) {
    const unsigned char* __restrict const mask = get_field_mask<T>().bytes.data();
    auto* __restrict const bytes = static_cast<unsigned char*>(object);
    for (std::size_t index = 0; index < sizeof(T); ++index) {
      bytes[index] &= mask[index];
    }
  }
}

#else

inline constexpr bool can_clear_padding = false;

template <typename T>
void clear_padding(void* /*object*/) {}

#endif

}  // namespace lifeline::detail
