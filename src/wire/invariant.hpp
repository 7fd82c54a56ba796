#pragma once

#include <source_location>
#include <stdexcept>
#include <string_view>

namespace lifeline::detail {

/// An internal invariant does not hold. The process must not continue to serve.
class InvariantViolation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

[[noreturn]] void throw_invariant_violation(std::string_view invariant, std::source_location location);

/// Throws InvariantViolation unless `condition` holds. Active in every build type.
inline void check_invariant(bool condition, std::string_view invariant,
                            std::source_location location = std::source_location::current()) {
  if (!condition) [[unlikely]] {
    throw_invariant_violation(invariant, location);
  }
}

}  // namespace lifeline::detail
