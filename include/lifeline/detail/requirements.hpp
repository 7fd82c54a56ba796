// Compile errors for the members that user types must have or may have.
#pragma once

#include "lifeline/detail/members.hpp"
#include "lifeline/serialization.hpp"

// Each check returns false after its first failed assertion, so that no further template is instantiated and
// the compiler prints one error.
#define LIFELINE_REQUIRE(message, ...)                  \
  if constexpr (!(__VA_ARGS__)) {                       \
    static_assert((__VA_ARGS__), "lifeline: " message); \
    return false;                                       \
  } else

/// If `Type` has a member `name`, the condition after `declaration` must hold.
#define LIFELINE_REQUIRE_OPTIONAL(Type, name, declaration, ...)                                  \
  if constexpr (constexpr bool is_valid_##name = LIFELINE_IS_ABSENT_OR(Type, name, __VA_ARGS__); \
                !is_valid_##name) {                                                              \
    static_assert(is_valid_##name, "lifeline: " LIFELINE_DESCRIBE_MEMBER(name, declaration));    \
    return false;                                                                                \
  } else

#define LIFELINE_REQUIRE_SERIALIZABLE(name, Type) \
  if constexpr (!Serializable<Type>) {            \
    LIFELINE_ASSERT_SERIALIZABLE(name, Type);     \
    return false;                                 \
  } else
