// Compile errors for the members that user types must have.
#pragma once

#include "lifeline/serialization.hpp"

// Each check returns false after its first failed assertion, so that no further template is instantiated and
// the compiler prints one error.
#define LIFELINE_REQUIRE(message, ...)                  \
  if constexpr (!(__VA_ARGS__)) {                       \
    static_assert((__VA_ARGS__), "lifeline: " message); \
    return false;                                       \
  } else

#define LIFELINE_REQUIRE_SERIALIZABLE(name, Type) \
  if constexpr (!Serializable<Type>) {            \
    LIFELINE_ASSERT_SERIALIZABLE(name, Type);     \
    return false;                                 \
  } else
