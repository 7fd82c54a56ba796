// Finds the pointers in a class that PointerFree overlooks: those in a packed class, and with GCC those in a
// private array (journal/bug-k9-hidden-pointers.md).
#pragma once

#include <cstdint>
#include <type_traits>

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

/// Never runs. For type-based alias analysis, a store of a T can change a `void*` but no UnrelatedWord only
/// if T has a field of a pointer type. Without -O, nothing is inlined here, so the store must call no
/// function, not even std::move or a placement `new`. It therefore initializes a variable, into which both
/// pointers may point after the asm statement.
template <typename T>
[[gnu::used, gnu::noipa, gnu::optimize("O2", "strict-aliasing")]] void probe_aliasing(T* source,
                                                                                      void** pointer,
                                                                                      UnrelatedWord* word) {
  T copy((__extension__({
            asm volatile("" : "+r"(pointer), "+r"(word) : "r"(__builtin_addressof(copy)) : "memory");
            *pointer = nullptr;
            *word = UnrelatedWord{};
          }),
          static_cast<T&&>(*source)));
  if (__builtin_constant_p(*word) && !__builtin_constant_p(*pointer == nullptr)) {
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
