// Finds the pointers in a class that PointerFree overlooks: those in a packed class, and with GCC those in a
// private array (journal/bug-k9-hidden-pointers.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

#include "lifeline/detail/padding.hpp"

namespace lifeline::detail {

#define LIFELINE_HIDDEN_POINTER_MESSAGE                                                                   \
  "lifeline: a serialized class contains a pointer or a view, which is invalid on another node; store a " \
  "value or an index, or specialize `lifeline::is_pointer_free` if it never holds an address"

#ifdef __clang__

template <typename T>
void inspect_fields(const T* value);

/// Never runs. __builtin_dump_struct passes a field that it can print, such as a pointer, as an lvalue, and
/// the address of any other as an rvalue. Its own strings are arrays.
template <typename Argument>
void inspect_argument() {
  if constexpr (std::is_pointer_v<Argument>) {
    using Field = std::remove_cv_t<std::remove_all_extents_t<std::remove_pointer_t<Argument>>>;
    inspect_argument<Field&>();
    if constexpr (std::is_class_v<Field> || std::is_union_v<Field>) {
      static_cast<void>(&inspect_fields<Field>);
    }
  } else {
    static_assert(!std::is_pointer_v<std::remove_cvref_t<Argument>>, LIFELINE_HIDDEN_POINTER_MESSAGE);
  }
}

template <typename... Arguments>
void inspect_arguments(Arguments&&... /*arguments*/) {  // NOLINT(*-missing-std-forward)
  (inspect_argument<Arguments>(), ...);
}

template <typename T>
void inspect_fields(const T* value) {
  // The builtin refuses a bit-field that it cannot print, such as one of char32_t.
  if constexpr (requires { __builtin_dump_struct(value, inspect_arguments); }) {
    __builtin_dump_struct(value, inspect_arguments);
  } else {
    static_assert(sizeof(T) < sizeof(void*),
                  "lifeline: a serialized class may hide a pointer beside a bit-field that Clang cannot "
                  "inspect; specialize `lifeline::is_pointer_free` if it never holds an address");
  }
}

template <typename T>
void reject_hidden_pointers() {
  if constexpr (alignof(T) < alignof(void*) && sizeof(T) >= sizeof(void*)) {
    static_cast<void>(&inspect_fields<T>);
  }
}

#else

/// No class of a user has a field of this type.
enum class UnrelatedWord : std::uintptr_t {};

[[gnu::error(LIFELINE_HIDDEN_POINTER_MESSAGE)]] void report_hidden_pointer();

/// `value` has no gap to the words before and after it. Offsets into this count from `origin`, which must be
/// one word for the points-to analysis.
template <typename T>
struct FramedValue {
  void* origin;
  char before[alignof(T) > 16 ? alignof(T) - sizeof(void*) : 16 - sizeof(void*)];
  T value;
  char after[sizeof(void*)];
};

/// Never runs. It covers a class with an array of char, which may alias every type. The points-to analysis
/// merges adjacent fields unless one is a pointer or an array of them. So if it tells the word that ends at
/// `Begin` from the one that starts at `End`, a pointer or padding is between them. Requires that the only
/// padding there can be in the two bytes next to `Begin`.
template <typename T, std::size_t Begin, std::size_t End>
[[gnu::always_inline, gnu::optimize("O2", "strict-aliasing")]] inline bool has_field_boundary(
    FramedValue<T>* source) {
  using Word [[gnu::may_alias, gnu::aligned(1)]] = char* volatile;
  constexpr std::size_t offset = sizeof(source->origin) + sizeof(source->before);
  bool has_padding = false;
  if constexpr (!std::has_unique_object_representations_v<T>) {
    alignas(T) unsigned char mask[sizeof(T) + 1];
    __builtin_memset(mask, 0xFF, sizeof(mask));
    __builtin_clear_padding(reinterpret_cast<UnionOf<T>*>(mask));
    has_padding = (mask[Begin - 1] & mask[Begin]) != 0xFF;
  }
  FramedValue<T> frame(static_cast<FramedValue<T>&&>(*source));
  char first_target = 0;
  char second_target = 0;
  *reinterpret_cast<Word*>(reinterpret_cast<char*>(&frame) + (offset + Begin - sizeof(Word))) = &first_target;
  *reinterpret_cast<Word*>(reinterpret_cast<char*>(&frame) + (offset + End)) = &second_target;
  const bool is_merged = *reinterpret_cast<Word*>(reinterpret_cast<char*>(&frame) +
                                                  (offset + Begin - sizeof(Word))) == &second_target;
  return __builtin_constant_p(is_merged) && __builtin_constant_p(has_padding) && !is_merged && !has_padding;
}

/// A class that may have padding takes one probe for each word.
inline constexpr std::size_t max_probed_word_count = 32;

template <typename T, std::size_t... Indices>
[[gnu::always_inline, gnu::optimize("O2", "strict-aliasing")]] inline bool has_word_boundary(
    FramedValue<T>* source, std::index_sequence<Indices...> /*indices*/) {
  return (has_field_boundary<T, (Indices + 1) * sizeof(void*), (Indices + 1) * sizeof(void*)>(source) | ...);
}

/// Never runs. For type-based alias analysis, a store of a T can change a `void*` but no UnrelatedWord only
/// if T has a field of a pointer type. Without -O, nothing is inlined here, so the store must call no
/// function, not even std::move or a placement `new`. It therefore initializes a variable, into which both
/// pointers may point after the asm statement.
template <typename T>
[[gnu::used, gnu::noipa, gnu::optimize("O2", "strict-aliasing")]] void probe_aliasing(
    T* source, void** pointer, UnrelatedWord* word, [[maybe_unused]] FramedValue<T>* frame) {
  T copy((__extension__({
            asm volatile("" : "+r"(pointer), "+r"(word) : "r"(__builtin_addressof(copy)) : "memory");
            *pointer = nullptr;
            *word = UnrelatedWord{};
          }),
          static_cast<T&&>(*source)));
  const bool may_alias_pointer = __builtin_constant_p(*word) && !__builtin_constant_p(*pointer == nullptr);
  bool has_boundary = false;
#if __GNUC__ == 12  // That probe depends on details of the optimizer.
  if constexpr (std::has_unique_object_representations_v<T>) {
    has_boundary = has_field_boundary<T, 0, sizeof(T)>(frame);
  } else if constexpr (alignof(T) >= alignof(void*) && sizeof(T) <= max_probed_word_count * sizeof(void*)) {
    has_boundary = has_word_boundary(frame, std::make_index_sequence<sizeof(T) / sizeof(void*)>());
  }
#endif
  if (may_alias_pointer || has_boundary) {
    report_hidden_pointer();
  }
}

template <typename T>
void reject_hidden_pointers() {
  if constexpr (sizeof(T) >= sizeof(void*)) {
    static_cast<void>(&probe_aliasing<T>);
  }
}

#endif

#undef LIFELINE_HIDDEN_POINTER_MESSAGE

}  // namespace lifeline::detail
