// Finds the pointers in a class that GCC's constant evaluation overlooks: those in a private array, and those
// in a packed class (journal/bug-k9-hidden-pointers.md).
#pragma once

#include <cstdint>
#include <new>
#include <utility>

namespace lifeline::detail {

#ifdef __clang__

template <typename T>
void reject_hidden_pointers() {}

#else

/// No class of a user has a field of this type.
enum class UnrelatedWord : std::uintptr_t {};

[[gnu::error(
    "lifeline: a serialized class contains a pointer or a view, which is invalid on another node; store a "
    "value "
    "or an index, or specialize `lifeline::is_pointer_free` if it never holds an address")]] void
report_hidden_pointer();

/// Never runs. For type-based alias analysis, a store of a T can change a `void*` but no UnrelatedWord only
/// if T has a field of a pointer type. Without that analysis, which -O2 enables, this finds nothing.
template <typename T>
[[gnu::used, gnu::noipa]] void probe_aliasing(T* target, T* source, void** pointer, UnrelatedWord* word) {
  *pointer = nullptr;
  *word = UnrelatedWord{};
  ::new (static_cast<void*>(target)) T(std::move(*source));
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

}  // namespace lifeline::detail
