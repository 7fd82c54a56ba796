// Finds the members of a user's class by name, so that one with a wrong signature is a compile error and is
// not taken for an absent one (journal/optional-members.md).
#pragma once

#include <concepts>
#include <type_traits>

namespace lifeline::detail {

template <typename T>
concept Derivable = std::is_class_v<T> && !std::is_final_v<T>;

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wnon-virtual-dtor"
/// The lookup of a name that both bases declare is ambiguous, whatever its access, kind or overloads.
template <typename T, typename Other>
struct NameProbe : T, Other {};  // NOLINT(*-virtual-class-destructor)
#pragma GCC diagnostic pop

struct AnyArgument {
  template <typename T>
  operator T&() const;  // NOLINT(*-explicit-*)
};

/// Binds to `auto&&`, but not to a parameter `auto`.
template <Derivable T>
struct Uncopyable : T {  // NOLINT(*-virtual-class-destructor, *-special-member-functions)
  Uncopyable(const Uncopyable&) = delete;
};

/// Its member binds to a parameter `auto`, but to no mutable reference.
template <std::integral T>
struct BitField {
  T value : 1;
};

/// A class of the library whose optional members exist by name, and are disabled by their constraints.
template <typename T>
concept LibraryAdapter = requires { typename T::LifelineAdapter; };

template <typename T>
concept NonVoid = !std::is_void_v<T>;

/// The return type of a member that changes a `Target` in place. A returned copy would be dropped.
template <typename Returned, typename Target>
concept NoCopyOf = !std::same_as<std::remove_cv_t<Returned>, Target>;

}  // namespace lifeline::detail

// These macros are constant expressions for use in templates, in which `Type` is dependent.
// clang-format off
// NOLINTBEGIN(bugprone-macro-parentheses)

/// False, but a compile error for a non-static member function: GCC reports that before it checks the access.
#ifdef __clang__
#define LIFELINE_REFUSE_PRIVATE_FUNCTION(Type, name) false
#else
#define LIFELINE_REFUSE_PRIVATE_FUNCTION(Type, name)                          \
  requires { requires std::is_final_v<Type>;                                  \
             __builtin_offsetof(Type, name); /* lifeline: make it public */ }
#endif

/// True if the condition after `name` holds, or if `Type` has no member `name`. Of a final class or a union,
/// only the public members can be found, and with GCC the non-static functions.
#define LIFELINE_IS_ABSENT_OR(Type, name, ...)                                                        \
  [] {                                                                                                \
    if constexpr ((__VA_ARGS__)) {                                                                    \
      return true;                                                                                    \
    } else if constexpr (::lifeline::detail::Derivable<Type>) {                                       \
      struct Other { int name; };                                                                     \
      return requires { &::lifeline::detail::NameProbe<Type, Other>::name; };                         \
    } else {                                                                                          \
      return !requires(Type& probed, ::lifeline::detail::AnyArgument any) {                           \
        requires requires { &Type::name; } || requires { probed.name(); } ||                          \
            requires { probed.name(any); } || requires { probed.name(any, any); } ||                  \
            requires { probed.name(any, any, any); } || LIFELINE_REFUSE_PRIVATE_FUNCTION(Type, name); \
      };                                                                                              \
    }                                                                                                 \
  }()

#define LIFELINE_UNPACK(...) __VA_ARGS__

/// True if `function` has a parameter `auto`, and so changes only a copy, between the arguments in the
/// parenthesized lists `before` and `after`. `Type` must be an integer or a class that is not final.
#define LIFELINE_COPIES_ARGUMENT(Type, function, before, after)                                      \
  (requires(::lifeline::detail::BitField<Type>& probe) {                                             \
     function(LIFELINE_UNPACK before probe.value LIFELINE_UNPACK after); } ||                        \
   requires(Type& probe) {                                                                           \
     requires ::lifeline::detail::Derivable<Type>;                                                   \
     function(LIFELINE_UNPACK before std::move(probe) LIFELINE_UNPACK after);                        \
     requires !requires(::lifeline::detail::Uncopyable<Type>& other) {                               \
       function(LIFELINE_UNPACK before other LIFELINE_UNPACK after); }; })

/// True if `Type` has `static constexpr bool name`.
#define LIFELINE_IS_FLAG(Type, name)                                \
  requires {                                                        \
    requires std::same_as<decltype(&Type::name), const bool*>;      \
    typename std::bool_constant<Type::name>;                        \
  }

#define LIFELINE_DESCRIBE_MEMBER(name, declaration) \
  "the member `" #name "` must be public and declared as `" declaration "`; rename it if it has another purpose"

/// Fails if `Type` has a member `name` for which the condition after `declaration` does not hold.
#define LIFELINE_ASSERT_OPTIONAL(Type, name, declaration, ...)                     \
  constexpr bool is_valid_##name = LIFELINE_IS_ABSENT_OR(Type, name, __VA_ARGS__); \
  static_assert(is_valid_##name, "lifeline: " LIFELINE_DESCRIBE_MEMBER(name, declaration))

// NOLINTEND(bugprone-macro-parentheses)
// clang-format on
